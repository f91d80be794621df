package org.offpay.wallet;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentProof;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.Schema.IssuedRequest;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.store.StoreTransaction;

/** The payee's side of an exchange, within one store transaction. */
final class Payee {
  /** How far the payee's clock may be ahead of the payer's when an allowance expires. */
  static final long CLOCK_TOLERANCE_MILLIS = TimeUnit.MINUTES.toMillis(15);

  private static final int MAX_ORDER_REFERENCE_LENGTH = 256;

  private final PayeeCertificate certificate;
  private final BankKeys keys;
  private final PaymentHistory history;
  private final Device device;
  private final StoreTransaction rows;

  Payee(Device device, StoreTransaction rows) {
    this.certificate = Schema.CERTIFICATE.get(rows);
    this.keys = Schema.BANK_KEYS.get(rows);
    this.history = new PaymentHistory(rows);
    this.device = device;
    this.rows = rows;
  }

  PaymentRequest requestPayment(long amount) {
    KeyCertificate signingKey =
        keys.findKey(KeyPurpose.SIGNING, certificate.signingKeyId())
            .orElseThrow(
                () ->
                    new WalletException(
                        Code.SYNCHRONIZATION_REQUIRED,
                        "the payee certificate's bank key is revoked; synchronize while online"));
    SecretBytes replyKey = SecretBytes.generate(device.random());
    RequestTerms terms =
        new RequestTerms(
            keys.getBankId(),
            RequestId.generate(device.random()),
            amount,
            estimateTimeMillis(),
            new Curve25519Key(device.crypto().importX25519Key(replyKey).getPublicKey()),
            certificate,
            signingKey);
    Schema.ISSUED_REQUESTS.put(
        rows, terms.requestId(), new IssuedRequest(certificate.address(), amount, replyKey));
    Schema.LATEST_REQUEST_AMOUNT.put(rows, amount);
    return terms.sign(device.key());
  }

  PaymentRequest requestOrderPayment(long amount, String orderReference) {
    Protocol.requireRange(
        "order reference length", orderReference.length(), 1, MAX_ORDER_REFERENCE_LENGTH);
    PaymentRequest request =
        Schema.REQUESTS_BY_ORDER
            .find(rows, orderReference)
            .orElseGet(() -> requestPayment(amount))
            .requireType(PaymentRequest.class);
    if (request.terms().amount() != amount) {
      throw new WalletException(
          Code.REQUEST_CONFLICT,
          "order '"
              + orderReference
              + "' was requested with amount "
              + Schema.CURRENCY.get(rows).formatAmount(request.terms().amount()));
    }
    Schema.REQUESTS_BY_ORDER.put(rows, orderReference, request);
    Schema.LATEST_REQUEST_AMOUNT.put(rows, amount);
    return request;
  }

  Acceptance acceptPayment(PaymentReply reply, Collection<Verdict> carriedVerdicts) {
    RequestId requestId = reply.getRequestId();
    IssuedRequest request =
        Schema.ISSUED_REQUESTS
            .find(rows, requestId)
            .orElseThrow(
                () ->
                    new WalletException(
                        Code.UNKNOWN_REQUEST, "this wallet did not issue request " + requestId));
    PaymentProof proof =
        reply.decryptProof(keys.getBankId(), device.crypto().importX25519Key(request.replyKey()));
    Payment payment = proof.payment().payment();
    boolean matchesRequest =
        payment.requestId().equals(requestId)
            && payment.payee().equals(request.address())
            && payment.amount() == request.amount();
    AcceptanceStatus status =
        matchesRequest ? decideAcceptance(proof) : AcceptanceStatus.REQUEST_MISMATCH;
    if (status == AcceptanceStatus.ACCEPTED) {
      storePayment(proof);
    }
    return new Acceptance(
        payment,
        Acknowledgement.sign(keys.getBankId(), device.key(), payment, status),
        status.isAccepted() ? applyCarriedVerdicts(payment.computeId(), carriedVerdicts) : null);
  }

  /**
   * The payer uploads too, so a verdict can arrive before its reply. Returns the stored verdict.
   */
  private @Nullable Verdict applyCarriedVerdicts(
      PaymentId paymentId, Collection<Verdict> carriedVerdicts) {
    carriedVerdicts.stream()
        .filter(verdict -> verdict.subject().equals(paymentId))
        .forEach(new Settlement(device, rows)::applyVerdict);
    return Schema.PAYMENTS.get(rows, paymentId).verdict();
  }

  /** The table "The payee accepts" of docs/integration/protocol.md, after its first row. */
  private AcceptanceStatus decideAcceptance(PaymentProof proof) {
    Payment payment = proof.payment().payment();
    Allowance allowance = proof.allowance().allowance();
    Optional<PaymentRecord> earlier = history.findByRequest(payment.requestId());
    if (earlier.isPresent()) {
      return earlier.get().getPayment().equals(payment)
          ? AcceptanceStatus.ALREADY_ACCEPTED
          : AcceptanceStatus.REQUEST_ALREADY_PAID;
    }
    if (!proof.verifyChain(device.crypto(), keys)) {
      return AcceptanceStatus.INVALID_SIGNATURE;
    }
    if (!allowance.coversPayment(payment)) {
      return AcceptanceStatus.OUTSIDE_ALLOWANCE;
    }
    if (isExpired(allowance, payment)) {
      return AcceptanceStatus.EXPIRED;
    }
    if (getUsage(allowance).conflictsWith(allowance, payment)) {
      return AcceptanceStatus.DOUBLE_SPEND;
    }
    if (payment.amount() > getPayerLimit(rows) - history.getUnsettledAmount(payment.payer())) {
      return AcceptanceStatus.PAYER_LIMIT_EXCEEDED;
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

  private void storePayment(PaymentProof proof) {
    Allowance allowance = proof.allowance().allowance();
    Schema.RECEIVED_USAGE.put(
        rows,
        allowance.id(),
        getUsage(allowance).withPayment(allowance, proof.payment().payment()));
    history.addPayment(
        Direction.RECEIVED,
        proof,
        certificate.displayName(),
        proof.sealPacket(device.crypto(), keys.getBankId()));
    // The receipt will probably be signed by the payer's newer key.
    new Settlement(device, rows).addKeys(proof.listCertificates(), List.of());
  }

  private ReceivedUsage getUsage(Allowance allowance) {
    return Schema.RECEIVED_USAGE.find(rows, allowance.id()).orElse(ReceivedUsage.NONE);
  }

  private long estimateTimeMillis() {
    return new BankClock(device.clock(), rows).estimateTimeMillis();
  }
}
