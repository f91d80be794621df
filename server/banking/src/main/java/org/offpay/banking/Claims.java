package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimPage;
import org.offpay.api.claim.ClaimPayout;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.claim.ClaimStanding;
import org.offpay.api.policy.Guarantee;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.CloseCompensation;
import org.offpay.ledger.api.command.Debit;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.PayClaim;
import org.offpay.ledger.api.command.PayCompensatedClaim;
import org.offpay.ledger.api.query.CheckPayerKey;
import org.offpay.ledger.api.query.ListClaims;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.BankSigned;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.transport.Futures;

/** Verifies, lists and pays the claims for payments that a restore from backup lost. */
public record Claims(BankContext bank, Policies policies) {
  /** Needs no credential: the request holds the bank's and the payer's signatures. */
  public CompletableFuture<Claim> fileClaim(ClaimRequest request) {
    Payment payment = request.signedPayment().payment();
    BankKeys keys = bank.getKeys().getPublicKeys();
    Verdict verdict = request.receipt() != null ? request.receipt() : request.rejection();
    BankSigned evidence = verdict != null ? verdict : request.allowance();
    boolean isHeld =
        evidence != null && keys.isRevoked(KeyPurpose.SIGNING, evidence.signingKeyId());
    FileClaim command = verifyEvidence(request, isHeld ? keys.withoutRevocations() : keys);
    // The claim is on the operator's list, so the phone has nothing more to do.
    ClaimState open =
        new ClaimState(
            new RestoreClaim(command.signedPayment(), request.receipt() != null, 0, 0, 0),
            request.rejection() == null
                ? ClaimState.Standing.PAYABLE
                : ClaimState.Standing.REJECTED,
            0);
    return Futures.recoverRefusal(
            isHeld ? callPayerShard(payment, new HoldClaim(command)) : executeFiling(command),
            RefusalCode.WRITE_OPEN,
            () -> completedFuture(open))
        .thenApply(Claims::describeClaim)
        .exceptionally(
            error -> {
              Throwable cause = Futures.unwrapError(error);
              throw cause instanceof RefusalException
                  ? createRefusal(payment, "cannot be claimed: " + cause.getMessage())
                  : new CompletionException(cause);
            });
  }

  CompletableFuture<ClaimState> executeFiling(FileClaim command) {
    Payment payment = command.decodePayment();
    CompletableFuture<Boolean> isPayeeKnown =
        command.formerOutcome() != null
            ? completedFuture(true)
            : Futures.recoverRefusal(
                readPayee(payment).thenApply(state -> true),
                RefusalCode.UNKNOWN_WALLET,
                () -> completedFuture(false));
    return isPayeeKnown.thenCompose(
        isKnown ->
            callPayerShard(
                payment,
                new FileClaim(
                    command.signedPayment(),
                    command.formerOutcome(),
                    command.allowance(),
                    isKnown,
                    bank.getKeys().getSigner().keyId())));
  }

  /**
   * Files a claim whose evidence a revoked key has signed. A key never leaves its wallet's history.
   */
  CompletableFuture<ClaimState> approveFiling(FileClaim command) {
    Payment payment = command.decodePayment();
    return callPayerShard(payment, new CheckPayerKey(command))
        .thenCompose(
            hasPayerKey -> {
              if (!hasPayerKey) {
                throw new RefusalException(
                    RefusalCode.PAYMENT_NOT_ELIGIBLE,
                    "its key %s has never been that of wallet %s; repeat the lost registration, enrolment or key replacement. If a lockout has voided the enrolment, and the bank trusts this key, name it in a key replacement with expected_key_version 0, whose refusal records it"
                        .formatted(payment.payerKey(), payment.payer()));
              }
              return executeFiling(command);
            });
  }

  /** Shard 0 keeps a claim open if the restore has lost the payer's shard. */
  private <R> CompletableFuture<R> callPayerShard(Payment payment, ShardRequest<R> request) {
    int shard = payment.payer().shard();
    return bank.ledger()
        .checkShardExists(shard)
        .thenCompose(exists -> bank.ledger().callShard(exists ? shard : 0, request));
  }

