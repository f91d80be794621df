package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;

/**
 * A {@link Refund} that is applied once per refund id instead of per request sequence. The gateway
 * has read the other components from the settled payment.
 */
public record RefundById(
    RefundInstruction instruction, long paymentAmount, byte[] requestId, long createdAtMillis)
    implements Debit<Refund.Result> {
  public RefundById {
    Limits.requireShard(
        "the payer's shard", Limits.requirePresent("instruction", instruction).payer().shard());
    Limits.requireAmount("payment_amount", paymentAmount);
    Limits.requireLength("request_id", requestId, RequestId.LENGTH);
  }

  @Override
  public WalletId wallet() {
    return instruction.wallet();
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
