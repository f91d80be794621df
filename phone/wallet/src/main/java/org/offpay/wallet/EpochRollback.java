package org.offpay.wallet;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Predicate;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.wallet.ClaimRecord.State;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Withdraws what the wallet had learned from ledger entries that a restore may have lost, within
 * one store transaction. The following synchronizations establish it again.
 */
record EpochRollback(StoreTransaction rows) {
  /** A refund of a stored payment, with the bank's time. */
  record TimedRefund(PaymentId paymentId, RefundId refundId, long amount, long timeMillis) {
    String getKey() {
      return paymentId + " " + refundId;
    }
  }

  void recordRefund(TimedRefund refund) {
    Schema.REFUND_TIMES.put(rows, refund.getKey(), refund);
  }

  /**
   * Keeps a refund that the wallet has paid, through any of its keys, so that this phone can repeat
   * it.
   */
  void recordOwnRefund(RefundRequest refund, long timeMillis) {
    RefundId id = requireNonNull(refund.refundId());
    Schema.PAID_REFUNDS.put(rows, id, refund);
    Schema.LOST_REFUNDS.delete(rows, id);
    recordRefund(new TimedRefund(refund.paymentId(), id, refund.amount(), timeMillis));
  }

  /** Applies each epoch once. That leaves the payments to upload without a packet. */
  void applyNewEpochs() {
    for (RestoreEpoch epoch : listEpochs()) {
      long keyId = epoch.firstSigningKeyId();
      if (!Schema.APPLIED_EPOCHS.find(rows, keyId).isPresent()) {
        Schema.APPLIED_EPOCHS.put(rows, keyId, epoch.restoredToMillis());
        applyEpoch(epoch);
      }
    }
  }

  /** An epoch that is stored but not applied came with the first enrolment, before any payment. */
  void markStoredEpochsApplied() {
    for (RestoreEpoch epoch : listEpochs()) {
      Schema.APPLIED_EPOCHS.put(rows, (long) epoch.firstSigningKeyId(), epoch.restoredToMillis());
    }
  }

  /** Deletes the allowances from before a restore, except {@code listedIds}, which the bank has. */
  void deleteLostAllowances(Set<AllowanceId> listedIds) {
    Predicate<SignedAllowance> isLost = createLossFilter(listedIds);
    Schema.ALLOWANCES
        .scanAll(rows)
        .filter(record -> isLost.test(record.signedAllowance()))
        .forEach(record -> Schema.ALLOWANCES.delete(rows, record.getTerms().id()));
  }

  /** An allowance past its deadline may be missing from the bank's list because it is retired. */
  void deleteLostLoads(Set<AllowanceId> listedIds, long bankTimeMillis) {
    if (!listEpochs().isEmpty()) {
      new UnreportedAnswers(rows)
          .deleteLostLoads(
              createLossFilter(listedIds)
                  .and(signed -> signed.allowance().uploadDeadlineMillis() >= bankTimeMillis));
    }
  }

  private Predicate<SignedAllowance> createLossFilter(Set<AllowanceId> listedIds) {
    int firstKeyId =
        listEpochs().stream().mapToInt(RestoreEpoch::firstSigningKeyId).max().orElse(0);
    return signed ->
        signed.signingKeyId() < firstKeyId && !listedIds.contains(signed.allowance().id());
  }

  /** Stops the use of an own allowance that the bank does not know. */
  void stopSpending(AllowanceId id) {
    Schema.ALLOWANCES
        .find(rows, id)
        .ifPresent(record -> Schema.ALLOWANCES.put(rows, id, record.withoutSpending()));
  }

  boolean awaitsSettlement(RefundRequest refund) {
    return Schema.PAYMENTS
        .find(rows, refund.paymentId())
        .filter(record -> record.state() != PaymentState.SETTLED)
        .isPresent();
  }