  /** Lists claims of the shard of {@code fromWallet}. */
  public CompletableFuture<ClaimPage> listClaims(WalletId fromWallet, long fromSerial) {
    int nextShard = fromWallet.shard() + 1;
    return bank.ledger()
        .callHomeShard(
            fromWallet,
            new ListClaims(
                new ListRestoreClaims(fromWallet, fromSerial, ListRestoreClaims.MAX_SERIAL_LIMIT)))
        .thenCombine(
            bank.readShardCount(),
            (page, shardCount) -> {
              List<Claim> claims = page.claims().stream().map(Claims::describeClaim).toList();
              if (claims.isEmpty()) {
                return new ClaimPage(
                    claims, nextShard < shardCount ? WalletId.of(nextShard, 0) : null, 0);
              }
              Claim last = claims.get(claims.size() - 1);
              return new ClaimPage(claims, last.payer(), last.serial() + 1);
            });
  }

  public CompletableFuture<Claim> payClaim(ClaimPayout payout, Attribution attribution) {
    return findClaim(payout.payer(), payout.serial(), payout.paymentId())
        .thenApply(
            found ->
                found.orElseThrow(
                    () ->
                        new ApiException(
                            ErrorCode.NOT_FOUND,
                            "payment " + payout.paymentId() + " has no claim")))
        // The restore may have lost the payee's registration too.
        .thenCompose(claim -> readPayee(claim.decodePayment()).thenApply(existingPayee -> claim))
        .thenCompose(
            claim ->
                claim.hasReceipt()
                    ? Futures.recoverRefusal(
                        debitPayer(payout, attribution, command -> command),
                        RefusalCode.PAYMENT_NOT_ELIGIBLE,
                        () -> payCompensatedClaim(payout, attribution))
                    : debitPayer(payout, attribution, command -> command))
        .thenApply(Claims::describeClaim);
  }

  CompletableFuture<Optional<RestoreClaim>> findClaim(
      WalletId payer, long serial, PaymentId paymentId) {
    return bank.ledger()
        .callHomeShard(payer, new ListRestoreClaims(payer, serial, 1))
        .thenApply(
            page ->
                page.claims().stream()
                    .filter(claim -> claim.decodePayment().computeId().equals(paymentId))
                    .findAny());
  }

  private CompletableFuture<WalletState> readPayee(Payment payment) {
    WalletId payee = payment.payee().wallet();
    return bank.ledger().callHomeShard(payee, new ReadWallet(payee));
  }

  /** The compensation is closed first, so that its amount can no longer change. */
  private CompletableFuture<ClaimState> payCompensatedClaim(
      ClaimPayout payout, Attribution attribution) {
    return policies
        .readPolicy()
        .thenCompose(
            latest -> {
              Guarantee guarantee = latest.policy().guarantee();
              if (guarantee == null) {
                throw new RefusalException(
                    RefusalCode.POLICY_VIOLATION, "the policy names no guarantee wallet");
              }
              return bank.ledger()
                  .callHomeShard(
                      guarantee.wallet(), new CloseCompensation(payout.paymentId().toBytes()))
                  .thenCompose(
                      amount ->
                          debitPayer(
                              payout,
                              attribution,
                              command ->
                                  new PayCompensatedClaim(command, guarantee.wallet(), amount)));
            });
  }

  /** The first attempt collects the payer's credits in transit, which reduce the shortfall. */
  private CompletableFuture<ClaimState> debitPayer(
      ClaimPayout payout,
      Attribution attribution,
      Function<PayClaim, Debit<ClaimState>> createDebit) {
    Function<Boolean, CompletableFuture<ClaimState>> attempt =
        coversShortfall ->
            bank.ledger()
                .executeDebit(
                    createDebit.apply(
                        new PayClaim(
                            payout.payer(),
                            payout.serial(),
                            payout.paymentId().toBytes(),
                            coversShortfall,
                            Boolean.TRUE.equals(payout.overrideHold()))),
                    attribution);
    return payout.coverShortfall()
        ? Futures.recoverRefusal(
            attempt.apply(false), RefusalCode.INSUFFICIENT_FUNDS, () -> attempt.apply(true))
        : attempt.apply(false);
  }

