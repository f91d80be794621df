package org.offpay.audit;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.offpay.api.ApiJson;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventType;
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
  private final PaymentLog payments;

  /** All refunds and compensations, of which the first {@link #earlierCount} are a checkpoint's. */
  private final List<LedgerEvent> events = new ArrayList<>();

  private int earlierCount;

  /** The payments that {@link #events} name, as far as they have been searched for. */
  private final List<PaymentLog.SettledPayment> namedPayments = new ArrayList<>();

  private final Set<Map.Entry<WalletId, RefundId>> refundIds = new HashSet<>();
  private final Map<String, List<LedgerEvent>> compensationsByPaymentId = new HashMap<>();
  private final Map<PaymentKey, List<LedgerEvent>> refundsByPayer = new HashMap<>();
  private final Map<PaymentKey, LedgerEvent> compensationsByPayee = new HashMap<>();

  /** Among one wallet's payments, the id's hash is unique. */
  private record PaymentKey(WalletId wallet, long idHash) {}

  RefundReplay(Cursor oldestCursor, PaymentLog payments, Violations violations) {
    this.oldestCursor = oldestCursor;
    this.payments = payments;
    this.violations = violations;
  }

  void applyRefund(LedgerEvent refund) {
    events.add(refund);
    RefundDetails details = refund.refund();
    // A payee can choose the id that a chargeback derives from its external reference.
    if (details != null && refund.findChargebackReference() == null) {
      violations.checkEvent(
          refundIds.add(Map.entry(refund.wallet(), details.refundId())),
          refund,
          "reuses a refund id");
    }
    refundsByPayer
        .computeIfAbsent(createRecipientKey(refund), key -> new ArrayList<>())
        .add(refund);
  }

  void applyCompensation(LedgerEvent compensation) {
    events.add(compensation);
    compensationsByPaymentId
        .computeIfAbsent(compensation.reference(), id -> new ArrayList<>())
        .add(compensation);
  }

  /** Call it once, after the last event. */
  void checkAgainstPayments() throws IOException {
    compensationsByPaymentId.values().forEach(this::checkCompensations);
    namedPayments.addAll(payments.findNewPayments(hashReferences(events)));
    LongSet unknownHashes = hashReferences(events.subList(earlierCount, events.size()));
    namedPayments.forEach(payment -> unknownHashes.remove(payment.idHash()));
    namedPayments.addAll(payments.findEarlierPayments(unknownHashes));
    namedPayments.forEach(this::checkPayment);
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

  void readState(DataInput input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      LedgerEvent event = ApiJson.readResponse(Checkpoint.readBytes(input), LedgerEvent.class);
      if (event.type() == EventType.REFUND) {
        applyRefund(event);
      } else {
        applyCompensation(event);
      }
    }
    earlierCount = events.size();
    for (int count = input.readInt(); count > 0; count--) {
      namedPayments.add(PaymentLog.SettledPayment.readFrom(input));
    }
  }

  /** Omits what retention has deleted, which a complete audit would not see either. */
  void writeState(DataOutput output) throws IOException {
    List<LedgerEvent> retained =
        events.stream()
            .filter(event -> event.position() >= oldestCursor.getPosition(event.shard()))
            .toList();
    output.writeInt(retained.size());
    for (LedgerEvent event : retained) {
      Checkpoint.writeBytes(output, ApiJson.write(event));
    }
    LongSet idHashes = hashReferences(retained);
    namedPayments.removeIf(payment -> !idHashes.contains(payment.idHash()));
    output.writeInt(namedPayments.size());
    for (PaymentLog.SettledPayment payment : namedPayments) {
      payment.writeTo(output);
    }
  }

  private LongSet hashReferences(List<LedgerEvent> selected) {
    return LongOpenHashSet.toSet(
        selected.stream().mapToLong(event -> payments.hashId(event.reference())));
  }

  private PaymentKey createRecipientKey(LedgerEvent event) {
    return new PaymentKey(requireNonNull(event.recipient()), payments.hashId(event.reference()));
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
          compensationsByPayee.put(createRecipientKey(compensation), repayment);
          return;
        }
      }
    }
    LedgerEvent last = events.get(events.size() - 1);
    violations.checkEvent(
        events.size() == 1 || mayFollowDeletedCompensation(events), last, "is paid twice");
    compensationsByPayee.put(createRecipientKey(last), last);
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
