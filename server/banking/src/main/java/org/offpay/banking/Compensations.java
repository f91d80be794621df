package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.offpay.api.fraud.Compensation;
import org.offpay.api.fraud.CompensationRequest;
import org.offpay.api.fraud.FraudProof;
import org.offpay.api.policy.Guarantee;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.CheckClaim;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Pays the payee of a payment that passed every offline check and was then rejected as fraud. */
public final class Compensations {
  private final BankContext bank;
  private final Policies policies;
  private final Payments payments;

  Compensations(BankContext bank, Policies policies, Payments payments) {
    this.bank = bank;
    this.policies = policies;
    this.payments = payments;
  }

  public CompletableFuture<Compensation> compensatePayee(
      CompensationRequest request, Attribution attribution) {
    Payment claim = request.signedPayment().payment();
    // Not stored: these refusals are permanent, and a forged copy must not block the real claim.
    requireEligible(
        request.signedPayment().verifySignature(bank.crypto(), bank.getKeys().getBankId()),
        claim,
        "has an invalid signature");
    requireEligible(!claim.isUnload(), claim, "is addressed to its own payer");
    return decideClaim(request, attribution)
        .thenApply(
            paid ->
                new Compensation(
                    claim.computeId(),
                    claim.payee().wallet(),
                    paid.amount(),
                    paid.timeMillis(),
                    paid.repeated()));
  }

  private CompletableFuture<Compensate.Result> decideClaim(
      CompensationRequest request, Attribution attribution) {
    return readGuarantee()
        .thenCompose(
            guarantee ->
                guarantee
                    .map(present -> decideWithGuarantee(request, present, attribution))
                    .orElseGet(() -> refuseWithoutGuarantee(request, attribution)));
  }

  /**
   * Stores the refusal on the policy's shard. It is final if the policy still names no guarantee
   * afterwards, because any attempt that later finds one also finds the refusal.
   */
  private CompletableFuture<Compensate.Result> refuseWithoutGuarantee(
      CompensationRequest request, Attribution attribution) {
    Reply.Refusal refusal =
        new Reply.Refusal(RefusalCode.POLICY_VIOLATION, "the policy names no guarantee wallet");
    CompletableFuture<Compensate.Result> stored = recordRefusal(Policies.SHARD, request, refusal);
    return Futures.recoverRefusal(
        stored,
        RefusalCode.POLICY_VIOLATION,
        () ->
            readGuarantee()
                .thenCompose(
                    guarantee ->
                        guarantee
                            .map(added -> decideWithGuarantee(request, added, attribution))
                            .orElse(stored)));
  }

  private CompletableFuture<Compensate.Result> decideWithGuarantee(
      CompensationRequest request, Guarantee guarantee, Attribution attribution) {
    Payment claim = request.signedPayment().payment();
    String reference = getReference(request);
    byte[] paymentId = claim.computeId().toBytes();
    LedgerClient ledger = bank.ledger();
    return FinalRefusals.decideWrite(
        () ->
            ledger
                .callShard(Policies.SHARD, new CheckClaim(paymentId, reference))
                .thenCompose(done -> checkAddress(claim))
                .thenCompose(unused -> checkEligibility(request.signedPayment()))
                .thenCompose(
                    unused ->
                        ledger.executeDebit(
                            new CompensateClaim(
                                createCommand(request, guarantee),
                                reference,
                                claim.payer(),
                                claim.serial()),
                            attribution)),
        refusal -> recordRefusal(guarantee.wallet().shard(), request, refusal));
  }

  private CompletableFuture<Compensate.Result> recordRefusal(
      int shard, CompensationRequest request, Reply.Refusal refusal) {
    PaymentId paymentId = request.signedPayment().payment().computeId();
    return FinalRefusals.listIfOpen(
        bank.ledger()
            .callShard(
                shard,
                new RecordRefusal.OfClaim(paymentId.toBytes(), getReference(request), refusal)),
        bank.ledger(),
        shard,
        () ->
            OpenWrite.ofCompensation(
                paymentId, getAmount(request), request.signedPayment().encode()),
        refusal.code());
  }

