package org.offpay.gateway.banking;

import java.util.concurrent.CompletableFuture;
import org.offpay.api.Validation;
import org.offpay.api.history.PaymentDetails;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.feed.FeedEvent.PaymentDecided;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;

/** Looks up recorded payments. */
public final class Payments {
  private final BankContext bank;

  Payments(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<PaymentDetails> readPayment(WalletId payer, long serial) {
    return bank.ledger()
        .callHomeShard(payer, new ListPayments(payer, serial, 1))
        .thenApplyAsync(
            result -> {
              if (result.records().isEmpty()) {
                throw new RefusalException(
                    RefusalCode.NOT_FOUND,
                    "serial %d of wallet %s has no recorded payment: it is not uploaded yet, expired or past retention"
                        .formatted(serial, payer));
              }
              return describePayment((PaymentDecided) result.records().get(0).decode());
            },
            bank.workers());
  }

  private PaymentDetails describePayment(PaymentDecided event) {
    SignedPayment signed = SignedPayment.decode(event.signedPayment());
    Payment payment = signed.payment();
    PaymentId paymentId = payment.computeId();
    Decision decision = event.decision();
    Verdict verdict =
        bank.getSigner(decision.signingKeyId())
            .signVerdict(paymentId, decision.outcome(), decision.decidedAtMillis());
    return new PaymentDetails(
        paymentId,
        decision.outcome(),
        payment.payer(),
        payment.serial(),
        payment.allowanceId(),
        payment.payee().wallet(),
        Validation.clampInteger(payment.amount()),
        Validation.clampInteger(payment.createdAtMillis()),
        decision.decidedAtMillis(),
        signed,
        verdict.encode());
  }
}
