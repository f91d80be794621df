package org.offpay.gateway.banking;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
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
import org.offpay.api.fraud.FraudProof;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.PayRestoreClaim;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.transport.Futures;

/** Verifies, lists and pays the claims for payments that a restore from backup lost. */
public record Claims(BankContext bank) {
  /** Needs no credential: the request holds the bank's and the payer's signatures. */
  public CompletableFuture<Claim> fileClaim(ClaimRequest request) {
    Payment payment = request.signedPayment().payment();
    FileRestoreClaim command = verifyEvidence(request);
    return bank.ledger()
        .callHomeShard(payment.payer(), command)
        .thenApply(Claims::describeClaim)
        .exceptionally(
            error -> {
              Throwable cause = Futures.unwrapError(error);
              throw cause instanceof RefusalException
                  ? createRefusal(payment, "cannot be claimed: " + cause.getMessage())
                  : new CompletionException(cause);
            });
  }

  /** Lists claims of the shard of {@code fromWallet}. */
  public CompletableFuture<ClaimPage> listClaims(WalletId fromWallet, long fromSerial) {
    int nextShard = fromWallet.shard() + 1;
    return bank.ledger()
        .callHomeShard(
            fromWallet,
            new ListRestoreClaims(fromWallet, fromSerial, ListRestoreClaims.MAX_SERIAL_LIMIT))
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

  public CompletableFuture<Claim> payClaim(ClaimPayout payout) {
    return findClaim(payout.payer(), payout.serial(), payout.paymentId())
        .thenApply(
            found ->
                found.orElseThrow(
                    () ->
                        new ApiException(
                            ErrorCode.NOT_FOUND,
                            "payment " + payout.paymentId() + " has no claim")))
        .thenApply(Claims::describeClaim)
        // The restore may have lost the payee's registration too.
        .thenCompose(
            claim -> bank.ledger().callHomeShard(claim.payee(), new ReadWallet(claim.payee())))
        .thenCompose(existingPayee -> debitPayer(payout))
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

  /** The first attempt collects the payer's credits in transit, which reduce the shortfall. */
  private CompletableFuture<RestoreClaim> debitPayer(ClaimPayout payout) {
    Function<Boolean, CompletableFuture<RestoreClaim>> attempt =
        coversShortfall ->
            bank.ledger()
                .executeDebit(
                    new PayRestoreClaim(
                        payout.payer(),
                        payout.serial(),
                        payout.paymentId().toBytes(),
                        coversShortfall));
    return payout.coverShortfall()
        ? Futures.recoverRefusal(
            attempt.apply(false), RefusalCode.INSUFFICIENT_FUNDS, () -> attempt.apply(true))
        : attempt.apply(false);
  }

  private FileRestoreClaim verifyEvidence(ClaimRequest request) {
    SignedPayment signed = request.signedPayment();
    Payment payment = signed.payment();
    BankKeys ownKeys = bank.getKeys().getPublicKeys();
    requireEligible(
        !RestoreEpoch.listEpochs(ownKeys).isEmpty(),
        payment,
        "is not lost: the ledger was never restored");
    BankKeys keys =
        ownKeys
            .tryAddCertificates(bank.crypto(), Stream.ofNullable(request.keyCertificate()).toList())
            .orElse(ownKeys);
    requireEligible(
        signed.verifySignature(bank.crypto(), keys.getBankId()),
        payment,
        "has an invalid signature");
    requireEligible(
        !payment.payer().equals(payment.payee().wallet()), payment, "is to its own payer");
    Verdict receipt = request.receipt();
    if (receipt != null) {
      requireEligible(
          receipt.isReceipt()
              && receipt.subject().equals(payment.computeId())
              && keys.verifySignature(bank.crypto(), receipt),
          payment,
          "has no valid receipt");
      requireEligible(
          RestoreEpoch.isInDoubt(ownKeys, receipt), payment, "has a receipt that no restore lost");
      return new FileRestoreClaim(signed.encode(), true, 0);
    }
    AllowanceCertificate signedAllowance = requireNonNull(request.allowance());
    Allowance allowance = signedAllowance.allowance();
    requireEligible(
        keys.verifySignature(bank.crypto(), signedAllowance)
            && FraudProof.isUnderAllowance(payment, allowance)
            && payment.createdAtMillis() <= allowance.expiresAtMillis()
            && payment.amount() <= allowance.maxPaymentAmount(),
        payment,
        "is not within an allowance that the bank signed");
    return new FileRestoreClaim(signed.encode(), false, allowance.ceiling());
  }

  private static Claim describeClaim(RestoreClaim state) {
    Payment payment = state.decodePayment();
    return new Claim(
        payment.computeId(),
        payment.payer(),
        payment.serial(),
        payment.payee().wallet(),
        payment.amount(),
        state.hasReceipt(),
        state.filedAtMillis(),
        state.paidAtMillis() == 0 ? null : state.paidAtMillis(),
        state.coveredAmount());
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