  private CompletableFuture<?> checkEligibility(SignedPayment signed) {
    Payment claim = signed.payment();
    WalletId payee = claim.payee().wallet();
    CompletableFuture<Boolean> isShownByClaims =
        bank.isRestored()
            ? bank.ledger()
                .callHomeShard(
                    claim.payer(),
                    new ExcludePayment(signed.encode(), bank.getKeys().getSigner().keyId()))
            : completedFuture(false);
    return isShownByClaims
        .thenCompose(
            isShown ->
                isShown
                    ? completedFuture(null)
                    : checkRejection(claim).thenCompose(unused -> submitPayment(signed)))
        // A credit to a wallet that does not exist could never be delivered.
        .thenCompose(unused -> bank.ledger().callHomeShard(payee, new ReadWallet(payee)));
  }

  private CompletableFuture<Optional<Guarantee>> readGuarantee() {
    return policies
        .readPolicy()
        .thenApply(latest -> Optional.ofNullable(latest.policy().guarantee()));
  }

  /**
   * A shard keeps only some evidence per allowance, so the rejection is derived again from the
   * allowance and from the decision recorded for the serial. Both are immutable.
   */
  private CompletableFuture<Void> checkRejection(Payment claim) {
    return bank.ledger()
        .callHomeShard(claim.payer(), new ListAllowances(claim.payer(), claim.serial(), 1))
        .thenAccept(listed -> checkAllowance(claim, listed.allowances()))
        .thenCompose(unused -> payments.readPayment(claim.payer(), claim.serial()))
        .thenAccept(
            recorded ->
                requireEligible(
                    recorded.outcome() != Outcome.SETTLED
                        || !recorded.paymentId().equals(claim.computeId()),
                    claim,
                    "has settled"));
  }

  /**
   * A refusal needs the latest keys, because the address may be under a new one. A restore may have
   * lost the address key, so a restored bank requires only that the payee exists.
   */
  private CompletableFuture<?> checkAddress(Payment claim) {
    BooleanSupplier isValid = () -> bank.getKeys().getPacketVerifier().verifyAddress(claim.payee());
    return bank.isRestored() || isValid.getAsBoolean()
        ? completedFuture(claim)
        : bank.getKeyWatcher()
            .refresh()
            .thenRun(
                () ->
                    requireEligible(
                        isValid.getAsBoolean(),
                        claim,
                        "has a payee address that the bank did not issue"));
  }

  /**
   * Lets the payer's shard keep the proof and block the payer, as an upload would. The serial is
   * decided, so the payment cannot settle.
   */
  private CompletableFuture<long[]> submitPayment(SignedPayment signed) {
    byte[] payment =
        ByteBuffer.allocate(Decision.PAYMENT_LENGTH)
            .put(signed.encode())
            .putShort((short) bank.getKeys().getSigner().keyId())
            .array();
    return bank.ledger()
        .getShardClient()
        .submitPayments(
            signed.payment().payer().shard(),
            payment,
            PaymentSource.REPLAY,
            ShardClient.DEFAULT_TIMEOUT_MILLIS);
  }

  private static void checkAllowance(Payment claim, List<AllowanceState> candidates) {
    requireEligible(!candidates.isEmpty(), claim, "has no retained allowance");
    Allowance allowance = AllowanceService.toAllowance(candidates.get(0).terms());
    requireEligible(
        FraudProof.isUnderAllowance(claim, allowance), claim, "has no retained allowance");
    requireEligible(
        claim.createdAtMillis() <= allowance.expiresAtMillis()
            && claim.amount() <= allowance.maxPaymentAmount(),
        claim,
        "exceeds its allowance's expiry or amount per payment, which a payee checks offline");
  }

  private static Compensate createCommand(CompensationRequest request, Guarantee guarantee) {
    Payment claim = request.signedPayment().payment();
    return new Compensate(
        guarantee.wallet(),
        claim.computeId().toBytes(),
        claim.allowanceId().toBytes(),
        claim.payee().wallet(),
        getAmount(request),
        guarantee.allowanceCap(),
        guarantee.payeeCap());
  }

  private static long getAmount(CompensationRequest request) {
    return Math.min(
        request.signedPayment().payment().amount(),
        Objects.requireNonNullElse(request.maxAmount(), Long.MAX_VALUE));
  }

  private static String getReference(CompensationRequest request) {
    return Objects.requireNonNullElse(request.externalReference(), "");
  }

  private static void requireEligible(boolean condition, Payment claim, String reason) {
    if (!condition) {
      throw new RefusalException(
          RefusalCode.PAYMENT_NOT_ELIGIBLE, "payment " + claim.computeId() + " " + reason);
    }
  }
}
