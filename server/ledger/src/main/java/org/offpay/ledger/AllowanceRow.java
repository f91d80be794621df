package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.store.Archive;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * A view of the record that holds everything that deciding a payment reads about its allowance. The
 * deduplication state is the unspent amount, and a bitmap of the decided serials. The view of a
 * live allowance is valid until the shard next releases one.
 */
final class AllowanceRow {
  static final long NO_GROUP = -1;

  private static final int KEY_PREFIX_OFFSET = RecordTable.HEADER_BYTES;
  private static final int SERIAL_COUNT_OFFSET = 14;
  private static final int FIRST_SERIAL_OFFSET = 16;
  private static final int EXPIRY_OFFSET = 24;
  private static final int DEADLINE_OFFSET = 32;
  private static final int MAX_PAYMENT_OFFSET = 40;
  private static final int UNSPENT_OFFSET = 48;
  private static final int ARCHIVE_GROUP_OFFSET = 56;
  private static final int ID_OFFSET = 64;
  private static final int COORDINATES_OFFSET = 80;
  private static final int BITMAP_OFFSET = 144;
  private static final int ID_BYTES = COORDINATES_OFFSET - ID_OFFSET;
  private static final int COORDINATES_BYTES = BITMAP_OFFSET - COORDINATES_OFFSET;

  /** The key's coordinates follow its prefix byte. */
  private static final int PAYMENT_COORDINATES_OFFSET = PaymentLayout.PAYER_KEY_OFFSET + 1;

  private static final int USAGE_HEADER_BYTES = Long.BYTES + 1;

  /** Less than a word, so that the length of a usage row tells whether it has a group. */
  private static final int USAGE_GROUP_BYTES = 6;

  final long wallet;
  final long firstSerial;
  final int serialCount;
  final long expiresAtMillis;
  final long uploadDeadlineMillis;
  final boolean released;

  /** The address in its {@link RecordTable}, which a released allowance lacks. */
  final int address;

  private final ByteBuffer page;
  private final int offset;

  AllowanceRow(ByteBuffer page, int offset, int address) {
    this.page = page;
    this.offset = offset;
    this.address = address;
    released = address == RecordTable.NO_ADDRESS;
    wallet = getLong(RecordTable.WALLET_OFFSET);
    firstSerial = getLong(FIRST_SERIAL_OFFSET);
    serialCount = page.getShort(offset + SERIAL_COUNT_OFFSET);
    expiresAtMillis = getLong(EXPIRY_OFFSET);
    uploadDeadlineMillis = getLong(DEADLINE_OFFSET);
  }

  /** Writes an unused allowance to a record whose fields are zero. */
  static AllowanceRow create(AllowanceTerms terms, ByteBuffer page, int offset, int address) {
    page.putLong(offset + RecordTable.WALLET_OFFSET, terms.wallet().value())
        .put(offset + KEY_PREFIX_OFFSET, terms.payerKey()[0])
        .putShort(offset + SERIAL_COUNT_OFFSET, (short) terms.serialCount())
        .putLong(offset + FIRST_SERIAL_OFFSET, terms.firstSerial())
        .putLong(offset + EXPIRY_OFFSET, terms.expiresAtMillis())
        .putLong(offset + DEADLINE_OFFSET, terms.uploadDeadlineMillis())
        .putLong(offset + MAX_PAYMENT_OFFSET, terms.maxPaymentAmount())
        .putLong(offset + UNSPENT_OFFSET, terms.ceiling())
        .putLong(offset + ARCHIVE_GROUP_OFFSET, NO_GROUP);
    for (int index = 0; index < ID_BYTES; index += Long.BYTES) {
      page.putLong(offset + ID_OFFSET + index, BigEndian.getLong(terms.allowanceId(), index));
    }
    for (int index = 0; index < COORDINATES_BYTES; index += Long.BYTES) {
      page.putLong(
          offset + COORDINATES_OFFSET + index, BigEndian.getLong(terms.payerKey(), 1 + index));
    }
    return new AllowanceRow(page, offset, address);
  }

  /** Returns a released allowance, with a record of its own on the heap. */
  static AllowanceRow createReleased(AllowanceTerms terms, byte[] usage) {
    ByteBuffer page =
        ByteBuffer.allocate(computeRecordBytes(terms.serialCount())).order(ByteOrder.LITTLE_ENDIAN);
    AllowanceRow row = create(terms, page, 0, RecordTable.NO_ADDRESS);
    row.decodeUsage(usage);
    return row;
  }

  static int computeRecordBytes(int serialCount) {
    return BITMAP_OFFSET + countWords(serialCount) * Long.BYTES;
  }

  long getLastSerial() {
    return firstSerial + serialCount - 1;
  }

  long getUnspent() {
    return getLong(UNSPENT_OFFSET);
  }

  /**
   * Returns the group of its payments in the archive, or {@link #NO_GROUP}. Only a shared group is
   * stored, so a restart replaces any other.
   */
  long getArchiveGroup() {
    return getLong(ARCHIVE_GROUP_OFFSET);
  }

  void setArchiveGroup(long group) {
    setLong(ARCHIVE_GROUP_OFFSET, group);
  }

  boolean covers(long serial) {
    return serial >= firstSerial && serial <= getLastSerial();
  }

  /** Returns whether the payment names this allowance's id and key. */
  boolean matches(PaymentView payment) {
    long difference =
        payment.getByte(PaymentLayout.PAYER_KEY_OFFSET) ^ page.get(offset + KEY_PREFIX_OFFSET);
    for (int index = 0; index < ID_BYTES; index += Long.BYTES) {
      difference |=
          payment.getLong(PaymentLayout.ALLOWANCE_ID_OFFSET + index) ^ getLong(ID_OFFSET + index);
    }
    for (int index = 0; index < COORDINATES_BYTES; index += Long.BYTES) {
      difference |=
          payment.getLong(PAYMENT_COORDINATES_OFFSET + index) ^ getLong(COORDINATES_OFFSET + index);
    }
    return difference == 0;
  }

