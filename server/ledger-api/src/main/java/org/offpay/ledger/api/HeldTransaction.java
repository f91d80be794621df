package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.protocol.WalletId;

/**
 * A transaction above the approval threshold that has no answer yet.
 *
 * @param instruction that of a transfer or chargeback, with its recipient's id
 * @param attribution that of its first attempt, with the approver once it has one
 */
public record HeldTransaction(
    WalletId wallet,
    String externalReference,
    ExternalTransaction.Kind kind,
    long amount,
    @Nullable TransferInstruction instruction,
    Attribution attribution,
    long requestedAtMillis) {
  /** Returns the id, which orders a shard's list. */
  public static byte[] computeId(WalletId wallet, String externalReference) {
    return OpenWrite.ofTransaction(
            ExternalTransaction.Kind.DEPOSIT, wallet, null, externalReference, 0)
        .computeId();
  }
}
