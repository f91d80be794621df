package org.offpay.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.EventType;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.wallet.store.StoreTransaction;

/** Brings the payment records into line with the bank's statement. A page may be applied twice. */
record StatementReconciler(Device device, StoreTransaction rows) {

  /** Stores the page with its cursor, and returns the payments that are new or changed state. */
  List<PaymentRecord> applyPage(StatementPage page) {
    List<PaymentRecord> changed = new ArrayList<>();
    for (StatementEntry entry : page.entries()) {
      if (entry.type() == EventType.PAYMENT) {
        applyPayment(requireSignedPayment(entry)).ifPresent(changed::add);
        recordSettlementTime(entry);
      } else if (entry.type() == EventType.COMPENSATION) {
        applyCompensation(entry).ifPresent(changed::add);
      } else if (entry.type() == EventType.REFUND) {
        applyRefund(entry).ifPresent(changed::add);
      }
    }
    if (!page.hasMore()) {
      Schema.RELEASED_ALLOWANCES
          .scanAll(rows)
          .forEach(record -> Schema.RELEASED_ALLOWANCES.delete(rows, record.getTerms().id()));
    }
    Schema.STATEMENT_CURSOR.put(rows, page.nextCursor());
    return changed;
  }

  private static SignedPayment requireSignedPayment(StatementEntry entry) {
    if (entry.signedPayment() == null) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "the gateway's statement has no signed_payment; it is not upgraded yet");
    }
    return entry.signedPayment();
  }

  private Optional<PaymentRecord> applyPayment(SignedPayment payment) {
    PaymentHistory history = new PaymentHistory(rows);
    Optional<PaymentRecord> stored = history.findBySubject(payment.payment().computeId());
    if (!stored.isPresent()) {
      stopSpendingIfSerialIsUnused(payment.payment());
      Optional<PaymentRecord> sale = new Payee(device, rows).storeStatementPayment(payment);
      // Each shard has its own order, so a refund can precede its payment.
      long refundedTotal =
          Schema.STATEMENT_REFUND_TOTALS.find(rows, payment.payment().computeId()).orElse(0L);
      return (sale.isPresent() ? sale : createForgottenRecord(payment))
          .map(record -> history.putPayment(record.withRefundedTotal(refundedTotal)));
    }
    PaymentRecord updated = history.putPayment(stored.get().withStatementEntry());
    return updated.state() == stored.get().state() ? Optional.empty() : Optional.of(updated);
  }

  /** The status shows only sums, in which a declined payment can hide a forgotten one. */
  private void stopSpendingIfSerialIsUnused(Payment payment) {
    if (RestoreGuard.precedesSerial(rows, payment.payer(), payment.payerKey(), payment.serial())) {
      RestoreGuard.stopSpending(rows);
    }
  }

  /** A store that was restored or reset lacks some of what its key has signed or requested. */
  private Optional<PaymentRecord> createForgottenRecord(SignedPayment signed) {
    Payment payment = signed.payment();
    PayeeCertificate own = Schema.CERTIFICATE.get(rows);
    WalletId wallet = own.address().wallet();
    boolean isPayer = payment.payer().equals(wallet);
    boolean isPayee = payment.payee().wallet().equals(wallet);
    boolean isOwnKey =
        isPayer
            ? payment.payerKey().equals(own.key())
            : isPayee && payment.requestId().getDeviceId().equals(DeviceId.of(own.key()));
    if (!isOwnKey) {
      return Optional.empty();
    }
    Direction direction =
        !isPayer ? Direction.RECEIVED : isPayee ? Direction.UNLOADED : Direction.SENT;
    return Optional.of(
        new PaymentHistory(rows)
            .createRecord(direction, signed, isPayee ? own.displayName() : "")
            .withStatementEntry());
  }

  /** Only a claim is paid from the balance of the payment's own payer. */
  private Optional<PaymentRecord> applyCompensation(StatementEntry entry) {
    PaymentId paymentId = PaymentId.parse(entry.reference());
    WalletId source =
        entry.balanceChange() < 0
            ? Schema.CERTIFICATE.get(rows).address().wallet()
            : entry.counterparty();
    SignedPayment claimed =
        new PaymentHistory(rows)
            .findBySubject(paymentId)
            .map(PaymentRecord::signedPayment)
            .orElse(entry.signedPayment());
    if (claimed == null || !claimed.payment().payer().equals(source)) {
      return Optional.empty();
    }
    new ClaimStore(rows).setState(paymentId, ClaimRecord.State.PAID);
    Optional<PaymentRecord> changed = applyPayment(claimed);
    recordSettlementTime(entry);
    return changed;
  }

  private void recordSettlementTime(StatementEntry entry) {
    PaymentId paymentId = PaymentId.parse(entry.reference());
    if (Schema.PAYMENTS.find(rows, paymentId).isPresent()) {
      Schema.SETTLEMENT_TIMES.put(rows, paymentId, entry.timeMillis());
    } else if (entry.balanceChange() > 0) {
      Schema.OTHER_DEVICE_SALE_MILLIS.put(rows, entry.timeMillis());
      if (Schema.LOST_REFUNDS.scanAll(rows).anyMatch(lost -> lost.paymentId().equals(paymentId))) {
        Schema.SETTLEMENT_TIMES.put(rows, paymentId, entry.timeMillis());
      }
    }
  }

  private Optional<PaymentRecord> applyRefund(StatementEntry entry) {
    PaymentHistory history = new PaymentHistory(rows);
    PaymentId paymentId = PaymentId.parse(entry.reference());
    Optional<PaymentRecord> stored = history.findBySubject(paymentId);
    recordOwnRefund(entry, paymentId);
    // Refunds without an id were sent one after another, so their times differ.
    String refundKey =
        paymentId + " " + (entry.refundId() == null ? entry.timeMillis() : entry.refundId());
    if (Schema.STATEMENT_REFUNDS.find(rows, refundKey).isPresent()) {
      return Optional.empty();
    }
    long total = Schema.STATEMENT_REFUND_TOTALS.find(rows, paymentId).orElse(0L) + entry.amount();
    Schema.STATEMENT_REFUNDS.put(rows, refundKey, entry.amount());
    Schema.STATEMENT_REFUND_TOTALS.put(rows, paymentId, total);
    if (entry.refundId() != null) {
      new EpochRollback(rows)
          .recordRefund(
              new EpochRollback.TimedRefund(
                  paymentId, entry.refundId(), entry.amount(), entry.timeMillis()));
    }
    return stored
        .filter(record -> total > record.refundedAmount())
        .map(record -> history.putPayment(record.withRefundedTotal(total)));
  }

  /** The device that made a refund may be lost or revoked by the time that it must be repeated. */
  private void recordOwnRefund(StatementEntry entry, PaymentId paymentId) {
    WalletId payer = entry.counterparty();
    Long serial = entry.serial();
    boolean mayRefund = Schema.ADDED_DEVICE.find(rows).map(WalletDevice::mayRefund).orElse(true);
    if (mayRefund
        && entry.balanceChange() < 0
        && entry.refundId() != null
        && payer != null
        && serial != null) {
      new EpochRollback(rows)
          .recordOwnRefund(
              new RefundRequest(payer, serial, paymentId, entry.amount(), entry.refundId()),
              entry.timeMillis());
    }
  }
}
