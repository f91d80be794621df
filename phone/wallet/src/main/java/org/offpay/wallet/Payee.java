package org.offpay.wallet;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentProof;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.wallet.Schema.IssuedRequest;
import org.offpay.wallet.store.StoreTransaction;

/** The payee's side of an exchange, within one store transaction. */
final class Payee {
  /** How far the payee's clock may be ahead of the payer's when an allowance expires. */
  static final long CLOCK_TOLERANCE_MILLIS = TimeUnit.MINUTES.toMillis(15);

  private final PayeeCertificate certificate;
  private final BankKeys keys;
  private final PaymentHistory history;
  private final Requests requests;
  private final Device device;
  private final StoreTransaction rows;

  Payee(Device device, StoreTransaction rows) {
    this.certificate = Schema.CERTIFICATE.get(rows);
    this.keys = Schema.BANK_KEYS.get(rows);
    this.history = new PaymentHistory(rows);
    this.requests = new Requests(device, rows);
    this.device = device;
    this.rows = rows;
  }

  Acceptance acceptPayment(PaymentReply reply, Collection<Verdict> carriedVerdicts) {
    IssuedRequest request = requests.getIssued(reply.getRequestId());
    PaymentProof proof =
        reply.decryptProof(keys.getBankId(), device.crypto().importX25519Key(request.replyKey()));
    Payment payment = proof.payment().payment();
    boolean matchesRequest =
        payment.requestId().equals(reply.getRequestId())
            && payment.payee().equals(request.address())
            && payment.amount() == request.amount();
    // A stored decision comes first, or a payer could get an accepted payment declined and
    // refunded.
    AcceptanceStatus status =
        history
            .findBySubject(payment.computeId())
            .filter(record -> record.direction() == Direction.RECEIVED)
            .map(record -> decideStoredPayment(record, proof))
            .orElseGet(() -> decideNewPayment(proof, matchesRequest));
    return new Acceptance(
        payment,
        Acknowledgement.sign(
            keys.getBankId(), device.selectRequestKey(payment.requestId()), payment, status),
        status.isAccepted() ? applyCarriedVerdicts(payment.computeId(), carriedVerdicts) : null,
        requests.isSuperseded(payment));
  }

  /** Stores an unknown payment that the statement lists, if it is for a request of this device. */
  Optional<PaymentRecord> storeStatementPayment(SignedPayment signedPayment) {
    Payment payment = signedPayment.payment();
    Optional<IssuedRequest> request = requests.findNamedRequest(payment);
    if (!request.isPresent()) {
      return Optional.empty();
    }
    PaymentRecord record = createRecord(signedPayment).withStatementEntry();
    if (payment.amount() != request.get().amount()) {
      return Optional.of(storeDecline(record, AcceptanceStatus.REQUEST_MISMATCH));
    }
    if (requests.isCancelled(payment.requestId())) {
      return Optional.of(storeDecline(record, AcceptanceStatus.REQUEST_CANCELLED));
    }
    requests.recordUnscannedPayment(payment.requestId());
    return Optional.of(history.putPayment(record));
  }

  /**
   * The payer uploads too, so a verdict can arrive before its reply. Returns the stored verdict.
   */
  private @Nullable Verdict applyCarriedVerdicts(
      PaymentId paymentId, Collection<Verdict> carriedVerdicts) {
    carriedVerdicts.stream()
        .filter(verdict -> verdict.subject().equals(paymentId))
        .forEach(new VerdictApplier(device, rows)::applyVerdict);
    return Schema.PAYMENTS.get(rows, paymentId).verdict();
  }

  private AcceptanceStatus decideStoredPayment(PaymentRecord record, PaymentProof proof) {
    if (record.isDeclined()) {
      return requireNonNull(record.acceptanceStatus());
    }
    if (!record.isUnscanned() || hasRefund(record)) {
      return AcceptanceStatus.ALREADY_ACCEPTED;
    }
    if (history.findByRequest(record.getPayment().requestId()).isPresent()) {
      storeDecline(record, AcceptanceStatus.REQUEST_ALREADY_PAID);
      return AcceptanceStatus.REQUEST_ALREADY_PAID;
    }
    // The bank has paid, so no offline check can decline it. A valid proof gets her the receipt.
    if (proof.verifyChain(device.crypto(), keys)
        && proof.terms().coversPayment(record.getPayment())) {
      storeAcceptance(record, proof);
    } else {
      history.putPayment(record.withAcceptanceStatus(AcceptanceStatus.ACCEPTED));
    }
    return AcceptanceStatus.ACCEPTED;
  }