  private void applyEpoch(RestoreEpoch epoch) {
    // The bank refuses a cursor that has passed a lost entry.
    Schema.STATEMENT_CURSOR.delete(rows);
    // The restored bank's lists can have earlier dates.
    Schema.DENY_LIST_CONFIRMATION.delete(rows);
    ClaimStore claims = new ClaimStore(rows);
    claims.listClaims().stream()
        .filter(claim -> claim.state() == State.FILED)
        .forEach(claim -> claims.setState(claim.paymentId(), State.UNFILED));
    Schema.REFUND_TIMES
        .scanAll(rows)
        .filter(refund -> refund.timeMillis() >= epoch.restoredToMillis())
        .forEach(this::withdrawRefund);
    new PaymentHistory(rows).scanPayments().forEach(record -> reopenPayment(record, epoch));
    Schema.ALLOWANCES.scanAll(rows).filter(record -> !record.spendable()).forEach(this::resetUsage);
  }

  /** Its figures may be the bank's, and include payments that no phone will repeat. */
  private void resetUsage(AllowanceRecord allowance) {
    AllowanceId id = allowance.getTerms().id();
    LongSummaryStatistics amounts =
        new PaymentHistory(rows)
            .scanPayments()
            .map(PaymentRecord::getPayment)
            .filter(payment -> payment.allowanceId().equals(id))
            .mapToLong(Payment::amount)
            .summaryStatistics();
    Schema.ALLOWANCES.put(
        rows,
        id,
        new AllowanceRecord(
            allowance.signedAllowance(), amounts.getSum(), (int) amounts.getCount(), false, false));
  }

  private void reopenPayment(PaymentRecord record, RestoreEpoch epoch) {
    Verdict verdict = record.verdict();
    PaymentId id = record.computeId();
    if (verdict != null && verdict.isReceipt() && epoch.mayHaveLost(verdict)) {
      new ClaimStore(rows).addReceipt(record, verdict);
    } else if (Schema.SETTLEMENT_TIMES.find(rows, id).orElse(0L) >= epoch.restoredToMillis()) {
      new ClaimStore(rows).setState(id, State.UNFILED);
    } else {
      if (verdict != null && ClaimStore.isFraud(verdict) && epoch.mayHaveLost(verdict)) {
        new ClaimStore(rows).addRejection(record);
      }
      // Its packet may be sealed to a key that the bank has lost.
      if (record.awaitsVerdict()) {
        storeWithoutPacket(record);
      }
      return;
    }
    Schema.SETTLEMENT_TIMES.delete(rows, id);
    storeWithoutPacket(record.withBankFacts(null, false, record.refundedAmount()));
  }

  private void withdrawRefund(TimedRefund refund) {
    PaymentId id = refund.paymentId();
    Schema.REFUND_TIMES.delete(rows, refund.getKey());
    if (Schema.STATEMENT_REFUNDS.find(rows, refund.getKey()).isPresent()) {
      Schema.STATEMENT_REFUNDS.delete(rows, refund.getKey());
      Schema.STATEMENT_REFUND_TOTALS.put(
          rows, id, Schema.STATEMENT_REFUND_TOTALS.get(rows, id) - refund.amount());
    }
    Schema.PAYMENTS
        .find(rows, id)
        .map(
            record ->
                record.withBankFacts(
                    record.verdict(),
                    record.onStatement(),
                    Math.max(0, record.refundedAmount() - refund.amount())))
        .ifPresent(new PaymentHistory(rows)::putPayment);
    Schema.PAID_REFUNDS
        .find(rows, refund.refundId())
        .ifPresent(request -> Schema.LOST_REFUNDS.put(rows, refund.refundId(), request));
  }

  private void storeWithoutPacket(PaymentRecord record) {
    new PaymentHistory(rows)
        .putPayment(record.withPacket(new byte[0], record.uploadDeadlineMillis()));
  }

  private List<RestoreEpoch> listEpochs() {
    return RestoreEpoch.listEpochs(Schema.BANK_KEYS.get(rows));
  }
}
