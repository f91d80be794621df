package org.offpay.wallet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.RefundDetails;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** The money of {@link TestBank}: a list of events, from which every figure is computed. */
final class TestLedger {
  volatile int rejectionCount;

  /** The expiry margin, and any lag or stop of expiry. */
  volatile long expiryDelayMillis;

  private final LongSupplier clock;
  private final List<LedgerEvent> events = new ArrayList<>();
  private final Map<AllowanceId, Allowance> allowances = new LinkedHashMap<>();
  private final Map<Long, Payment> decidedBySerial = new HashMap<>();
  private final Map<PaymentId, Payment> settledPayments = new HashMap<>();

  private final Map<PaymentId, Payment> claims = new HashMap<>();

  TestLedger(LongSupplier clock) {
    this.clock = clock;
  }

  /** Loses every event from {@code timeMillis} on. */
  synchronized void restoreTo(long timeMillis) {
    events.removeIf(event -> event.timeMillis() >= timeMillis);
    Set<String> references =
        events.stream().map(LedgerEvent::reference).collect(Collectors.toSet());
    allowances.keySet().removeIf(id -> !references.contains(id.toString()));
    settledPayments.keySet().removeIf(id -> !references.contains(id.toString()));
    decidedBySerial.values().retainAll(settledPayments.values());
    claims.keySet().retainAll(settledPayments.keySet());
  }

  synchronized Claim fileClaim(ClaimRequest request) {
    Payment payment = request.signedPayment().payment();
    PaymentId id = payment.computeId();
    if (request.rejection() != null) {
      rejectionCount++;
    }
    if (allowances.containsKey(payment.allowanceId())) {
      throw new ApiException(ErrorCode.PAYMENT_NOT_ELIGIBLE, id.toString());
    }
    claims.put(id, payment);
    return new Claim(
        id,
        payment.payer(),
        payment.serial(),
        payment.payee().wallet(),
        payment.amount(),
        request.receipt() != null,
        1,
        settledPayments.containsKey(id) ? 1L : null,
        0,
        null,
        null,
        null);
  }

  synchronized void payClaims() {
    claims.forEach(
        (id, payment) -> {
          if (settledPayments.put(id, payment) == null) {
            addEvent(
                EventType.COMPENSATION,
                payment.payer(),
                payment.amount(),
                payment.payee().wallet(),
                id,
                null);
          }
        });
  }

  synchronized long getBalanceChange(WalletId wallet) {
    return events.stream().mapToLong(event -> event.computeBalanceChange(wallet)).sum();
  }

  synchronized long getEscrow(WalletId wallet) {
    return events.stream().mapToLong(event -> event.computeEscrowChange(wallet)).sum();
  }

  synchronized long sumEvents(EventType type, Predicate<LedgerEvent> filter) {
    return events.stream()
        .filter(event -> event.type() == type)
        .filter(filter)
        .mapToLong(LedgerEvent::amount)
        .sum();
  }

  long sumEvents(EventType type, PaymentId paymentId) {
    return sumEvents(type, event -> event.reference().equals(paymentId.toString()));
  }

  synchronized List<Allowance> listAllowances() {
    return List.copyOf(allowances.values());
  }

  synchronized long[] listSettledAmounts(AllowanceId allowanceId) {
    return settledPayments.values().stream()
        .filter(payment -> payment.allowanceId().equals(allowanceId))
        .mapToLong(Payment::amount)
        .toArray();
  }

  /** Refuses each new allowance as a gateway does while a node has no memory for it. */
  volatile boolean isAllowanceMemoryFull;

  synchronized void addAllowance(Allowance allowance) {
    if (isAllowanceMemoryFull) {
      throw new ApiException(ErrorCode.OVERLOADED, "no memory for allowances");
    }
    requireFunds(allowance.wallet(), allowance.ceiling());
    allowances.put(allowance.id(), allowance);
    addEvent(
        EventType.ALLOWANCE, allowance.wallet(), allowance.ceiling(), null, allowance.id(), null);
  }

