package org.offpay.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

/**
 * A wallet on one phone. Every instance method works offline; {@link OnlineWallet} has the calls to
 * the bank.
 *
 * <p>All state is in the {@link WalletStore}. Each method is one transaction that is durable before
 * the method returns, so a message can never leave the phone before its effect is stored. Any
 * number of threads and processes may use one store. Amounts are minor units.
 *
 * <p>A refusal is a {@link WalletException}; a damaged message is a {@code
 * MalformedMessageException}.
 */
public final class Wallet {
  /** The default of {@link #setPayerLimit}. */
  public static final long NO_PAYER_LIMIT = Long.MAX_VALUE;

  private final Device device;
  private final WalletId id;

  private Wallet(Device device, WalletId id) {
    this.device = device;
    this.id = id;
  }

  public static boolean isEnrolled(Device device) {
    return device.store().runTransaction(rows -> new StoredAccount(device, rows).isEnrolled());
  }

  /** Opens an enrolled wallet, without any network. */
  public static Wallet open(Device device) {
    return new Wallet(
        device,
        device
            .store()
            .runTransaction(rows -> new StoredAccount(device, rows).requireEnrolment())
            .address()
            .wallet());
  }

  /**
   * Opens a wallet whose key the bank has certified by other means than {@link OnlineWallet#enrol}.
   */
  public static Wallet create(
      Device device, BankKeys keys, Currency currency, PayeeCertificate certificate) {
    device.updateStore(
        rows -> new StoredAccount(device, rows).storeEnrolment(keys, currency, certificate));
    return open(device);
  }

  /** Creates a new request. To retry a sale, show the same request again. */
  public PaymentRequest requestPayment(long amount) {
    return runTransaction(rows -> new Requests(device, rows).requestPayment(amount));
  }

  /**
   * Returns the same request for the same {@code orderReference}, also after a restart, and fails
   * with {@code ALREADY_PAID} once it is paid. After a cancellation, a decline or a rejection, it
   * returns a new request.
   */
  public PaymentRequest requestPayment(long amount, String orderReference) {
    return runTransaction(
        rows -> new Requests(device, rows).requestOrderPayment(amount, orderReference));
  }

  /** Returns the latest request of an order, whether or not it is paid. */
  public Optional<PaymentRequest> findOrderRequest(String orderReference) {
    return runTransaction(rows -> new Requests(device, rows).findOrderRequest(orderReference));
  }

  /** Returns the request of the latest {@link #requestPayment} call, unless paid or cancelled. */
  public Optional<RequestId> findOpenRequestId() {
    return runTransaction(rows -> new Requests(device, rows).findOpenRequestId());
  }

  /** Cancels an unpaid request. Any payment for it is declined, and refunded if it settles. */
  public void cancelRequest(RequestId requestId) {
    device.updateStore(rows -> new Requests(device, rows).cancelRequest(requestId));
  }

  /** Returns the authentic payee name and amount to show before {@link #payRequest}. */
  public RequestTerms verifyRequest(PaymentRequest request) {
    return runTransaction(rows -> new Payer(device, rows).verifyRequest(request));
  }

  /**
   * Verifies and pays a request, at most once. A repeat returns the same reply until the payee has
   * acknowledged it, then fails with {@code ALREADY_PAID} or, if declined, {@code
   * REQUEST_CONFLICT}.
   */
  public PaymentReply payRequest(PaymentRequest request) {
    return new RestoreGuard(device)
        .runSigningTransaction(rows -> new Payer(device, rows).payRequest(request));
  }

  /** Returns the replies of the last {@code maxAge} that no payee has accepted or declined. */
  public List<UnacknowledgedReply> listUnacknowledgedReplies(Duration maxAge) {
    return runTransaction(rows -> UnacknowledgedReply.listReplies(device, rows, maxAge));
  }

  /** Signs the transcript of a radio sale's offer, which proves to a buyer that it is fresh. */
  public Signature signSaleOffer(byte[] transcript) {
    return Signature.create(device.key(), Domain.SALE_OFFER, getBankKeys().getBankId(), transcript);
  }

  /** Returns the amount of the latest {@link #requestPayment} call, also after a restart. */
  public Optional<Long> findLatestRequestAmount() {
    return runTransaction(Schema.LATEST_REQUEST_AMOUNT::find);
  }

  /**
   * Checks a reply offline, and stores the payment with the decision, which is final. The reply may
   * answer any stored request: {@link Acceptance#evaluateSale} tells whether to show success.
   */
  public Acceptance acceptPayment(PaymentReply reply) {
    return acceptPayment(reply, List.of());
  }

  /** Also applies those of a relay's {@code carriedVerdicts} that are about the payment. */
  public Acceptance acceptPayment(PaymentReply reply, Collection<Verdict> carriedVerdicts) {
    return runTransaction(rows -> new Payee(device, rows).acceptPayment(reply, carriedVerdicts));
  }

  /** Records the payee's answer. Once she has accepted, later acknowledgements are ignored. */
  public PaymentRecord confirmPayment(Acknowledgement acknowledgement) {
    return runTransaction(rows -> new Payer(device, rows).confirmPayment(acknowledgement));
  }

