package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.offpay.api.Currency;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.HpkeProof;
import org.offpay.protocol.peer.PaymentProof;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.Schema.SentReply;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.store.StoreTransaction;

/** The payer's side of an exchange, within one store transaction. */
final class Payer {
  private final Device device;
  private final StoreTransaction rows;
  private final PaymentHistory history;
  private final BankKeys keys;

  Payer(Device device, StoreTransaction rows) {
    this.device = device;
    this.rows = rows;
    this.history = new PaymentHistory(rows);
    this.keys = Schema.BANK_KEYS.get(rows);
  }

  RequestTerms verifyRequest(PaymentRequest request) {
    RequestTerms terms = request.terms();
    if (!terms.bankId().equals(keys.getBankId())) {
      throw new WalletException(
          Code.INVALID_REQUEST,
          "request is for bank " + terms.bankId() + ", expected " + keys.getBankId());
    }
    if (!request.verifyChain(device.crypto(), keys)) {
      throw new WalletException(
          Code.INVALID_REQUEST, "request has an invalid signature or relies on a revoked bank key");
    }
    if (terms.payee().address().wallet().equals(Schema.CERTIFICATE.get(rows).address().wallet())) {
      throw new WalletException(Code.INVALID_REQUEST, "a wallet cannot pay its own request");
    }
    Currency currency = Schema.CURRENCY.get(rows);
    if (RequestIds.hasOtherCurrency(terms, currency)) {
      throw new WalletException(
          Code.CURRENCY_MISMATCH,
          "the request is not in "
              + currency.code()
              + ": the bank has changed its currency, so the payee must synchronize");
    }
    // Sent and received payments share one index, so paying would block this wallet's own sale.
    if (Schema.ISSUED_REQUESTS.find(rows, terms.requestId()).isPresent()) {
      throw new WalletException(
          Code.REQUEST_CONFLICT,
          "request " + terms.requestId() + " reuses the id of a request that this wallet issued");
    }
    return terms;
  }

  PaymentReply payRequest(PaymentRequest request) {
    RequestTerms terms = verifyRequest(request);
    return history
        .findByRequest(terms.requestId())
        .map(record -> repeatReply(terms, record))
        .orElseGet(() -> createReply(terms));
  }

  PaymentRecord confirmPayment(Acknowledgement acknowledgement) {
    RequestId requestId = acknowledgement.requestId();
    PaymentRecord record =
        history
            .findByRequest(requestId)
            .filter(found -> found.direction() == Direction.SENT)
            .orElseThrow(
                () ->
                    new WalletException(
                        Code.UNKNOWN_REQUEST, "this wallet has not paid request " + requestId));
    Optional<SentReply> sent = Schema.UNACKNOWLEDGED_REPLIES.find(rows, requestId);
    if (!sent.isPresent()) {
      return record;
    }
    if (!acknowledgement.verifySignature(
        device.crypto(), keys.getBankId(), sent.get().payeeKey(), record.getPayment())) {
      throw new WalletException(
          Code.INVALID_ACKNOWLEDGEMENT,
          "the payee did not sign this acknowledgement for payment " + record.computeId());
    }
    if (acknowledgement.status().isAccepted()) {
      Schema.UNACKNOWLEDGED_REPLIES.delete(rows, requestId);
    }
    return history.putPayment(record.withAcceptanceStatus(acknowledgement.status()));
  }

  /** Signs and stores the payment of all that remains of {@code allowance} to this wallet. */
  PaymentRecord payOwnAddress(AllowanceRecord allowance, long amount) {
    PayeeCertificate own = Schema.CERTIFICATE.get(rows);
    Allowance terms = allowance.getTerms();
    long nowMillis = new BankClock(device.clock(), rows).estimateTimeMillis();
    SignedPayment payment =
        signPayment(
            allowance,
            own.address(),
            amount,
            Math.min(nowMillis, terms.expiresAtMillis()),
            RequestIds.generateId(device, Schema.CURRENCY.get(rows)));
    KeyCertificate sealingKey =
        requireKey(keys.findCurrentKey(KeyPurpose.SEALING, nowMillis), allowance);
    byte[] packet =
        new PacketSealer(device.crypto(), keys.getBankId(), sealingKey)
            .sealPayment(
                payment, terms.uploadDeadlineMillis(), SecretBytes.generate(device.random()));
    return history.putPayment(
        history
            .createRecord(Direction.UNLOADED, payment, own.displayName())
            .withPacket(packet, terms.uploadDeadlineMillis()));
  }

  private PaymentReply repeatReply(RequestTerms terms, PaymentRecord record) {
    Payment payment = record.getPayment();
    String request = "request " + terms.requestId();
    if (!payment.payee().equals(terms.payee().address()) || payment.amount() != terms.amount()) {
      throw new WalletException(
          Code.REQUEST_CONFLICT, request + " was paid with another payee or amount");
    }
    if (record.state() == PaymentState.REJECTED) {
      throw new WalletException(
          Code.REQUEST_CONFLICT,
          "the bank rejected the payment of " + request + "; a new request is required");
    }
    if (record.isDeclined()) {
      throw new WalletException(
          Code.REQUEST_CONFLICT,
          "the payee declined the payment of " + request + "; a new request is required");
    }
    return Schema.UNACKNOWLEDGED_REPLIES
        .find(rows, terms.requestId())
        .orElseThrow(
            () ->
                new WalletException(
                    Code.ALREADY_PAID, request + " is already paid and acknowledged"))
        .reply();
  }

