package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.DeclinePage;
import org.offpay.api.wallet.DeclineRequest;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.FlushOutbox;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.command.Debit;
import org.offpay.ledger.api.command.HoldRefund;
import org.offpay.ledger.api.command.RecordDecline;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.query.CheckRevokedKey;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListDeclines;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/**
 * Refunds payments. The payer's shard proves the payment, which is immutable; the payee's shard
 * caps the total.
 */
public final class PaymentRefunds {
  private static final int MAX_DECLINE_COUNT = 1_000;

  private final BankContext bank;
  private final LedgerClient ledger;
  private final Payments payments;
  private final Claims claims;

  PaymentRefunds(BankContext bank, Payments payments, Claims claims) {
    this.bank = bank;
    this.ledger = bank.ledger();
    this.payments = payments;
    this.claims = claims;
  }

  public CompletableFuture<RefundResult> refundPayment(
      AuthenticatedWallet payee, RefundRequest request) {
    DeviceRecord device = payee.device();
    if (device != null && !device.mayRefund()) {
      throw new ApiException(ErrorCode.FORBIDDEN, "device " + device.name() + " may not refund");
    }
    RefundId id = request.refundId();
    CompletableFuture<Refund.Result> result =
        id == null
            ? refundBySequence(payee, request)
            : executeRefund(
                createInstruction(payee.request(), request, id),
                Boolean.TRUE.equals(request.repeated()));
    // The payer's next synchronization asks her home shard alone whether she has a refund.
    return result
        .thenCompose(
            paid ->
                ledger
                    .tryDeliverCredits(payee.getWallet().shard(), request.payer().shard())
                    .thenApply(done -> paid))
        .thenApply(paid -> describeRefund(request, paid));
  }

  /**
   * Answers a request that has failed with {@code error}. A revoked key may be the only one that
   * knows a refund that a restore lost, so its repetition is held for the operator.
   */
  public CompletableFuture<RefundResult> holdIfRevoked(
      SignedRequest signed, Supplier<RefundRequest> body, Throwable error) {
    boolean isUnauthenticated =
        Futures.unwrapError(error) instanceof ApiException refusal
            && refusal.hasCode(ErrorCode.UNAUTHENTICATED);
    if (!isUnauthenticated || !bank.isRestored()) {
      return CompletableFuture.failedFuture(error);
    }
    RefundRequest request = body.get();
    RefundId id = request.refundId();
    if (id == null || !Boolean.TRUE.equals(request.repeated())) {
      return CompletableFuture.failedFuture(error);
    }
    RefundInstruction instruction = createInstruction(signed, request, id);
    WalletId wallet = instruction.wallet();
    // The query keeps the requests of unknown keys out of the log.
    return signed
        .hideUnknownWallet(
            ledger.callHomeShard(wallet, new CheckRevokedKey(wallet, instruction.signerKey())))
        .thenCompose(
            isRevoked ->
                isRevoked
                    ? ledger.callHomeShard(wallet, new HoldRefund(instruction))
                    : CompletableFuture.failedFuture(error))
        .thenApply(paid -> describeRefund(request, paid));
  }

