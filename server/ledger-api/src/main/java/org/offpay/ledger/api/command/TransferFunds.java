package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.protocol.WalletId;

/**
 * Moves money from the balance of {@code wallet} to another wallet's, once per wallet and external
 * reference.
 *
 * @param recipient as the gateway has read it from the recipient's shard. Its epoch keeps the
 *     transfer out of any snapshot that lacks the recipient's registration.
 */
public record TransferFunds(
    WalletId wallet, TransferInstruction instruction, ReadRecipient.Result recipient)
    implements Debit<ExternalTransaction>, EpochCommand<ExternalTransaction> {
  public TransferFunds {
    Limits.requirePresent("wallet", wallet);
    if (Limits.requirePresent("instruction", instruction).sale() != null) {
      throw new RefusalException(RefusalCode.INVALID_ARGUMENT, "a transfer must name no sale");
    }
    Limits.requirePresent("recipient", recipient);
  }

  @Override
  public long epoch() {
    return recipient.snapshotEpoch();
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