  private FileClaim verifyEvidence(ClaimRequest request, BankKeys ownKeys) {
    SignedPayment signed = request.signedPayment();
    Payment payment = signed.payment();
    requireEligible(bank.isRestored(), payment, "is not lost: the ledger was never restored");
    BankKeys keys =
        ownKeys
            .tryAddCertificates(bank.crypto(), Stream.ofNullable(request.keyCertificate()).toList())
            .orElse(ownKeys);
    requireEligible(
        signed.verifySignature(bank.crypto(), keys.getBankId()),
        payment,
        "has an invalid signature");
    requireEligible(
        !payment.isUnload() || request.receipt() != null, payment, "is to its own payer");
    Verdict verdict = request.receipt() != null ? request.receipt() : request.rejection();
    if (verdict != null) {
      Set<Outcome> outcomes =
          request.receipt() != null
              ? Set.of(Outcome.SETTLED)
              : Set.of(Outcome.SERIAL_CONFLICT, Outcome.OVERSPEND);
      String name = request.receipt() != null ? "receipt" : "rejection";
      requireEligible(
          outcomes.contains(verdict.outcome())
              && verdict.subject().equals(payment.computeId())
              && keys.verifySignature(bank.crypto(), verdict),
          payment,
          "has no valid " + name);
      requireEligible(
          RestoreEpoch.isInDoubt(ownKeys, verdict),
          payment,
          "has a " + name + " that no restore lost");
    }
    AllowanceTerms terms =
        Optional.ofNullable(request.allowance())
            .filter(certificate -> coversPayment(keys, certificate, payment))
            .map(Claims::toTerms)
            .orElse(null);
    requireEligible(
        verdict != null || terms != null,
        payment,
        "is not within an allowance that the bank signed");
    return new FileClaim(
        signed.encode(), verdict == null ? null : verdict.outcome(), terms, false, 0);
  }

  private boolean coversPayment(BankKeys keys, AllowanceCertificate certificate, Payment payment) {
    Allowance allowance = certificate.allowance();
    return keys.verifySignature(bank.crypto(), certificate)
        && allowance.coversPayment(payment)
        && payment.createdAtMillis() <= allowance.expiresAtMillis();
  }

  private static AllowanceTerms toTerms(AllowanceCertificate certificate) {
    Allowance allowance = certificate.allowance();
    return new AllowanceTerms(
        allowance.wallet(),
        allowance.id().toBytes(),
        allowance.payerKey().toBytes(),
        allowance.ceiling(),
        allowance.maxPaymentAmount(),
        allowance.firstSerial(),
        allowance.serialCount(),
        allowance.expiresAtMillis(),
        allowance.uploadDeadlineMillis(),
        allowance.uploadDeadlineMillis(),
        certificate.signingKeyId());
  }

  private static Claim describeClaim(ClaimState state) {
    RestoreClaim claim = state.claim();
    SignedPayment signed = SignedPayment.decode(claim.signedPayment());
    Payment payment = signed.payment();
    return new Claim(
        payment.computeId(),
        payment.payer(),
        payment.serial(),
        payment.payee().wallet(),
        payment.amount(),
        claim.hasReceipt(),
        claim.filedAtMillis(),
        claim.paidAtMillis() == 0 ? null : claim.paidAtMillis(),
        claim.coveredAmount(),
        state.standing().isRejected()
            ? ClaimStanding.REJECTED
            : ClaimStanding.valueOf(state.standing().name()),
        state.heldUntilMillis() == 0 ? null : state.heldUntilMillis(),
        signed);
  }

  private static void requireEligible(boolean condition, Payment payment, String reason) {
    if (!condition) {
      throw createRefusal(payment, reason);
    }
  }

  private static ApiException createRefusal(Payment payment, String reason) {
    return new ApiException(
        ErrorCode.PAYMENT_NOT_ELIGIBLE, "payment " + payment.computeId() + " " + reason);
  }
}
