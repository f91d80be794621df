package org.offpay.gateway.banking;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.feed.FeedEvent.PaymentDecided;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Looks up and refunds recorded payments. */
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

  /** The payer's shard proves the payment, which is immutable; the payee's shard caps the total. */
  public CompletableFuture<RefundResult> refundPayment(
      AuthenticatedWallet payee, RefundRequest request) {
    return readPayment(request.payer(), request.serial())
        .exceptionally(
            error -> {
              throw hideAbsence(error, payee, request);
            })
        .thenCompose(payment -> bank.ledger().executeDebit(createRefund(payee, request, payment)))
        .thenApply(
            paid ->
                new RefundResult(
                    request.paymentId(),
                    request.amount(),
                    paid.refundedTotal(),
                    paid.timeMillis()));
  }

  private static Refund createRefund(
      AuthenticatedWallet payee, RefundRequest request, PaymentDetails payment) {
    if (payment.outcome() != Outcome.SETTLED
        || !payment.paymentId().equals(request.paymentId())
        || !payment.payee().equals(payee.getWallet())) {
      throw createRefundRefusal(payee, request);
    }
    return new Refund(
        payee.getWallet(),
        payee.authorizeWrite(),
        request.paymentId().toBytes(),
        payment.payer(),
        payment.amount(),
        request.amount(),
        false);
  }

  /** A wallet must not learn which serials another wallet has used. */
  private static RuntimeException hideAbsence(
      Throwable error, AuthenticatedWallet payee, RefundRequest request) {
    Throwable cause = Futures.unwrapError(error);
    return cause instanceof RefusalException
        ? createRefundRefusal(payee, request)
        : new CompletionException(cause);
  }

  private static ApiException createRefundRefusal(
      AuthenticatedWallet payee, RefundRequest request) {
    return new ApiException(
        ErrorCode.PAYMENT_NOT_ELIGIBLE,
        "the bank has no record that payment %s settled to wallet %s"
            .formatted(request.paymentId(), payee.getWallet()));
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
        payment.amount(),
        payment.createdAtMillis(),
        decision.decidedAtMillis(),
        signed,
        verdict.encode());
  }
}