  private AcceptanceStatus decideNewPayment(PaymentProof proof, boolean matchesRequest) {
    Payment payment = proof.payment().payment();
    AcceptanceStatus status =
        matchesRequest ? checkPayment(proof) : AcceptanceStatus.REQUEST_MISMATCH;
    if (status == AcceptanceStatus.ACCEPTED) {
      storeAcceptance(createRecord(proof.payment()), proof);
    } else if (requests
        .findNamedRequest(payment)
        .filter(request -> request.amount() == payment.amount())
        .isPresent()) {
      // Any other amount is always declined, and enters the totals only if the statement lists it.
      PaymentRecord record = createRecord(proof.payment());
      // The payee uploads a valid payment that she has declined, in order to refund it.
      boolean isValid = checkProof(proof) == AcceptanceStatus.ACCEPTED;
      storeDecline(isValid ? addPacket(record, proof) : record, status);
    }
    return status;
  }

  /** The table "The payee accepts" of docs/integration/protocol.md, after its first row. */
  private AcceptanceStatus checkPayment(PaymentProof proof) {
    Payment payment = proof.payment().payment();
    if (requests.isCancelled(payment.requestId())) {
      return AcceptanceStatus.REQUEST_CANCELLED;
    }
    if (history.findByRequest(payment.requestId()).isPresent()) {
      return AcceptanceStatus.REQUEST_ALREADY_PAID;
    }
    AcceptanceStatus status = checkProof(proof);
    return status == AcceptanceStatus.ACCEPTED
            && payment.amount() > getPayerLimit(rows) - history.getUnsettledAmount(payment.payer())
        ? AcceptanceStatus.PAYER_LIMIT_EXCEEDED
        : status;
  }

  /**
   * Returns {@code ACCEPTED} if the bank should settle the payment, whatever became of its sale.
   */
  private AcceptanceStatus checkProof(PaymentProof proof) {
    Payment payment = proof.payment().payment();
    Allowance allowance = proof.terms();
    if (!proof.verifyChain(device.crypto(), keys)) {
      return AcceptanceStatus.INVALID_SIGNATURE;
    }
    if (!allowance.coversPayment(payment)) {
      return AcceptanceStatus.OUTSIDE_ALLOWANCE;
    }
    if (isExpired(allowance, payment)) {
      return AcceptanceStatus.EXPIRED;
    }
    if (history.isSerialSettled(payment)
        || getUsage(allowance)
            .conflictsWith(allowance, payment, history.getUnacceptedAmount(allowance.id()))) {
      return AcceptanceStatus.DOUBLE_SPEND;
    }
    if (new DenyListStore(device, rows).isDenied(allowance.id())) {
      return AcceptanceStatus.ALLOWANCE_DENIED;
    }
    return AcceptanceStatus.ACCEPTED;
  }

  static long getPayerLimit(StoreTransaction rows) {
    return Schema.PAYER_LIMIT.find(rows).orElse(Wallet.NO_PAYER_LIMIT);
  }

  private boolean isExpired(Allowance allowance, Payment payment) {
    long nowMillis = estimateTimeMillis();
    return payment.createdAtMillis() > allowance.expiresAtMillis()
        || nowMillis - CLOCK_TOLERANCE_MILLIS > allowance.expiresAtMillis()
        || nowMillis > allowance.uploadDeadlineMillis();
  }

  private boolean hasRefund(PaymentRecord record) {
    return record.refundedAmount() > 0
        || Schema.LOST_REFUNDS
            .scanAll(rows)
            .anyMatch(refund -> refund.paymentId().equals(record.computeId()))
        || WriteSender.listUnansweredWrites(rows).stream()
            .anyMatch(write -> write.isRefundOf(record.computeId()));
  }

  private PaymentRecord createRecord(SignedPayment payment) {
    return history.createRecord(Direction.RECEIVED, payment, certificate.displayName());
  }

  private PaymentRecord storeDecline(PaymentRecord record, AcceptanceStatus status) {
    requests.recordDecline(record.getPayment().requestId());
    return history.putPayment(record.withAcceptanceStatus(status));
  }

  private void storeAcceptance(PaymentRecord record, PaymentProof proof) {
    Allowance allowance = proof.terms();
    Schema.RECEIVED_ALLOWANCES.put(rows, allowance.id(), proof.computeCertificate());
    Schema.RECEIVED_USAGE.put(
        rows,
        allowance.id(),
        getUsage(allowance).withPayment(allowance, proof.payment().payment()));
    history.putPayment(addPacket(record, proof).withAcceptanceStatus(AcceptanceStatus.ACCEPTED));
    // The receipt will probably be signed by the payer's newer key.
    new VerdictApplier(device, rows).addKeys(proof.listCertificates(), List.of());
  }

  private PaymentRecord addPacket(PaymentRecord record, PaymentProof proof) {
    return record.withPacket(
        proof.sealPacket(device.crypto(), keys.getBankId()), proof.terms().uploadDeadlineMillis());
  }

  private ReceivedUsage getUsage(Allowance allowance) {
    return Schema.RECEIVED_USAGE.find(rows, allowance.id()).orElse(ReceivedUsage.NONE);
  }

  private long estimateTimeMillis() {
    return new BankClock(device.clock(), rows).estimateTimeMillis();
  }
}
