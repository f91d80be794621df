package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.offpay.api.fraud.FraudProof;
import org.offpay.api.fraud.FraudProofPage;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Completes the shards' evidence into proofs that anyone can verify. */
public final class FraudProofs {
  private static final int ALLOWANCES_PER_PAGE = 10;

  /** A page ends before its proofs could hold more payments, but has at least one allowance. */
  private static final int MAX_PAYMENTS_PER_PAGE = 16_384;

  /** Each repeats the allowance's settled payments, so later ones refer to those of the first. */
  private static final int MAX_COMPLETE_OVERSPENDS = 8;

  private final BankContext bank;

  FraudProofs(BankContext bank) {
    this.bank = bank;
  }

  /** Lists proofs of one shard: the first at or after that of {@code fromWallet} that has any. */
  public CompletableFuture<FraudProofPage> listProofs(
      WalletId fromWallet, long fromSerial, boolean hasOtherPayments) {
    int allowanceLimit = hasOtherPayments ? ALLOWANCES_PER_PAGE : ListEvidence.MAX_ALLOWANCE_LIMIT;
    return bank.readShardCount()
        .thenCompose(
            shardCount ->
                findEvidence(new ListEvidence(fromWallet, fromSerial, allowanceLimit), shardCount))
        .thenApply(evidence -> hasOtherPayments ? limitPayments(evidence) : evidence)
        .thenCompose(
            evidence -> {
              Predicate<Evidence> needsOthers =
                  hasOtherPayments ? createOtherPaymentsFilter() : item -> false;
              List<CompletableFuture<FraudProof>> proofs = new ArrayList<>();
              evidence.forEach(item -> proofs.add(completeProof(item, needsOthers.test(item))));
              return Futures.collectResults(proofs);
            })
        .thenApply(FraudProofs::createPage);
  }

  /** The returned filter passes every conflict, and the first overspends of each allowance. */
  static Predicate<Evidence> createOtherPaymentsFilter() {
    Map<ByteBuffer, Integer> overspendCounts = new HashMap<>();
    return item ->
        item.recordedPayment() != null
            || overspendCounts.merge(
                    ByteBuffer.wrap(item.allowance().allowanceId()), 1, Integer::sum)
                <= MAX_COMPLETE_OVERSPENDS;
  }

  static List<Evidence> limitPayments(List<Evidence> evidence) {
    int paymentCount = 0;
    int allowanceStart = 0;
    for (int index = 0; index < evidence.size(); index++) {
      AllowanceTerms terms = evidence.get(index).allowance();
      if (!Arrays.equals(
          terms.allowanceId(), evidence.get(allowanceStart).allowance().allowanceId())) {
        allowanceStart = index;
      }
      paymentCount += evidence.get(index).recordedPayment() == null ? terms.serialCount() : 1;
      if (paymentCount > MAX_PAYMENTS_PER_PAGE && allowanceStart > 0) {
        return evidence.subList(0, allowanceStart);
      }
    }
    return evidence;
  }

  private CompletableFuture<List<Evidence>> findEvidence(ListEvidence query, int shardCount) {
    int shard = query.fromWallet().shard();
    if (shard >= shardCount) {
      return completedFuture(List.of());
    }
    return bank.ledger()
        .callShard(shard, query)
        .thenCompose(
            page ->
                page.evidence().isEmpty()
                    ? findEvidence(
                        new ListEvidence(WalletId.of(shard + 1, 0), 0, query.allowanceLimit()),
                        shardCount)
                    : completedFuture(page.evidence()));
  }

  private CompletableFuture<FraudProof> completeProof(Evidence evidence, boolean hasOtherPayments) {
    CompletableFuture<List<byte[]>> otherPayments =
        hasOtherPayments ? readOtherPayments(evidence) : completedFuture(List.of());
    return otherPayments.thenApplyAsync(
        others ->
            new FraudProof(
                evidence.outcome(),
                evidence.timeMillis(),
                bank.getKeys()
                    .getSigner()
                    .signAllowance(AllowanceService.toAllowance(evidence.allowance())),
                SignedPayment.decode(evidence.rejectedPayment()),
                others.stream().map(SignedPayment::decode).toList()),
        bank.workers());
  }

  private CompletableFuture<List<byte[]>> readOtherPayments(Evidence evidence) {
    byte[] conflictingPayment = evidence.recordedPayment();
    if (conflictingPayment != null) {
      return completedFuture(List.of(conflictingPayment));
    }
    AllowanceTerms terms = evidence.allowance();
    return bank.ledger()
        .callHomeShard(
            terms.wallet(),
            new ListPayments(terms.wallet(), terms.firstSerial(), terms.serialCount()))
        .thenApply(
            result ->
                result.records().stream()
                    .map(FeedRecord::bytes)
                    .filter(
                        record ->
                            Decision.unpack(FeedCodec.getPackedDecision(record)).outcome()
                                == Outcome.SETTLED)
                    .map(FeedCodec::getSignedPayment)
                    .toList())
        .thenCompose(
            settled ->
                settled.isEmpty() && bank.isRestored()
                    ? readOtherClaims(evidence, terms.firstSerial(), new ArrayList<>())
                    : completedFuture(settled));
  }

  /** Adds the other payments that are claimed under a lost allowance to {@code payments}. */
  private CompletableFuture<List<byte[]>> readOtherClaims(
      Evidence evidence, long fromSerial, List<byte[]> payments) {
    Allowance allowance = AllowanceService.toAllowance(evidence.allowance());
    return bank.ledger()
        .callHomeShard(
            allowance.wallet(),
            new ListRestoreClaims(
                allowance.wallet(), fromSerial, ListRestoreClaims.MAX_SERIAL_LIMIT))
        .thenCompose(
            page -> {
              List<RestoreClaim> claims =
                  page.claims().stream()
                      .filter(
                          claim -> FraudProof.isUnderAllowance(claim.decodePayment(), allowance))
                      .toList();
              claims.stream()
                  .map(RestoreClaim::signedPayment)
                  .filter(signed -> !Arrays.equals(signed, evidence.rejectedPayment()))
                  .forEach(payments::add);
              return claims.isEmpty()
                  ? completedFuture(payments)
                  : readOtherClaims(
                      evidence,
                      claims.get(claims.size() - 1).decodePayment().serial() + 1,
                      payments);
            });
  }

  private static FraudProofPage createPage(List<FraudProof> proofs) {
    if (proofs.isEmpty()) {
      return new FraudProofPage(proofs, null, 0);
    }
    Allowance last = proofs.get(proofs.size() - 1).allowance().allowance();
    return new FraudProofPage(proofs, last.wallet(), last.firstSerial() + last.serialCount());
  }
}
