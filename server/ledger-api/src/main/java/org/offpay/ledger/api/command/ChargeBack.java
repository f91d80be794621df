package org.offpay.ledger.api.command;

import static java.util.Objects.requireNonNull;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;

/**
 * A refund that the bank starts, once per payee ({@code wallet}) and external reference. The
 * gateway has read the last three components from the settled payment.
 */
public record ChargeBack(
    WalletId wallet,
    TransferInstruction instruction,
    long paymentAmount,
    byte[] requestId,
    long createdAtMillis)
    implements Debit<ExternalTransaction> {
  public ChargeBack {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("sale", Limits.requirePresent("instruction", instruction).sale());
    Limits.requireAmount("payment_amount", paymentAmount);
    Limits.requireLength("request_id", requestId, RequestId.LENGTH);
  }

  public WalletId getPayer() {
    return requireNonNull(instruction.recipient());
  }

  public TransferInstruction.DisputedSale getSale() {
    return requireNonNull(instruction.sale());
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