  /** Lists a sale of the calling device for the wallet's owner to refund. */
  public CompletableFuture<Decline> reportDecline(
      AuthenticatedWallet caller, DeclineRequest request) {
    DeviceRecord device = caller.device();
    if (device == null) {
      throw new ApiException(ErrorCode.FORBIDDEN, "the primary key refunds its declines itself");
    }
    WalletId wallet = caller.getWallet();
    PaymentId paymentId = request.paymentId();
    DeviceId deviceId = DeviceId.of(caller.request().claims().key());
    return readSettledPayment(
            wallet, new RefundRequest(request.payer(), request.serial(), paymentId, 1))
        .thenCompose(
            payment -> {
              if (!payment.requestId().getDeviceId().equals(deviceId)) {
                throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "payment " + paymentId + " is no sale of device " + device.name());
              }
              RecordDecline decline =
                  new RecordDecline(
                      wallet,
                      device.name(),
                      payment.payer(),
                      payment.serial(),
                      paymentId.toBytes(),
                      payment.amount());
              return ledger
                  .callHomeShard(wallet, decline)
                  .thenApply(refundDue -> describeDecline(decline, refundDue));
            });
  }

  /** An added device gets only its own. */
  public CompletableFuture<DeclinePage> listDeclines(AuthenticatedWallet caller) {
    DeviceRecord device = caller.device();
    return ledger
        .callHomeShard(caller.getWallet(), new ListDeclines(caller.getWallet(), MAX_DECLINE_COUNT))
        .thenApply(
            result ->
                new DeclinePage(
                    result.entries().stream()
                        .filter(
                            entry ->
                                device == null
                                    || entry.decline().deviceName().equals(device.name()))
                        .map(entry -> describeDecline(entry.decline(), entry.refundDue()))
                        .toList()));
  }

  private static Decline describeDecline(RecordDecline decline, long refundDue) {
    return new Decline(
        decline.payer(),
        decline.serial(),
        new PaymentId(decline.paymentId()),
        decline.deviceName(),
        refundDue);
  }

  private static RefundResult describeRefund(RefundRequest request, Refund.Result paid) {
    return new RefundResult(
        request.paymentId(), request.amount(), paid.refundedTotal(), paid.timeMillis());
  }

  private static RefundInstruction createInstruction(
      SignedRequest signed, RefundRequest request, RefundId id) {
    return new RefundInstruction(
        signed.claims().wallet(),
        signed.claims().key().toBytes(),
        signed.claims().expiresAtMillis(),
        id.toBytes(),
        request.payer(),
        request.serial(),
        request.paymentId().toBytes(),
        request.amount());
  }

  CompletableFuture<Refund.Result> executeRefund(
      RefundInstruction instruction, boolean isRepeated) {
    return decideRefund(
        instruction.wallet(),
        new RefundRequest(
            instruction.payer(),
            instruction.serial(),
            new PaymentId(instruction.paymentId()),
            instruction.amount()),
        payment ->
            new RefundById(
                instruction,
                payment.amount(),
                payment.requestId().toBytes(),
                payment.createdAtMillis()),
        refusal -> {
          RecordRefusal.OfRefundById attempt = new RecordRefusal.OfRefundById(instruction, refusal);
          return isRepeated ? new RecordRefusal.OfRepeatedRefund(attempt) : attempt;
        });
  }

  private CompletableFuture<Refund.Result> refundBySequence(
      AuthenticatedWallet payee, RefundRequest request) {
    payee.requirePrimaryKey("refund without a refund_id");
    WalletId wallet = payee.getWallet();
    VerifiedAuthorization authorization = payee.authorizeWrite();
    return decideRefund(
        wallet,
        request,
        payment ->
            new Refund(
                wallet,
                authorization,
                request.paymentId().toBytes(),
                payment.payer(),
                payment.amount(),
                request.amount(),
                false),
        refusal -> new RecordRefusal.OfRefund(wallet, authorization, refusal));
  }

  private CompletableFuture<Refund.Result> decideRefund(
      WalletId payee,
      RefundRequest request,
      Function<Payment, Debit<Refund.Result>> createDebit,
      Function<Reply.Refusal, RecordRefusal<Refund.Result>> createRecord) {
    return FinalRefusals.decideWrite(
        () ->
            readSettledPayment(payee, request)
                .thenCompose(this::deliverCredit)
                .thenCompose(payment -> ledger.executeDebit(createDebit.apply(payment))),
        refusal -> ledger.callHomeShard(payee, createRecord.apply(refusal)));
  }

  /**
   * The credit carries the snapshot epoch of the payer's shard, so no snapshot can then hold the
   * refund without its payment.
   */
  CompletableFuture<Payment> deliverCredit(Payment payment) {
    int payeeShard = payment.payee().wallet().shard();
    return payment.payer().shard() == payeeShard
        ? completedFuture(payment)
        : ledger
            .callHomeShard(payment.payer(), new FlushOutbox(payeeShard))
            .thenApply(done -> payment);
  }

  /**
   * Has one refusal for every cause, so that a wallet cannot learn which serials another has used.
   */
  CompletableFuture<Payment> readSettledPayment(WalletId payee, RefundRequest request) {
    return findPaidPayment(request)
        .handle(
            (paid, error) -> {
              if (error != null) {
                FinalRefusals.requireRefusal(error);
              }
              if (error != null || paid.isEmpty() || !paid.get().payee().wallet().equals(payee)) {

                throw new RefusalException(
                    RefusalCode.PAYMENT_NOT_ELIGIBLE,
                    "the bank has no record that payment %s settled to wallet %s"
                        .formatted(request.paymentId(), payee));
              }
              return paid.get();
            });
  }

  /** Finds the payment with the request's serial that has settled, or was paid as a claim. */
  private CompletableFuture<Optional<Payment>> findPaidPayment(RefundRequest request) {
    return Futures.recoverRefusal(
            findSettledPayment(request),
            RefusalCode.NOT_FOUND,
            () -> completedFuture(Optional.empty()))
        .thenCompose(
            settled ->
                settled.isPresent()
                    ? completedFuture(settled)
                    : claims
                        .findClaim(request.payer(), request.serial(), request.paymentId())
                        .thenApply(
                            found ->
                                found
                                    .filter(claim -> claim.paidAtMillis() != 0)
                                    .map(RestoreClaim::decodePayment)));
  }

  /** Another allowance or a feed consumer can keep a retired payment in the archive. */
  private CompletableFuture<Optional<Payment>> findSettledPayment(RefundRequest request) {
    WalletId payer = request.payer();
    return payments
        .readPayment(payer, request.serial())
        .thenCombine(
            ledger.callHomeShard(payer, new ListAllowances(payer, request.serial(), 1)),
            (recorded, listed) ->
                recorded.outcome() == Outcome.SETTLED
                        && recorded.paymentId().equals(request.paymentId())
                        && request.serial() >= listed.retiredSerial()
                    ? Optional.of(recorded.signedPayment().payment())
                    : Optional.empty());
  }
}
