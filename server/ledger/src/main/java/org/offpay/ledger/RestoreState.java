package org.offpay.ledger;

import java.util.Objects;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** The serials and wallet ids that a cluster may have issued before it was restored. */
final class RestoreState {
  private static final long WALLET_NUMBER_MASK = WalletId.of(1, 0).value() - 1;

  private final RowStore rows;
  private final RestorePoint point;

  RestoreState(RowStore rows) {
    this.rows = rows;
    point =
        Objects.requireNonNullElse(
            Rows.read(rows, Table.RESTORE.createKey(), RestorePoint.class), RestorePoint.NONE);
  }

  RestorePoint getPoint() {
    return point;
  }

  boolean isRestored() {
    return point.serialFloor() > 0;
  }

  /** Returns whether {@code serial} belongs to an allowance from before the latest restore. */
  boolean precedesRestore(long serial) {
    return serial >= 0 && serial < point.serialFloor();
  }

  /**
   * Returns the serial floor of the first restore among those with overlapping recovery periods.
   */
  long getFirstRecoveryFloor() {
    return Objects.requireNonNullElse(
        Rows.read(rows, Table.FIRST_RECOVERY_FLOOR.createKey(), Long.class), point.serialFloor());
  }

  /**
   * Takes effect when the ledger is next opened.
   *
   * @param isRecovering whether the backup ends within the recovery period of the previous point
   */
  void writePoint(RestorePoint newPoint, boolean isRecovering) {
    rows.put(
        Table.FIRST_RECOVERY_FLOOR.createKey(),
        Cbor.encode(isRecovering ? getFirstRecoveryFloor() : newPoint.serialFloor()));
    rows.put(Table.RESTORE.createKey(), Cbor.encode(newPoint));
  }

  /** Makes a repeated registration of a lost wallet yield its id, whatever the shard count is. */
  void reserveWalletId(WalletId wallet) {
    rows.put(
        Table.RESTORE.createKey(wallet.value() & WALLET_NUMBER_MASK), Cbor.encode(wallet.shard()));
  }

  boolean isReserved(WalletId wallet) {
    return Objects.equals(
        wallet.shard(),
        Rows.read(
            rows, Table.RESTORE.createKey(wallet.value() & WALLET_NUMBER_MASK), Integer.class));
  }

  int selectHomeShard(long walletNumber, int defaultShard) {
    Integer reserved =
        isRestored() ? Rows.read(rows, Table.RESTORE.createKey(walletNumber), Integer.class) : null;
    return reserved == null ? defaultShard : reserved;
  }

  /** Returns how many serials a new allowance skips if the account is at {@code nextSerial}. */
  long countSkippedSerials(long nextSerial) {
    return Math.max(0, point.serialFloor() - nextSerial);
  }

  /** Records the serials that a new allowance skips, and returns its first serial. */
  long recordGap(WalletId wallet, long nextSerial) {
    if (nextSerial >= point.serialFloor()) {
      return nextSerial;
    }
    rows.put(
        Table.SERIAL_GAP.createKey(wallet.value(), nextSerial), Cbor.encode(point.serialFloor()));
    return point.serialFloor();
  }

  /** Returns the end of the gap that starts at {@code serial}, or {@code serial} if none does. */
  long skipGap(WalletId wallet, long serial) {
    Long end =
        serial < point.serialFloor()
            ? Rows.read(rows, Table.SERIAL_GAP.createKey(wallet.value(), serial), Long.class)
            : null;
    return end == null ? serial : end;
  }

  /** Returns whether only a lost allowance can cover {@code serial}, and not a retired one. */
  boolean isSkipped(WalletId wallet, Account account, long serial) {
    if (serial >= account.nextSerial()) {
      return serial < point.serialFloor();
    }
    return Rows.list(
            rows,
            Table.SERIAL_GAP.createKey(wallet.value()),
            Table.SERIAL_GAP.createKey(wallet.value(), serial + 1),
            Integer.MAX_VALUE,
            (key, value) -> Cbor.decode(value, Long.class))
        .stream()
        .anyMatch(end -> serial < end);
  }
}
