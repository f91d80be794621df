package org.offpay.ledger;

import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.SetOrderedStatus;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.WalletId;

/**
 * Applies the bank's status changes, so that the result does not depend on the order in which they
 * are repeated after a restore. A change is ordered by the time of its first answer. Among changes
 * that do not state it the strictest applies, and the others are held for the operator.
 */
record StatusChanges(
    RowStore rows,
    ShardFormat format,
    ShardClock clock,
    Wallets wallets,
    RestoreState restore,
    OpenWrites openWrites,
    ExternalTransactions transactions) {
  /** How far a change may be dated ahead in order to follow the previous one. */
  private static final long MAX_ADVANCE_MILLIS = 1_000;

  private static final Comparator<StatusCause> ORDER =
      Comparator.comparingLong(StatusCause::timeMillis).thenComparing(StatusCause::status);

  /**
   * A wallet's latest change.
   *
   * @param serialFloor that of the restore after which the shard dated it; 0 if its sender did
   */
  record LatestChange(StatusCause cause, long serialFloor) {
    static final LatestChange NONE =
        new LatestChange(new StatusCause(WalletStatus.ACTIVE, 0, null, null), 0);
  }

  void addHandlers(RequestHandlers handlers) {
    handlers.add(
        SetWalletStatus.class,
        change -> transactions.changeStatusOnce(change, () -> applyUnordered(change)));
    handlers.add(
        SetOrderedStatus.class,
        command -> transactions.changeStatusOnce(command.change(), () -> applyOrdered(command)));
  }

  private long applyUnordered(SetWalletStatus change) {
    OpenWrite write = describeWrite(change, Table.NO_VALUE);
    if (openWrites.isRecovering() || openWrites.findWrite(write) != null) {
      holdLessStrictChange(change, write);
    }
    return applyNew(change);
  }

  /** Throws {@code WRITE_OPEN} if the change that it holds is {@code change}. */
  private void holdLessStrictChange(SetWalletStatus change, OpenWrite write) {
    WalletId wallet = change.wallet();
    WalletStatus current = wallets.getProfile(wallet).status();
    LatestChange latest = readLatest(wallet);
    boolean isOrderUnknown = latest.serialFloor() == restore.getPoint().serialFloor();
    boolean mayUndoLaterStatus =
        change.status().compareTo(current) < 0
            && (isOrderUnknown || findLaterFraud(wallet, latest.cause()) != null);
    if (mayUndoLaterStatus || isHeldForConflict(write)) {
      Reply.Refusal cause = describeConflict(change.externalReference());
      openWrites.holdWrite(write, cause);
      if (format.isAtLeast(EntryFormat.V5)) {
        // Replaces the cause of a write that a restore has held.
        openWrites.addWrite(write, cause);
      }
      throw OpenWrites.createAnswer(cause);
    }
    if (isOrderUnknown && latest.cause().status().compareTo(change.status()) < 0) {
      // The reference of the overridden change is used, so applying it again takes another.
      String reference = "reinstate:" + HexFormat.of().formatHex(write.computeId());
      openWrites.holdWrite(
          describeWrite(
              new SetWalletStatus(wallet, latest.cause().status(), reference), Table.NO_VALUE),
          describeConflict(latest.cause().externalReference()));
    }
  }

  /**
   * A restore also holds the writes that are open in its backup, but their senders may repeat them.
   */
  private boolean isHeldForConflict(OpenWrite write) {
    return format.isAtLeast(EntryFormat.V5)
        ? openWrites.isHeld(write, RefusalCode.VERSION_CONFLICT)
        : openWrites.isHeld(write);
  }

  private long applyOrdered(SetOrderedStatus command) {
    SetWalletStatus change = command.change();
    WalletId wallet = change.wallet();
    long timeMillis = command.appliedAtMillis();
    Limits.requireRange(
        "applied_at_millis", timeMillis, 0, clock.getTimeMillis() + MAX_ADVANCE_MILLIS);
    if (!wallets.contains(wallet)) {
      openWrites.deferUnknownWallet(describeWrite(change, Cbor.encode(timeMillis)));
    }
    if (timeMillis == 0 || !openWrites.isEnabled()) {
      return applyNew(change);
    }
    StatusCause cause =
        new StatusCause(change.status(), timeMillis, null, change.externalReference());
    if (ORDER.compare(cause, readLatest(wallet).cause()) > 0) {
      StatusCause fraud = findLaterFraud(wallet, cause);
      wallets.setStatus(
          wallet, fraud != null && cause.status() == WalletStatus.ACTIVE ? fraud : cause);
      writeLatest(wallet, new LatestChange(cause, 0));
    }
    return timeMillis;
  }

  private long applyNew(SetWalletStatus change) {
    WalletId wallet = change.wallet();
    StatusCause cause =
        new StatusCause(
            change.status(), selectTimeMillis(wallet), null, change.externalReference());
    wallets.setStatus(wallet, cause);
    if (openWrites.isEnabled()) {
      writeLatest(wallet, new LatestChange(cause, restore.getPoint().serialFloor()));
    }
    return cause.timeMillis();
  }

  /** Consecutive log entries can have the same time, which would not order their changes. */
  private long selectTimeMillis(WalletId wallet) {
    long nowMillis = clock.getTimeMillis();
    if (!format.isAtLeast(EntryFormat.V4) || !wallets.hasStatusCause(wallet)) {
      return nowMillis;
    }
    long minMillis = wallets.getStatusCause(wallet).timeMillis() + 1;
    return Math.min(Math.max(nowMillis, minMillis), nowMillis + MAX_ADVANCE_MILLIS);
  }

  private @Nullable StatusCause findLaterFraud(WalletId wallet, StatusCause change) {
    StatusCause fraud = wallets.findLatestFraud(wallet);
    return fraud != null && ORDER.compare(fraud, change) > 0 ? fraud : null;
  }

  private LatestChange readLatest(WalletId wallet) {
    LatestChange stored =
        Rows.read(rows, Table.LATEST_STATUS_CHANGE.createKey(wallet.value()), LatestChange.class);
    if (stored != null) {
      return stored;
    }
    boolean isCauseFromBackup =
        wallets.hasStatusCause(wallet) && wallets.findLatestFraud(wallet) == null;
    return isCauseFromBackup
        ? new LatestChange(wallets.getStatusCause(wallet), 0)
        : LatestChange.NONE;
  }

  private void writeLatest(WalletId wallet, LatestChange latest) {
    rows.put(Table.LATEST_STATUS_CHANGE.createKey(wallet.value()), Cbor.encode(latest));
  }

  private static OpenWrite describeWrite(SetWalletStatus change, byte[] details) {
    return new OpenWrite(
        OpenWriteType.valueOf(change.getKind().name()),
        change.wallet(),
        null,
        change.externalReference(),
        0,
        details);
  }

  private static Reply.Refusal describeConflict(@Nullable String reference) {
    return new Reply.Refusal(
        RefusalCode.VERSION_CONFLICT,
        "without applied_at_millis, it is unknown whether status change "
            + reference
            + " came before or after a stricter status");
  }
}
