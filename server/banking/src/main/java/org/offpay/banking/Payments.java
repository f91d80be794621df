package org.offpay.banking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.api.fraud.PaymentRole;
import org.offpay.api.fraud.RejectedPaymentPage;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.wallet.Consistency;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.feed.FeedEvent.PaymentDecided;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;

/** Looks up recorded payments. */
public final class Payments {
  /** A payer's evidence is contiguous and short, so a longer page would read other wallets'. */
  private static final int ALLOWANCES_PER_PAYER_PAGE = 10;

  private final BankContext bank;

  /** {@code fromWallet} and {@code fromSerial} are a position in the evidence of all payers. */
  public record RejectionQuery(
      WalletId wallet,
      PaymentRole role,
      WalletId fromWallet,
      long fromSerial,
      Consistency consistency) {
    WalletId getFirstPayer() {
      return role == PaymentRole.PAYER ? wallet : fromWallet;
    }

    int getAllowanceLimit() {
      return role == PaymentRole.PAYER
          ? ALLOWANCES_PER_PAYER_PAGE
          : ListEvidence.MAX_ALLOWANCE_LIMIT;
    }

    boolean selects(PaymentDetails payment) {
      return wallet.equals(role == PaymentRole.PAYER ? payment.payer() : payment.payee());
    }
  }

  Payments(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<PaymentDetails> readPayment(WalletId payer, long serial) {
    return bank.ledger()
        .callHomeShard(payer, new ListPayments(payer, serial, 1))
        .thenComposeAsync(
            result ->
                result.records().isEmpty()
                    ? explainMissingPayment(payer, serial)
                        .thenApply(
                            reason -> {
                              throw new RefusalException(
                                  RefusalCode.NOT_FOUND,
                                  "serial %d of wallet %s has no recorded payment: %s"
                                      .formatted(serial, payer, reason));
                            })
                    : CompletableFuture.completedFuture(
                        describePayment((PaymentDecided) result.records().get(0).decode())),
            bank.workers());
  }

  private CompletableFuture<String> explainMissingPayment(WalletId payer, long serial) {
    String unknownReason = "it is not uploaded yet, expired or past retention";
    if (!bank.isRestored()) {
      return CompletableFuture.completedFuture(unknownReason);
    }
    return bank.ledger()
        .callHomeShard(payer, new ListRestoreClaims(payer, serial, 1))
        .thenApply(
            page ->
                page.claims().stream()
                    .map(claim -> SignedPayment.decode(claim.signedPayment()).payment())
                    .filter(payment -> payment.payer().equals(payer) && payment.serial() == serial)
                    .map(
                        payment ->
                            "a restore lost it, and 'offpay bank claims list' shows whether its claim %s is paid"
                                .formatted(payment.computeId()))
                    .findFirst()
                    .orElse(unknownReason));
  }

  /** Filters one page of one shard's evidence, which has no index by payee. */
  public CompletableFuture<RejectedPaymentPage> listRejected(RejectionQuery query) {
    WalletId payer = query.getFirstPayer();
    ListEvidence request = new ListEvidence(payer, query.fromSerial(), query.getAllowanceLimit());
    return bank.readShardCount(query.wallet(), query.consistency())
        .thenCompose(
            shardCount -> {
              if (payer.shard() >= shardCount) {
                throw new RefusalException(
                    RefusalCode.UNKNOWN_WALLET, "wallet " + payer + " does not exist");
              }
              return bank.readShard(payer.shard(), request, query.consistency())
                  .thenApplyAsync(
                      result -> createPage(query, result.orElse(null), shardCount), bank.workers());
            });
  }

  private static RejectedPaymentPage createPage(
      RejectionQuery query, ListEvidence.@Nullable Result result, int shardCount) {
    List<Evidence> evidence = result == null ? List.of() : result.evidence();
    List<PaymentDetails> payments =
        evidence.stream().map(Payments::describeRejection).filter(query::selects).toList();
    // Each allowance has at least one proof, so a shorter list ends the shard.
    if (evidence.size() >= query.getAllowanceLimit()) {
      AllowanceTerms last = evidence.get(evidence.size() - 1).allowance();
      if (query.role() == PaymentRole.PAYEE || last.wallet().equals(query.wallet())) {
        return new RejectedPaymentPage(
            payments, last.wallet(), last.firstSerial() + last.serialCount(), null);
      }
    }
    int shard = query.getFirstPayer().shard();
    boolean hasNextShard = query.role() == PaymentRole.PAYEE && shard + 1 < shardCount;
    return new RejectedPaymentPage(
        payments,
        hasNextShard ? WalletId.of(shard + 1, 0) : null,
        0,
        result == null ? shard : null);
  }

  private static PaymentDetails describeRejection(Evidence proof) {
    return describePayment(
        SignedPayment.decode(proof.rejectedPayment()), proof.outcome(), proof.timeMillis(), null);
  }

  private PaymentDetails describePayment(PaymentDecided event) {
    SignedPayment signed = SignedPayment.decode(event.signedPayment());
    Decision decision = event.decision();
    Verdict verdict =
        bank.getSigner(decision.signingKeyId())
            .signVerdict(
                signed.payment().computeId(), decision.outcome(), decision.decidedAtMillis());
    return describePayment(signed, decision.outcome(), decision.decidedAtMillis(), verdict);
  }

  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  private static PaymentDetails describePayment(
      SignedPayment signed, Outcome outcome, long decidedAtMillis, @Nullable Verdict verdict) {
    Payment payment = signed.payment();
    return new PaymentDetails(
        payment.computeId(),
        outcome,
        payment.payer(),
        payment.serial(),
        payment.allowanceId(),
        payment.payee().wallet(),
        Validation.clampInteger(payment.amount()),
        Validation.clampInteger(payment.createdAtMillis()),
        decidedAtMillis,
        signed,
        verdict == null ? null : verdict.encode());
  }
}
