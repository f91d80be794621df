package org.offpay.ledger;

import static org.offpay.ledger.RecordTable.NO_ADDRESS;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.store.RowStore;

/**
 * A shard's accounts. They are resident: outside the heap, and written behind. Once their memory is
 * exhausted, further accounts are read from and written to the store, so their number is unlimited.
 * Replicas may differ in which accounts are resident, but not in the rows of a cut.
 *
 * <p>A resident account also caches what a top-up needs from the wallet's other rows: its {@link
 * WalletStanding} and its request sequence. They are unknown until those rows are first used.
 */
final class Accounts {
  static final long UNKNOWN_SEQUENCE = -1;

  private static final List<WalletStatus> STATUSES = List.of(WalletStatus.values());

  // The cached status and sequence are stored plus one, so that a new record's zeros are unknown.
  private static final int STATUS_OFFSET = RecordTable.HEADER_BYTES;
  private static final int STATUS_BITS = 2;
  private static final int STATUS_MASK = (1 << STATUS_BITS) - 1;

  /** The settings' code shares the status's byte. */
  static final int MAX_SETTINGS_CODE = 0xFF >> STATUS_BITS;

  private static final int KEY_VERSION_OFFSET = 14;
  private static final int BALANCE_OFFSET = 16;
  private static final int DEPOSIT_TOTAL_OFFSET = 24;
  private static final int WITHDRAWAL_TOTAL_OFFSET = 32;
  private static final int NEXT_SERIAL_OFFSET = 40;
  private static final int RETIRED_SERIAL_OFFSET = 48;
  private static final int TRANSFER_TOTAL_OFFSET = 56;
  private static final int SEQUENCE_OFFSET = 64;
  private static final int RECORD_BYTES = 72;

  private final RowStore rows;
  private final TableMemory memory;
  private final RecordTable table;

  /**
   * Whether every account is resident. It never turns true again, because {@link
   * RowStore#writeDeferred} must not follow a {@link RowStore#put} of the same key.
   */
  private boolean isComplete = true;

  Accounts(RowStore rows, TableMemory memory) {
    this.rows = rows;
    this.memory = memory;
    table = new RecordTable(memory, RECORD_BYTES, this::writeRow);
  }

  /** Reads as many accounts of the store as fit. */
  void load() {
    rows.scan(
        Table.ACCOUNT.createKey(),
        Table.ACCOUNT.createEndKey(),
        (key, value) -> {
          if (acceptsRecord()) {
            writeRecord(table.appendRecord(Table.getField(key, 0)), AccountCodec.decode(value));
          }
          return isComplete;
        });
    table.finishLoad();
  }

  Account get(long wallet) {
    int address = table.findFirst(wallet);
    if (address != NO_ADDRESS) {
      return readRecord(address);
    }
    byte[] row = isComplete ? null : rows.get(Table.ACCOUNT.createKey(wallet));
    return row == null ? Account.EMPTY : AccountCodec.decode(row);
  }

  void put(long wallet, Account account) {
    int address = table.findFirst(wallet);
    if (address == NO_ADDRESS && acceptsRecord()) {
      address = table.addRecord(wallet);
    }
    if (address == NO_ADDRESS) {
      rows.put(Table.ACCOUNT.createKey(wallet), AccountCodec.encode(account));
    } else {
      writeRecord(address, account);
      table.markDirty(address);
    }
  }

  @Nullable WalletStanding findStanding(long wallet) {
    int address = table.findFirst(wallet);
    if (address == NO_ADDRESS) {
      return null;
    }
    ByteBuffer page = table.getPage(address);
    int offset = table.getOffset(address);
    int status = page.get(offset + STATUS_OFFSET) & STATUS_MASK;
    return status == 0
        ? null
        : new WalletStanding(STATUSES.get(status - 1), page.getChar(offset + KEY_VERSION_OFFSET));
  }

  /** Has no effect unless the account is resident. */
  void cacheStanding(long wallet, WalletStanding standing) {
    int address = table.findFirst(wallet);
    if (address != NO_ADDRESS) {
      char keyVersion = (char) standing.keyVersion();
      int status =
          keyVersion == standing.keyVersion() ? STATUSES.indexOf(standing.status()) + 1 : 0;
      table
          .getPage(address)
          .put(
              table.getOffset(address) + STATUS_OFFSET,
              (byte) ((readStatusByte(address) & ~STATUS_MASK) | status))
          .putChar(table.getOffset(address) + KEY_VERSION_OFFSET, keyVersion);
    }
  }

  /** Returns the code under which {@link SettingsRows} has cached the wallet's, or 0. */
  int findSettingsCode(long wallet) {
    int address = table.findFirst(wallet);
    return address == NO_ADDRESS ? 0 : readStatusByte(address) >> STATUS_BITS;
  }

  /** Has no effect unless the account is resident. */
  void cacheSettingsCode(long wallet, int code) {
    int address = table.findFirst(wallet);
    if (address != NO_ADDRESS) {
      table
          .getPage(address)
          .put(
              table.getOffset(address) + STATUS_OFFSET,
              (byte) ((code << STATUS_BITS) | (readStatusByte(address) & STATUS_MASK)));
    }
  }

  private int readStatusByte(int address) {
    return Byte.toUnsignedInt(table.getPage(address).get(table.getOffset(address) + STATUS_OFFSET));
  }

  /** Returns the sequence of the wallet's latest signed write, or {@link #UNKNOWN_SEQUENCE}. */
  long findSequence(long wallet) {
    int address = table.findFirst(wallet);
    return address == NO_ADDRESS
        ? UNKNOWN_SEQUENCE
        : table.getPage(address).getLong(table.getOffset(address) + SEQUENCE_OFFSET) - 1;
  }

  /** Has no effect unless the account is resident. */
  void cacheSequence(long wallet, long sequence) {
    int address = table.findFirst(wallet);
    if (address != NO_ADDRESS) {
      table.getPage(address).putLong(table.getOffset(address) + SEQUENCE_OFFSET, sequence + 1);
    }
  }

  RecordTable getTable() {
    return table;
  }

  private boolean acceptsRecord() {
    isComplete = isComplete && memory.getFreeBytes() > 0;
    return isComplete;
  }

  private Account readRecord(int address) {
    ByteBuffer page = table.getPage(address);
    int offset = table.getOffset(address);
    return new Account(
        page.getLong(offset + BALANCE_OFFSET),
        page.getLong(offset + DEPOSIT_TOTAL_OFFSET),
        page.getLong(offset + WITHDRAWAL_TOTAL_OFFSET),
        page.getLong(offset + NEXT_SERIAL_OFFSET),
        page.getLong(offset + RETIRED_SERIAL_OFFSET),
        page.getLong(offset + TRANSFER_TOTAL_OFFSET));
  }

  private void writeRecord(int address, Account account) {
    int offset = table.getOffset(address);
    table
        .getPage(address)
        .putLong(offset + BALANCE_OFFSET, account.balance())
        .putLong(offset + DEPOSIT_TOTAL_OFFSET, account.depositTotal())
        .putLong(offset + WITHDRAWAL_TOTAL_OFFSET, account.withdrawalTotal())
        .putLong(offset + NEXT_SERIAL_OFFSET, account.nextSerial())
        .putLong(offset + RETIRED_SERIAL_OFFSET, account.retiredSerial())
        .putLong(offset + TRANSFER_TOTAL_OFFSET, account.transferTotal());
  }

  private void writeRow(int address) {
    rows.writeDeferred(
        Table.ACCOUNT.createKey(table.getWallet(address)),
        AccountCodec.encode(readRecord(address)));
  }
}
