package org.offpay.ledger;

import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.command.ChargeBack;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;

/** Builds the commands of transfers and chargebacks as a gateway does. */
final class TestTransfers {
  static final Attribution CLERK = new Attribution("clerk", "ticket 7");

  private TestTransfers() {}

  static TransferInstruction createInstruction(WalletId recipient, long amount, String reference) {
    return new TransferInstruction(reference, amount, recipient, null, null, "Fee", CLERK);
  }

  static TransferFunds createTransfer(
      WalletId wallet, ReadRecipient.Result recipient, long amount, String reference) {
    return new TransferFunds(
        wallet, createInstruction(recipient.wallet(), amount, reference), recipient);
  }

  static ChargeBack createChargeback(TestPayment payment, long amount, String reference) {
    return createChargeback(
        new WalletId(payment.getField(PaymentLayout.PAYEE_OFFSET)),
        new TransferInstruction(
            reference,
            amount,
            payment.getPayer(),
            null,
            new TransferInstruction.DisputedSale(
                payment.getField(PaymentLayout.SERIAL_OFFSET),
                PaymentId.compute(payment.bytes(), 0).toBytes()),
            "",
            CLERK),
        payment.getField(PaymentLayout.AMOUNT_OFFSET));
  }

  static ChargeBack createChargeback(
      WalletId payee, TransferInstruction instruction, long paymentAmount) {
    return new ChargeBack(payee, instruction, paymentAmount, new byte[RequestId.LENGTH], 0);
  }
}
