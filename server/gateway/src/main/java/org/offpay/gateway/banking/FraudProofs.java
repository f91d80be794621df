package org.offpay.gateway.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/** Completes the shards' evidence into proofs that anyone can verify. */
public final class FraudProofs {
  private static final int ALLOWANCES_PER_PAGE = 10;

  /** A page ends before its proofs could hold more payments, but has at least one allowance. */
  private static final int MAX_PAYMENTS_PER_PAGE = 16_384;

  /** A page ends within its only allowance before that could hold more payments. */
  private static final int MAX_PAYMENTS_PER_ALLOWANCE_PAGE = 32_768;

  private final BankContext bank;

  /** The evidence of one page, and where the next page starts. */
  record EvidencePage(List<Evidence> evidence, WalletId nextWallet, long nextSerial) {}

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
        .thenCompose(
            evidence -> {
              if (evidence.isEmpty()) {
                return completedFuture(new FraudProofPage(List.of(), null, 0));
              }
              WalletId firstWallet = evidence.get(0).allowance().wallet();
              EvidencePage page =
                  hasOtherPayments
                      ? selectPage(evidence, firstWallet.equals(fromWallet) ? fromSerial : 0)
                      : createWholePage(evidence);
              return Futures.collectResults(
                      page.evidence().stream()
                          .map(item -> completeProof(item, hasOtherPayments))
                          .toList())
                  .thenApply(
                      proofs -> new FraudProofPage(proofs, page.nextWallet(), page.nextSerial()));
            });
  }

  /** Divides by serial an allowance whose overspends repeat too many payments for one page. */
  static EvidencePage selectPage(List<Evidence> evidence, long fromSerial) {
    EvidencePage whole = createWholePage(limitPayments(evidence));
    if (whole.evidence().stream().mapToInt(FraudProofs::countOtherPayments).sum()
        <= MAX_PAYMENTS_PER_ALLOWANCE_PAGE) {
      return whole;
    }
    SortedMap<Long, List<Evidence>> bySerial =
        whole.evidence().stream()
            .collect(
                groupingBy(
                    item ->
                        ByteBuffer.wrap(item.rejectedPayment())
                            .getLong(PaymentLayout.SERIAL_OFFSET),
                    TreeMap::new,
                    toList()));
    List<Evidence> selected = new ArrayList<>();
    int paymentCount = 0;
    for (Map.Entry<Long, List<Evidence>> serial : bySerial.tailMap(fromSerial).entrySet()) {
      paymentCount += serial.getValue().stream().mapToInt(FraudProofs::countOtherPayments).sum();
      if (paymentCount > MAX_PAYMENTS_PER_ALLOWANCE_PAGE && !selected.isEmpty()) {
        return new EvidencePage(selected, whole.nextWallet(), serial.getKey());
      }
      selected.addAll(serial.getValue());
    }
    return new EvidencePage(selected, whole.nextWallet(), whole.nextSerial());
  }

  private static EvidencePage createWholePage(List<Evidence> evidence) {
    AllowanceTerms last = evidence.get(evidence.size() - 1).allowance();
    return new EvidencePage(evidence, last.wallet(), last.getLastSerial() + 1);
  }

  /** Returns an upper bound. */
  private static int countOtherPayments(Evidence evidence) {
    return evidence.recordedPayment() == null ? evidence.allowance().serialCount() : 1;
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
      paymentCount += countOtherPayments(evidence.get(index));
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
}
