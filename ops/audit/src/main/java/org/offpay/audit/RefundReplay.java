package org.offpay.audit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.RefundDetails;
import org.offpay.api.wallet.RefundId;
import org.offpay.protocol.WalletId;

/**
 * Checks refunds and compensations against the payments in the feed. They are rare, and kept in
 * memory.
 */
final class RefundReplay {
  private final Cursor oldestCursor;
  private final Violations violations;
  private final Set<Map.Entry<WalletId, RefundId>> refundIds = new HashSet<>();
  private final Map<String, List<LedgerEvent>> compensationsByPaymentId = new HashMap<>();
  private final Map<PaymentKey, List<LedgerEvent>> refundsByPayer = new HashMap<>();
  private final Map<PaymentKey, LedgerEvent> compensationsByPayee = new HashMap<>();

  /** Among one wallet's payments, the id's hash is unique. */
  private record PaymentKey(WalletId wallet, long idHash) {
    static PaymentKey ofRecipient(LedgerEvent event) {
      return new PaymentKey(
          requireNonNull(event.recipient()), PaymentLog.hashId(event.reference()));
    }
  }

  RefundReplay(Cursor oldestCursor, Violations violations) {
    this.oldestCursor = oldestCursor;
    this.violations = violations;
  }

  void applyRefund(LedgerEvent refund) {
    RefundDetails details = refund.refund();
    // A payee can choose the id that a chargeback derives from its external reference.
    if (details != null && refund.findChargebackReference() == null) {
      violations.checkEvent(
          refundIds.add(Map.entry(refund.wallet(), details.refundId())),
          refund,
          "reuses a refund id");
    }
    refundsByPayer
        .computeIfAbsent(PaymentKey.ofRecipient(refund), key -> new ArrayList<>())
        .add(refund);
  }

  void applyCompensation(LedgerEvent compensation) {
    compensationsByPaymentId
        .computeIfAbsent(compensation.reference(), id -> new ArrayList<>())
        .add(compensation);
  }

  /** Call it once, after the last event. */
  void checkAgainstPayments(PaymentLog payments) throws IOException {
    compensationsByPaymentId.values().forEach(this::checkCompensations);
    payments.readEntries(this::checkPayment);
    // A compensation from the payer's own balance pays a restore claim, and can be refunded.
    compensationsByPayee.forEach(
        (key, claim) ->
            checkRefunds(
                removeRefunds(claim.wallet(), key.idHash()), key.wallet(), sumPayouts(claim)));
    refundsByPayer.forEach(
        (key, refunds) -> {
          boolean mayBePastRetention = oldestCursor.getPosition(key.wallet().shard()) > 0;
          refunds.forEach(
              refund -> violations.checkEvent(mayBePastRetention, refund, "has no payment"));
        });
  }

  /**
   * A payment is paid once. Only a claim can follow a compensation: it repays exactly that to the
   * guarantee wallet, and any rest to the same payee.
   */
  private void checkCompensations(List<LedgerEvent> events) {
    for (LedgerEvent compensation : events) {
      for (LedgerEvent repayment : events) {
        List<LedgerEvent> rest = new ArrayList<>(events);
        rest.remove(compensation);
        if (rest.remove(repayment) && isRepaid(compensation, repayment, rest)) {
          compensationsByPayee.put(PaymentKey.ofRecipient(compensation), repayment);
          return;
        }
      }
    }
    LedgerEvent last = events.get(events.size() - 1);
    violations.checkEvent(
        events.size() == 1 || mayFollowDeletedCompensation(events), last, "is paid twice");
    compensationsByPayee.put(PaymentKey.ofRecipient(last), last);
  }

  private static boolean isRepaid(
      LedgerEvent compensation, LedgerEvent repayment, List<LedgerEvent> rest) {
    return compensation.wallet().equals(repayment.recipient())
        && compensation.amount() == repayment.amount()
        && rest.size() <= 1
        && rest.stream()
            .allMatch(
                event ->
                    event.wallet().equals(repayment.wallet())
                        && Objects.equals(event.recipient(), compensation.recipient()));
  }

  /**
   * Returns whether {@code events} are a claim's payouts whose compensation may be past retention.
   */
  private boolean mayFollowDeletedCompensation(List<LedgerEvent> events) {
    LedgerEvent repayment = events.get(0);
    return oldestCursor.getPosition(requireNonNull(repayment.recipient()).shard()) > 0
        && events.size() <= 2
        && events.stream()
            .skip(1)
            .allMatch(
                rest ->
                    rest.wallet().equals(repayment.wallet())
                        && rest.position() == repayment.position() + 1
                        && !Objects.equals(rest.recipient(), repayment.recipient()));
  }

  /** Returns all that the wallet of {@code payout} has paid for its payment. */
  private long sumPayouts(LedgerEvent payout) {
    return requireNonNull(compensationsByPaymentId.get(payout.reference())).stream()
        .filter(event -> event.wallet().equals(payout.wallet()))
        .mapToLong(LedgerEvent::amount)
        .sum();
  }

  private void checkPayment(PaymentLog.SettledPayment payment) {
    List<LedgerEvent> refunds = removeRefunds(payment.payer(), payment.idHash());
    checkRefunds(refunds, payment.payee(), payment.amount());
    for (LedgerEvent refund : refunds) {
      RefundDetails details = refund.refund();
      violations.checkEvent(
          details == null || details.serial() == payment.serial(),
          refund,
          "names another serial than its payment");
    }
    LedgerEvent compensation =
        compensationsByPayee.get(new PaymentKey(payment.payee(), payment.idHash()));
    if (compensation != null) {
      violations.checkEvent(false, compensation, "is for a payment that settled");
    }
  }

  private List<LedgerEvent> removeRefunds(WalletId payer, long idHash) {
    return Objects.requireNonNullElse(
        refundsByPayer.remove(new PaymentKey(payer, idHash)), List.of());
  }

  private void checkRefunds(List<LedgerEvent> refunds, WalletId payee, long paidAmount) {
    long refundedTotal = 0;
    for (LedgerEvent refund : refunds) {
      refundedTotal += refund.amount();
      violations.checkEvent(refund.wallet().equals(payee), refund, "is not from the payee");
      violations.checkEvent(refundedTotal <= paidAmount, refund, "exceeds its payment");
    }
  }
}