  private PaymentReply createReply(RequestTerms terms) {
    long nowMillis = new BankClock(device.clock(), rows).estimateTimeMillis();
    AllowanceRecord allowance =
        selectAllowance(terms.amount(), Math.max(nowMillis, terms.createdAtMillis()));
    SignedPayment payment =
        signPayment(
            allowance, terms.payee().address(), terms.amount(), nowMillis, terms.requestId());
    PaymentProof proof =
        new TicketBooks(device, rows)
            .createProof(payment, allowance.getTerms())
            .orElseGet(() -> createHpkeProof(payment, allowance, nowMillis));
    PaymentReply reply =
        PaymentReply.encryptProof(
            device.crypto(), terms, proof, SecretBytes.generate(device.random()));

    Schema.UNACKNOWLEDGED_REPLIES.put(
        rows, terms.requestId(), new SentReply(terms.payee().key(), reply));
    history.putPayment(
        history
            .createRecord(Direction.SENT, proof.payment(), terms.payee().displayName())
            .withPacket(
                proof.sealPacket(device.crypto(), keys.getBankId()),
                allowance.getTerms().uploadDeadlineMillis()));
    // The receipt will probably be signed by the payee's newer key.
    new VerdictApplier(device, rows).addKeys(List.of(terms.signingKey()), List.of());
    return reply;
  }

  private HpkeProof createHpkeProof(
      SignedPayment payment, AllowanceRecord allowance, long nowMillis) {
    return new HpkeProof(
        payment,
        allowance.signedAllowance(),
        SecretBytes.generate(device.random()),
        requireKey(findSigningKey(allowance), allowance),
        requireKey(keys.findCurrentKey(KeyPurpose.SEALING, nowMillis), allowance));
  }

  /** Uses up the allowance's next serial. */
  private SignedPayment signPayment(
      AllowanceRecord allowance,
      PayeeAddress payee,
      long amount,
      long timeMillis,
      RequestId requestId) {
    Allowance terms = allowance.getTerms();
    Schema.ALLOWANCES.put(rows, terms.id(), allowance.withPayment(amount));
    RestoreGuard.countSignature(rows);
    return new Payment(
            terms.wallet(),
            terms.id(),
            allowance.getNextSerial(),
            terms.payerKey(),
            payee,
            amount,
            timeMillis,
            requestId,
            Nonce.generate(device.random()))
        .sign(keys.getBankId(), device.key());
  }

  /** Returns the allowance that expires first, preferring one whose signing key is unrevoked. */
  private AllowanceRecord selectAllowance(long amount, long timeMillis) {
    List<AllowanceRecord> usable =
        Schema.ALLOWANCES
            .scanAll(rows)
            .filter(allowance -> allowance.isUsableAt(timeMillis))
            .collect(toList());
    Comparator<AllowanceRecord> unrevokedFirst =
        Comparator.comparing(allowance -> !findSigningKey(allowance).isPresent());
    return usable.stream()
        .filter(allowance -> allowance.getMaxNextAmount() >= amount)
        .min(unrevokedFirst.thenComparingLong(allowance -> allowance.getTerms().expiresAtMillis()))
        .orElseThrow(
            () ->
                new WalletException(
                    Code.NO_USABLE_ALLOWANCE, describeShortfall(usable, amount, timeMillis)));
  }

  private String describeShortfall(List<AllowanceRecord> usable, long amount, long timeMillis) {
    OptionalLong maxAmount = usable.stream().mapToLong(AllowanceRecord::getMaxNextAmount).max();
    if (!maxAmount.isPresent()) {
      return "no allowance with money and serials left is valid at "
          + Instant.ofEpochMilli(timeMillis)
          + "; load one while online";
    }
    Currency currency = Schema.CURRENCY.get(rows);
    return "amount "
        + currency.formatAmount(amount)
        + " exceeds the largest possible offline payment, "
        + currency.formatAmount(maxAmount.getAsLong());
  }

  private Optional<KeyCertificate> findSigningKey(AllowanceRecord allowance) {
    return keys.findKey(KeyPurpose.SIGNING, allowance.signedAllowance().signingKeyId());
  }

  private static KeyCertificate requireKey(
      Optional<KeyCertificate> key, AllowanceRecord allowance) {
    return key.filter(certificate -> certificate.coversAllowance(allowance.getTerms()))
        .orElseThrow(
            () ->
                new WalletException(
                    Code.SYNCHRONIZATION_REQUIRED,
                    "allowance "
                        + allowance.getTerms().id()
                        + " relies on a revoked or expiring bank key; synchronize while online"));
  }
}
