package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Reads what a {@code TransferFunds} needs of its recipient, or fails with {@code UNKNOWN_WALLET}.
 */
public record ReadRecipient(WalletId wallet) implements Query<ReadRecipient.Result> {
  public ReadRecipient {
    Limits.requirePresent("wallet", wallet);
  }

  /**
   * A registered wallet, and the snapshot epoch of its shard.
   *
   * @param maxCredit what its limit on the balance leaves
   */
  public record Result(
      WalletId wallet,
      String externalReference,
      long snapshotEpoch,
      long maxCredit,
      boolean isClosed) {
    public Result {
      Limits.requireShard("the recipient's shard", Limits.requirePresent("wallet", wallet).shard());
      Limits.requireText("external_reference", externalReference);
    }
  }
}