  /**
   * Completes a payment from which a log entry has omitted the fields that {@link #matches} reads.
   */
  void writeIdAndKey(PaymentView payment) {
    payment.setByte(PaymentLayout.PAYER_KEY_OFFSET, page.get(offset + KEY_PREFIX_OFFSET));
    for (int index = 0; index < ID_BYTES; index += Long.BYTES) {
      payment.setLong(PaymentLayout.ALLOWANCE_ID_OFFSET + index, getLong(ID_OFFSET + index));
    }
    for (int index = 0; index < COORDINATES_BYTES; index += Long.BYTES) {
      payment.setLong(PAYMENT_COORDINATES_OFFSET + index, getLong(COORDINATES_OFFSET + index));
    }
  }

  boolean canPay(long amount) {
    return amount <= getUnspent() && amount <= getLong(MAX_PAYMENT_OFFSET);
  }

  /** This allowance must cover {@code serial}. */
  boolean isDecided(long serial) {
    int index = getSerialIndex(serial);
    return (getWord(index / Long.SIZE) & (1L << index)) != 0;
  }

  /** Marks {@code serial} as decided and debits {@code amount}, which is 0 for an overspend. */
  void decide(long serial, long amount) {
    long unspent = getUnspent();
    if (released || amount < 0 || amount > unspent || isDecided(serial)) {
      throw new IllegalStateException(
          "broken allowance invariant: debit of "
              + amount
              + " for serial "
              + serial
              + " of wallet "
              + new WalletId(wallet)
              + " with "
              + unspent
              + " unspent");
    }
    setLong(UNSPENT_OFFSET, unspent - amount);
    int index = getSerialIndex(serial);
    setWord(index / Long.SIZE, getWord(index / Long.SIZE) | (1L << index));
  }

  int getDecidedCount() {
    int decidedCount = 0;
    for (int index = 0; index < countWords(serialCount); index++) {
      decidedCount += Long.bitCount(getWord(index));
    }
    return decidedCount;
  }

  /**
   * Encodes the deduplication state: the unspent amount, the number of leading full words of the
   * bitmap, and its other words up to the last that is not zero. At most 41 bytes for 200 serials.
   * A shared archive group follows.
   */
  byte[] encodeUsage() {
    int endWord = countWords(serialCount);
    while (endWord > 0 && getWord(endWord - 1) == 0) {
      endWord--;
    }
    int fullWordCount = 0;
    while (fullWordCount < endWord && getWord(fullWordCount) == -1L) {
      fullWordCount++;
    }
    int groupBytes = getArchiveGroup() >= Archive.FIRST_SHARED_GROUP ? USAGE_GROUP_BYTES : 0;
    byte[] usage =
        new byte[USAGE_HEADER_BYTES + (endWord - fullWordCount) * Long.BYTES + groupBytes];
    if (groupBytes > 0) {
      // The other fields overwrite its two leading zeros.
      BigEndian.setLong(usage, usage.length - Long.BYTES, getArchiveGroup());
    }
    BigEndian.setLong(usage, 0, getUnspent());
    usage[Long.BYTES] = (byte) fullWordCount;
    for (int index = fullWordCount; index < endWord; index++) {
      BigEndian.setLong(
          usage, USAGE_HEADER_BYTES + (index - fullWordCount) * Long.BYTES, getWord(index));
    }
    return usage;
  }

  /** Restores the deduplication state of a newly created row. */
  void decodeUsage(byte[] usage) {
    int fullWordCount = usage[Long.BYTES];
    int endWord = fullWordCount + (usage.length - USAGE_HEADER_BYTES) / Long.BYTES;
    if (fullWordCount < 0 || endWord > countWords(serialCount)) {
      throw new IllegalStateException(
          "a usage row has " + endWord + " bitmap words for " + serialCount + " serials");
    }
    setLong(UNSPENT_OFFSET, decodeUnspent(usage));
    if ((usage.length - USAGE_HEADER_BYTES) % Long.BYTES == USAGE_GROUP_BYTES) {
      long lastWord = BigEndian.getLong(usage, usage.length - Long.BYTES);
      setArchiveGroup(lastWord & ((1L << (USAGE_GROUP_BYTES * Byte.SIZE)) - 1));
    }
    for (int index = 0; index < endWord; index++) {
      int usageOffset = USAGE_HEADER_BYTES + (index - fullWordCount) * Long.BYTES;
      setWord(index, index < fullWordCount ? -1L : BigEndian.getLong(usage, usageOffset));
    }
  }

  static long decodeUnspent(byte[] usage) {
    return BigEndian.getLong(usage, 0);
  }

  private static int countWords(int serialCount) {
    return (serialCount + Long.SIZE - 1) / Long.SIZE;
  }

  /** Checks the range, because the bytes beyond the bitmap belong to another allowance. */
  private int getSerialIndex(long serial) {
    return (int) Objects.checkIndex(serial - firstSerial, serialCount);
  }

  private long getWord(int index) {
    return getLong(BITMAP_OFFSET + index * Long.BYTES);
  }

  private void setWord(int index, long word) {
    setLong(BITMAP_OFFSET + index * Long.BYTES, word);
  }

  private long getLong(int fieldOffset) {
    return page.getLong(offset + fieldOffset);
  }

  private void setLong(int fieldOffset, long value) {
    page.putLong(offset + fieldOffset, value);
  }
}
