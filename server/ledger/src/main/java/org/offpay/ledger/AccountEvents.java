package org.offpay.ledger;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

/**
 * Writes the feed's events that move no money. A reader of release 0.7.0 can fail on their types,
 * so a shard that an earlier release has run writes none until the bank enables them.
 */
record AccountEvents(RowStore rows, ShardFormat format, ShardClock clock, Feed feed) {

  /** Call it when a shard advances from {@code previousVersion} to entry format 6. */
  static void disableIfUpgraded(RowStore rows, int previousVersion) {
    // A new shard can start with format 1, until all of its members have reported.
    boolean isUpgraded =
        previousVersion >= EntryFormat.V3
            || !Rows.list(
                    rows,
                    Table.PROFILE.createKey(),
                    Table.PROFILE.createEndKey(),
                    1,
                    (key, value) -> key)
                .isEmpty();
    if (isUpgraded) {
      rows.put(Table.MONEY_ONLY_FEED.createKey(), Cbor.encode(true));
    }
  }

  void addHandlers(RequestHandlers handlers) {
    handlers.add(CheckAccountEvents.class, query -> isEnabled());
    handlers.add(
        SetAccountEvents.class,
        command -> {
          rows.put(Table.MONEY_ONLY_FEED.createKey(), Cbor.encode(!command.isEnabled()));
          return new Done();
        });
  }

  void recordRegistration(WalletId wallet, String externalReference) {
    appendEvent(new FeedEvent.Registered(clock.getTimeMillis(), wallet, externalReference));
  }

  void recordStatusChange(WalletId wallet, StatusCause cause) {
    appendEvent(new FeedEvent.StatusChanged(clock.getTimeMillis(), wallet, cause));
  }

  void recordKeyChange(WalletId wallet, int keyVersion) {
    appendEvent(new FeedEvent.KeyChanged(clock.getTimeMillis(), wallet, keyVersion));
  }

  void recordDeviceChange(WalletId wallet, DeviceRecord device) {
    appendEvent(
        new FeedEvent.DeviceChanged(
            clock.getTimeMillis(), wallet, device.name(), device.revoked()));
  }

  void recordAmendment(WalletId wallet, FeedEvent.Amended.Change change, String value) {
    appendEvent(new FeedEvent.Amended(clock.getTimeMillis(), wallet, change, value));
  }

  /** An overspend has its event already, as a recorded decision. */
  void recordProof(Evidence proof) {
    if (proof.outcome() == Outcome.SERIAL_CONFLICT) {
      appendEvent(new FeedEvent.DoubleSpent(clock.getTimeMillis(), proof.rejectedPayment()));
    }
  }

  private void appendEvent(FeedEvent.AccountEvent event) {
    if (isEnabled()) {
      feed.appendAccountEvent(event);
    }
  }

  private boolean isEnabled() {
    return format.isAtLeast(EntryFormat.V6)
        && !Boolean.TRUE.equals(Rows.read(rows, Table.MONEY_ONLY_FEED.createKey(), Boolean.class));
  }
}