  /**
   * Applies those of {@code verdicts} that are valid and about this wallet's payments, and returns
   * the payments that changed. The verdicts may come from anyone.
   */
  public List<PaymentRecord> applyVerdicts(Collection<Verdict> verdicts) {
    return applyVerdicts(verdicts, VerdictApplier::applyVerdict);
  }

  List<PaymentRecord> applyVerdicts(
      Collection<Verdict> verdicts,
      BiFunction<VerdictApplier, Verdict, Optional<PaymentRecord>> rule) {
    return runTransaction(
        rows -> {
          VerdictApplier settlement = new VerdictApplier(device, rows);
          List<PaymentRecord> changed = new ArrayList<>();
          verdicts.forEach(verdict -> rule.apply(settlement, verdict).ifPresent(changed::add));
          return changed;
        });
  }

  /** Adds key statements from anyone. It fails unless the bank's root key signed them all. */
  public void addKeys(
      Collection<KeyCertificate> certificates, Collection<KeyRevocation> revocations) {
    device.updateStore(rows -> new VerdictApplier(device, rows).addKeys(certificates, revocations));
  }

  /**
   * Caps the sum of one payer's pending and rejected payments, except those rejected as expired.
   */
  public void setPayerLimit(long amount) {
    Protocol.requireRange("payer limit", amount, 0, NO_PAYER_LIMIT);
    device.updateStore(rows -> Schema.PAYER_LIMIT.put(rows, amount));
  }

  /**
   * Makes each synchronization keep {@code amount} loaded, and renew it before it expires, so that
   * an outage finds money on the phone. 0 ends that.
   */
  public void setKeptAmount(long amount) {
    Protocol.requireRange("kept amount", amount, 0, Validation.MAX_AMOUNT);
    if (amount > 0 && findAddedDevice().isPresent()) {
      throw new WalletException(
          WalletException.Code.NOT_PERMITTED,
          "this device may not load money; use the account's primary device");
    }
    device.updateStore(rows -> new KeptAmount(device, rows).setAmount(amount));
  }

  public long getKeptAmount() {
    return runTransaction(rows -> new KeptAmount(device, rows).getAmount());
  }

  /** After a synchronization, true means that the bank's balance or rules prevented a load. */
  public boolean isShortOfKeptAmount() {
    return runTransaction(rows -> new KeptAmount(device, rows).needsLoad());
  }

  /** Returns the payments whose packets await a verdict, by upload deadline. */
  public List<PaymentRecord> listPendingPayments() {
    return runTransaction(rows -> new PaymentHistory(rows).listPending());
  }

  /** Returns up to {@code limit} payments numbered {@code maxNumber} or lower, newest first. */
  public List<PaymentRecord> listPayments(long maxNumber, int limit) {
    Protocol.requireRange("maxNumber", maxNumber, 0, Long.MAX_VALUE);
    Protocol.requirePositive("limit", limit);
    return runTransaction(rows -> new PaymentHistory(rows).listNewestFirst(maxNumber, limit));
  }

  public Optional<PaymentRecord> findPayment(PaymentId paymentId) {
    return runTransaction(rows -> new PaymentHistory(rows).findBySubject(paymentId));
  }

  /** Returns the payment that this wallet sent or accepted for a request. */
  public Optional<PaymentRecord> findPayment(RequestId requestId) {
    return runTransaction(rows -> new PaymentHistory(rows).findByRequest(requestId));
  }

  /** Returns the claims to payments that a restore of the bank's ledger may have lost. */
  public List<ClaimRecord> listClaims() {
    return runTransaction(rows -> new ClaimStore(rows).listClaims());
  }

  public WalletSummary getSummary() {
    return runTransaction(rows -> new StoredAccount(device, rows).getSummary());
  }

  public WalletId getId() {
    return id;
  }

  public PayeeCertificate getCertificate() {
    return runTransaction(Schema.CERTIFICATE::get);
  }

  /** Returns this device's name and rights. It is empty for the wallet's primary key. */
  public Optional<WalletDevice> findAddedDevice() {
    return runTransaction(Schema.ADDED_DEVICE::find);
  }

  public Currency getCurrency() {
    return runTransaction(Schema.CURRENCY::get);
  }

  /**
   * Declines the allowances on {@code list}, if the bank signed it and it supersedes the stored
   * one.
   */
  public void addDenyList(DenyList list) {
    device.updateStore(rows -> new DenyListStore(device, rows).addList(list));
  }

  public Optional<DenyList> findDenyList() {
    return device.store().runTransaction(rows -> new DenyListStore(device, rows).findList());
  }

  public BankKeys getBankKeys() {
    return runTransaction(Schema.BANK_KEYS::get);
  }

  /** Verifies and stores the bank's keys and terms. */
  void storeBankInfo(BankInfo bank) {
    BankKeys keys = bank.verifyKeys(device.crypto(), getBankKeys().getBankId());
    device.updateStore(
        rows -> {
          new VerdictApplier(device, rows).addKeys(keys.getCertificates(), keys.getRevocations());
          new StoredAccount(device, rows).storeBankTerms(bank);
        });
  }

  Device getDevice() {
    return device;
  }

  private <T> T runTransaction(Function<StoreTransaction, T> work) {
    return device.store().runTransaction(work);
  }
}