  synchronized Outcome decidePayment(SignedPayment signed) {
    Payment payment = signed.payment();
    PaymentId id = payment.computeId();
    Allowance allowance = allowances.get(payment.allowanceId());
    if (allowance == null) {
      return Outcome.FORGED;
    }
    if (clock.getAsLong() > allowance.uploadDeadlineMillis() + expiryDelayMillis
        && !payment.equals(decidedBySerial.get(payment.serial()))) {
      return Outcome.EXPIRED;
    }
    if (decidedBySerial.putIfAbsent(payment.serial(), payment) == null
        && Arrays.stream(listSettledAmounts(allowance.id())).sum() + payment.amount()
            <= allowance.ceiling()) {
      settledPayments.put(id, payment);
      addEvent(
          EventType.PAYMENT,
          payment.payer(),
          payment.amount(),
          payment.payee().wallet(),
          id,
          signed);
    }
    if (!decidedBySerial.get(payment.serial()).equals(payment)) {
      return Outcome.SERIAL_CONFLICT;
    }
    return settledPayments.containsKey(id) ? Outcome.SETTLED : Outcome.OVERSPEND;
  }

  /** As in the recovery period of a restored ledger. */
  volatile boolean keepsRefundsOpen;

  /** Fails each refund as a gateway does while the payer's shard is down. */
  volatile boolean areRefundsUnavailable;

  /** Fails only the refunds to this wallet. */
  volatile WalletId unavailablePayer;

  synchronized RefundResult refundPayment(WalletId payee, RefundRequest request) {
    if (areRefundsUnavailable || request.payer().equals(unavailablePayer)) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the payer's shard is down");
    }
    PaymentId id = request.paymentId();
    Payment payment = settledPayments.get(id);
    if (payment == null || !payment.payee().wallet().equals(payee)) {
      throw new ApiException(
          request.repeated() == null && !keepsRefundsOpen
              ? ErrorCode.PAYMENT_NOT_ELIGIBLE
              : ErrorCode.WRITE_OPEN,
          id.toString());
    }
    long total = sumEvents(EventType.REFUND, id) + request.amount();
    if (total > payment.amount()) {
      throw new ApiException(ErrorCode.LIMIT_EXCEEDED, "total " + total);
    }
    requireFunds(payee, request.amount());
    RefundDetails details =
        new RefundDetails(
            request.refundId(),
            payment.requestId().getDeviceId(),
            payment.serial(),
            payment.requestId(),
            payment.createdAtMillis());
    addEvent(EventType.REFUND, payee, request.amount(), payment.payer(), id, null, details);
    return new RefundResult(id, request.amount(), total, clock.getAsLong());
  }

  synchronized StatementPage readStatement(WalletId wallet, long firstPosition, int limit) {
    List<LedgerEvent> page =
        events.stream()
            .skip(firstPosition)
            .filter(event -> wallet.equals(event.wallet()) || wallet.equals(event.recipient()))
            .limit(limit)
            .toList();
    boolean hasMore = page.size() == limit;
    return new StatementPage(
        page.stream().map(event -> StatementEntry.of(wallet, event)).toList(),
        new Cursor(List.of(hasMore ? page.get(limit - 1).position() + 1 : events.size())),
        hasMore,
        false);
  }

  private void requireFunds(WalletId wallet, long amount) {
    if (amount > TestBank.INITIAL_BALANCE + getBalanceChange(wallet)) {
      throw new ApiException(ErrorCode.INSUFFICIENT_FUNDS, "amount " + amount);
    }
  }

  private void addEvent(
      EventType type,
      WalletId wallet,
      long amount,
      WalletId recipient,
      Object reference,
      SignedPayment payment) {
    addEvent(type, wallet, amount, recipient, reference, payment, null);
  }

  private void addEvent(
      EventType type,
      WalletId wallet,
      long amount,
      WalletId recipient,
      Object reference,
      SignedPayment payment,
      RefundDetails refund) {
    int position = events.size();
    events.add(
        new LedgerEvent(
            0,
            position,
            clock.getAsLong() + position,
            type,
            wallet,
            amount,
            recipient,
            reference.toString(),
            payment,
            null,
            refund));
  }
}
