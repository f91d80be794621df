package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Reads what amendments and an erasure have set, or fails with {@code UNKNOWN_WALLET}. */
public record ReadWalletSettings(WalletId wallet) implements Query<ReadWalletSettings.Result> {
  public ReadWalletSettings {
    Limits.requirePresent("wallet", wallet);
  }

  /**
   * The settings. A time is 0 if that has not happened.
   *
   * @param limitProfile the one in force
   * @param retainsErasedEvents whether the shard's feed still has events from before the erasure
   */
  public record Result(
      String limitProfile,
      boolean blocksSales,
      long closedAtMillis,
      long erasedAtMillis,
      boolean retainsErasedEvents) {}
}
