package org.offpay.wallet;

import java.util.Optional;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.Schema.IssuedRequest;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.store.StoreTransaction;

/** The payment requests that this wallet has issued, within one store transaction. */
record Requests(Device device, StoreTransaction rows) {
  private static final int MAX_ORDER_REFERENCE_LENGTH = 256;

  PaymentRequest requestPayment(long amount) {
    if (Schema.SALES_BLOCK.find(rows).isPresent()) {
      throw new WalletException(
          Code.NOT_PERMITTED, "the bank has stopped this wallet's sales; contact the bank");
    }
    requirePayableAmount(amount);
    BankKeys keys = Schema.BANK_KEYS.get(rows);
    PayeeCertificate certificate = Schema.CERTIFICATE.get(rows);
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
            RequestIds.generateId(device, Schema.CURRENCY.get(rows)),
            amount,
            new BankClock(device.clock(), rows).estimateTimeMillis(),
            new Curve25519Key(device.crypto().importX25519Key(replyKey).getPublicKey()),
            certificate,
            signingKey);
    Schema.ISSUED_REQUESTS.put(
        rows, terms.requestId(), new IssuedRequest(certificate.address(), amount, replyKey));
    setCurrentRequest(terms);
    return terms.sign(device.key());
  }

  /** Returns the order's request, or a new one if that can no longer lead to a payment. */
  PaymentRequest requestOrderPayment(long amount, String orderReference) {
    Optional<PaymentRequest> earlier = findOrderRequest(orderReference);
    if (earlier.isPresent() && !hasFailed(earlier.get().terms().requestId())) {
      RequestTerms terms = earlier.get().terms();
      if (terms.amount() != amount) {
        throw new WalletException(
            Code.REQUEST_CONFLICT,
            "order '"
                + orderReference
                + "' was requested with amount "
                + formatAmount(terms.amount()));
      }
      requireUnpaid(terms.requestId(), "order '" + orderReference + "'");
      if (getState(terms.requestId()) == RequestState.UNANSWERED && hasValidKeys(terms.payee())) {
        setCurrentRequest(terms);
        return earlier.get();
      }
      cancelRequest(terms.requestId());
    }
    PaymentRequest request = requestPayment(amount);
    Schema.REQUESTS_BY_ORDER.put(rows, orderReference, request);
    return request;
  }

  Optional<PaymentRequest> findOrderRequest(String orderReference) {
    checkReference("order reference", orderReference);
    return Schema.REQUESTS_BY_ORDER
        .find(rows, orderReference)
        .map(message -> message.requireType(PaymentRequest.class));
  }

  static void checkReference(String name, String reference) {
    Protocol.requireRange(name + " length", reference.length(), 1, MAX_ORDER_REFERENCE_LENGTH);
    // Different references decode to the same replacement characters.
    if (reference.indexOf('\ufffd') >= 0) {
      throw new IllegalArgumentException(
          name + " '" + reference + "' was not decoded; pass it in a UTF-8 locale");
    }
  }

  Optional<RequestId> findOpenRequestId() {
    return Schema.LATEST_REQUEST_AMOUNT
        .find(rows)
        .flatMap(amount -> Schema.LATEST_REQUESTS_BY_AMOUNT.find(rows, amount))
        .filter(id -> !isPaid(id) && !isCancelled(id));
  }

  void cancelRequest(RequestId id) {
    requireUnpaid(id, "the request for " + formatAmount(getIssued(id).amount()));
    Schema.REQUEST_STATES.put(rows, id, RequestState.CANCELLED);
  }

  IssuedRequest getIssued(RequestId id) {
    return Schema.ISSUED_REQUESTS
        .find(rows, id)
        .orElseThrow(
            () ->
                new WalletException(
                    Code.UNKNOWN_REQUEST, "this wallet did not issue request " + id));
  }

  /** Returns the request of this device that {@code payment} names, if it pays this wallet. */
  Optional<IssuedRequest> findNamedRequest(Payment payment) {
    return Schema.ISSUED_REQUESTS
        .find(rows, payment.requestId())
        .filter(request -> request.address().wallet().equals(payment.payee().wallet()));
  }

  /** Returns whether a request of the same amount was shown after that of {@code payment}. */
  boolean isSuperseded(Payment payment) {
    return Schema.LATEST_REQUESTS_BY_AMOUNT
        .find(rows, payment.amount())
        .filter(latestId -> !latestId.equals(payment.requestId()))
        .isPresent();
  }

  boolean isCancelled(RequestId id) {
    return getState(id) == RequestState.CANCELLED;
  }

  void recordDecline(RequestId id) {
    if (getState(id) == RequestState.UNANSWERED) {
      Schema.REQUEST_STATES.put(rows, id, RequestState.REPLY_DECLINED);
    }
  }

  void recordUnscannedPayment(RequestId id) {
    Schema.REQUEST_STATES.put(rows, id, RequestState.PAID_UNSCANNED);
  }

  private boolean hasValidKeys(PayeeCertificate certificate) {
    return certificate.key().equals(Schema.CERTIFICATE.get(rows).key())
        && !Schema.BANK_KEYS.get(rows).isRevoked(KeyPurpose.SIGNING, certificate.signingKeyId());
  }

  private boolean isPaid(RequestId id) {
    return getState(id) == RequestState.PAID_UNSCANNED
        || new PaymentHistory(rows).findByRequest(id).isPresent();
  }

  private boolean hasFailed(RequestId id) {
    return isCancelled(id)
        || new PaymentHistory(rows)
            .findByRequest(id)
            .filter(record -> record.state() == PaymentState.REJECTED)
            .isPresent();
  }

  private RequestState getState(RequestId id) {
    return Schema.REQUEST_STATES.find(rows, id).orElse(RequestState.UNANSWERED);
  }

  private void setCurrentRequest(RequestTerms terms) {
    Schema.LATEST_REQUEST_AMOUNT.put(rows, terms.amount());
    Schema.LATEST_REQUESTS_BY_AMOUNT.put(rows, terms.amount(), terms.requestId());
  }

  private void requireUnpaid(RequestId id, String description) {
    if (isPaid(id)) {
      throw new WalletException(Code.ALREADY_PAID, description + " is already paid");
    }
  }

  private void requirePayableAmount(long amount) {
    long maxAmount = Schema.MAX_PAYMENT_AMOUNT.find(rows).orElse(Long.MAX_VALUE);
    if (amount > maxAmount) {
      throw new WalletException(
          Code.AMOUNT_OVER_LIMIT,
          "amount "
              + formatAmount(amount)
              + " exceeds the bank's limit for one payment, which was "
              + formatAmount(maxAmount)
              + " at the last synchronization");
    }
  }

  private String formatAmount(long amount) {
    return Schema.CURRENCY.get(rows).formatAmount(amount);
  }
}
