package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.client.ApiClient;
import org.offpay.client.BatchSizer;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.client.WalletClient;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.keys.BankKeys;

/**
 * A wallet's calls to the bank. They block. An {@link IOException} or a retryable {@code
 * ApiException} leaves the result unknown: repeat the call, or {@link #synchronize}, to finish it.
 */
public final class OnlineWallet {
  private final Wallet wallet;
  private final Device device;
  private final ApiClient gateways;
  private final BankId bankId;
  private final WalletClient client;
  private final PaymentUploader uploader;
  private final WriteSender writes;
  private final EpochRecovery recovery;
  private final BatchSizer statementPages = new BatchSizer();

  /** Delivers the wallet's pending packets to the bank, for example together with a relay's. */
  public interface UploadStep {
    /** Returns the payments that got a verdict. */
    List<PaymentRecord> uploadPayments() throws IOException;
  }

  public OnlineWallet(Wallet wallet, ApiClient gateways) {
    this.wallet = wallet;
    this.device = wallet.getDevice();
    this.gateways = gateways;
    this.bankId = wallet.getBankKeys().getBankId();
    this.client = new WalletClient(gateways, bankId, wallet.getId(), device.key(), device.clock());
    this.uploader = new PaymentUploader(wallet, gateways);
    this.recovery = new EpochRecovery(device, gateways, client, uploader);
    this.writes = new WriteSender(device, client, uploader);
  }

  /**
   * Makes the device's key the key of the wallet that the bank's one-time {@code code} names. It
   * can be repeated with the same code and key. {@code bankId} pins the bank's root key.
   */
  public static Wallet enrol(Device device, ApiClient gateways, BankId bankId, String code)
      throws IOException {
    BankInfo bank = gateways.execute(PublicCalls.getKeys());
    BankKeys keys = bank.verifyKeys(device.crypto(), bankId);
    PayeeIdentity identity =
        gateways.execute(PublicCalls.enrolWallet(code, WalletKey.of(device.key())));
    device.updateStore(
        rows -> {
          StoredAccount account = new StoredAccount(device, rows);
          account.storeEnrolment(keys, bank.currency(), identity.certificate());
          account.storeBankTerms(bank);
          account.storeIdentity(identity);
          WriteSender.discardSequencedWrite(rows);
        });
    return Wallet.open(device);
  }

  /**
   * Moves money from the balance to escrow, for this phone to spend offline. On a device with a
   * signing counter, the new allowance also holds what remained of the earlier ones.
   */
  public Allowance loadAllowance(AllowanceRequest request) throws IOException {
    requirePermission(!wallet.findAddedDevice().isPresent(), "load money");
    Currency currency = wallet.getCurrency();
    BankInfo bank = refreshBankInfo();
    if (!bank.currency().equals(currency)) {
      throw new WalletException(
          WalletException.Code.CURRENCY_MISMATCH,
          "the bank's currency is now " + bank.currency().code() + "; enter the amount again");
    }
    Optional<IssuedAllowance> repeated = writes.tryRepeat(request, IssuedAllowance.class);
    IssuedAllowance issued = repeated.isPresent() ? repeated.get() : sendLoad(request, bank);
    try {
      uploader.completeUnloads();
    } catch (IOException | ApiException ignored) {
      // The load is complete, and the next synchronization uploads what it replaced.
    }
    return issued.signedAllowance().allowance();
  }

  /**
   * Returns to the balance all that this phone has loaded and not signed, and returns the payments
   * that did so. {@link Wallet#getSummary} shows what could not be unloaded.
   */
  public List<PaymentRecord> unloadAllowances() throws IOException {
    refreshBankInfo();
    if (!Boolean.TRUE.equals(getBalance(Consistency.AVAILABLE).mayUnload())) {
      throw new WalletException(
          WalletException.Code.CANNOT_UNLOAD, "the bank does not support unloading yet");
    }
    writes.resumeUnansweredWrite();
    refreshAllowances();
    new RestoreGuard(device)
        .runSigningTransaction(rows -> new Unloader(device, rows).unloadAllowances(id -> true));
    List<PaymentRecord> unloads = uploader.listPendingUnloads();
    uploader.completeUnloads();
    return unloads.stream().map(this::readAgain).collect(toList());
  }

  /** Returns {@code amount} of a settled payment that this phone received to its payer. */
  public RefundResult refundPayment(PaymentId paymentId, long amount) throws IOException {
    PaymentRecord record =
        wallet
            .findPayment(paymentId)
            .filter(found -> found.direction() == Direction.RECEIVED)
            .orElseThrow(
                () ->
                    new WalletException(
                        WalletException.Code.UNKNOWN_PAYMENT,
                        "this phone did not receive payment " + paymentId));
    return refundPayment(RefundRequest.of(record.getPayment(), amount));
  }

  /** Refunds a payment that is known from the statement, such as a sale of another device. */
  public RefundResult refundPayment(RefundRequest request) throws IOException {
    BankInfo bank = refreshBankInfo();
    requirePermission(mayRefund(), "refund");
    Optional<RefundResult> repeated = writes.tryRepeat(request, RefundResult.class);
    if (repeated.isPresent()) {
      return repeated.get();
    }
    writes.resumeUnansweredWrite();
    if (!wallet.findPayment(request.paymentId()).isPresent()) {
      // Without its record, a reply that arrives later would pay for a sale with refunded money.
      reconcileStatement(bank);
    }
    return sendRefund(planRefund(request, bank));
  }

  /**
   * Uploads the pending payments, finishes an interrupted load or refund, reconciles the payments
   * with the statement, and refunds the declined ones that settled. It also refreshes the bank's
   * keys, terms and time, the payee certificate, the allowances with their tickets, and the deny
   * list.
   */
  public SyncResult synchronize() throws IOException {
    return synchronize(() -> uploader.uploadPayments(wallet.listPendingPayments()));
  }

  /** As {@link #synchronize()}, with {@code upload} in place of the wallet's own upload. */
  public SyncResult synchronize(UploadStep upload) throws IOException {
    // First, because it needs no credential: it works even if the wallet's key has been replaced.
    BankInfo bank = refreshBankInfo();
    List<PaymentRecord> changed = new ArrayList<>(upload.uploadPayments());
    changed.addAll(recovery.confirmVerdicts());
    recovery.fileClaims();
    try {
      getBalance(Consistency.AVAILABLE);
    } catch (ApiException e) {
      recovery.handleRefusal(e);
      throw e;
    }
    SyncResult.ResumedWrite resumedWrite = writes.resumeUnansweredWrite();
    if (resumedWrite == SyncResult.ResumedWrite.COMPLETED) {
      changed.addAll(uploader.uploadPayments(uploader.listPendingUnloads()));
    }
    PayeeIdentity identity = client.execute(WalletCalls::getPayeeCertificate);
    device.updateStore(rows -> new StoredAccount(device, rows).storeIdentity(identity));
    refreshAllowances();
    refreshTickets(bank);
    refreshDenyList();
    changed.addAll(reconcileStatement(bank));
    List<Problem> refundRefusals = recovery.repeatRefunds();
    if (mayRefund()) {
      refundRefusals.addAll(sendDueRefunds(bank, changed::add));
    }
    return new SyncResult(changed, resumedWrite, refundRefusals);
  }

  /** Uploads every pending payment once, and returns those that got a verdict. */
  public List<PaymentRecord> uploadPayments() throws IOException {
    refreshBankInfo();
    return uploader.uploadPayments(wallet.listPendingPayments());
  }

  /** Reads and stores the bank's keys, currency and limits. */
  public BankInfo refreshBankInfo() throws IOException {
    BankInfo bank = gateways.execute(PublicCalls.getKeys());
    BankKeys keys = bank.verifyKeys(device.crypto(), bankId);
    device.updateStore(
        rows -> {
          new VerdictApplier(device, rows).addKeys(keys.getCertificates(), keys.getRevocations());
          new StoredAccount(device, rows).storeBankTerms(bank);
        });
    return bank;
  }

  /** Reads and stores the bank's deny list if it has changed. It needs no credential. */
  public void refreshDenyList() throws IOException {
    long checksum =
        wallet.findDenyList().map(DenyList::getChecksum).orElse(DenyList.EMPTY_CHECKSUM);
    try {
      Optional.ofNullable(gateways.execute(PublicCalls.getDenyList(checksum)).denyList())
          .ifPresent(wallet::addDenyList);
    } catch (ApiException e) {
      rethrowUnlessNotFound(e);
    }
  }

  /** Reads the balance, and measures the error of the device's clock against the bank's time. */
  public Balance getBalance(Consistency consistency) throws IOException {
    Balance balance = client.execute(calls -> calls.getBalance(consistency));
    device.updateStore(
        rows -> new BankClock(device.clock(), rows).setCurrentTime(balance.bankTimeMillis()));
    return balance;
  }

  /** Reads a page of the bank's statement, oldest first. A null {@code cursor} is its start. */
  public StatementPage getStatement(@Nullable Cursor cursor, int limit) throws IOException {
    return client.execute(calls -> calls.getStatement(cursor, limit));
  }

  private IssuedAllowance sendLoad(AllowanceRequest request, BankInfo bank) throws IOException {
    writes.resumeUnansweredWrite();
    if (device.hasSigningCounter()) {
      // An allowance that a copy of this wallet has used must not be merged.
      refreshAllowances();
    }
    Balance funds = getBalance(Consistency.AVAILABLE);
    return writes.sendNew(
        rows -> new Unloader(device, rows).planLoad(request, bank.allowanceLimits(), funds),
        funds.requestSequence(),
        IssuedAllowance.class);
  }

  private List<PaymentRecord> reconcileStatement(BankInfo bank) throws IOException {
    List<PaymentRecord> changed = new ArrayList<>();
    // Signed payments in statements came in the same release as refund ids.
    if (!hasRefundIds(bank)) {
      return changed;
    }
    statementPages.runBatches(
        limit -> {
          Cursor cursor = device.store().runTransaction(Schema.STATEMENT_CURSOR::find).orElse(null);
          StatementQuery query = StatementQuery.of(cursor, limit).withSignedPayments();
          StatementPage page = client.execute(calls -> calls.getStatement(query));
          changed.addAll(
              device
                  .store()
                  .runTransaction(rows -> new StatementReconciler(device, rows).applyPage(page)));
          return page.hasMore();
        });
    return changed;
  }

  /** Passes each refunded payment to {@code onRefunded}, and returns the bank's refusals. */
  private List<Problem> sendDueRefunds(BankInfo bank, Consumer<PaymentRecord> onRefunded)
      throws IOException {
    List<Problem> refusals = new ArrayList<>();
    for (PaymentRecord record :
        device.store().runTransaction(rows -> new PaymentHistory(rows).listDueRefunds())) {
      BankWrite.Refund refund =
          planRefund(RefundRequest.of(record.getPayment(), record.getRefundDue()), bank);
      try {
        sendRefund(refund);
        onRefunded.accept(readAgain(record));
      } catch (ApiException e) {
        if (!WriteSender.isDefiniteRefusal(refund, e)) {
          throw e;
        }
        refusals.add(e.getProblem());
      }
    }
    return refusals;
  }

  private BankWrite.Refund planRefund(RefundRequest request, BankInfo bank) {
    boolean needsId = request.refundId() == null && hasRefundIds(bank);
    return new BankWrite.Refund(
        needsId ? request.withId(RefundId.generate(device.random())) : request);
  }

  private RefundResult sendRefund(BankWrite.Refund refund) throws IOException {
    long bankSequence = refund.hasId() ? 0 : getBalance(Consistency.AVAILABLE).requestSequence();
    return writes.sendNew(rows -> refund, bankSequence, RefundResult.class);
  }

  private boolean mayRefund() {
    return wallet.findAddedDevice().map(WalletDevice::mayRefund).orElse(true);
  }

  private static void requirePermission(boolean isPermitted, String action) {
    if (!isPermitted) {
      throw new WalletException(
          WalletException.Code.NOT_PERMITTED,
          "this device may not " + action + "; use the account's primary device");
    }
  }

  private static boolean hasRefundIds(BankInfo bank) {
    return Boolean.TRUE.equals(bank.refundIds());
  }

  private PaymentRecord readAgain(PaymentRecord record) {
    return device.store().runTransaction(rows -> Schema.PAYMENTS.get(rows, record.computeId()));
  }

  private void refreshAllowances() throws IOException {
    Set<AllowanceId> listedIds = new HashSet<>();
    Long nextSerial = 0L;
    while (nextSerial != null) {
      long fromSerial = nextSerial;
      AllowancePage page = client.execute(calls -> calls.listAllowances(fromSerial));
      device.updateStore(
          rows -> page.allowances().forEach(new StoredAccount(device, rows)::storeListedAllowance));
      page.allowances()
          .forEach(usage -> listedIds.add(usage.allowance().signedAllowance().allowance().id()));
      nextSerial = page.nextSerial();
    }
    device.updateStore(rows -> new EpochRollback(rows).deleteLostAllowances(listedIds));
  }

  private void refreshTickets(BankInfo bank) throws IOException {
    boolean isEnabled = Boolean.TRUE.equals(bank.sealingTickets());
    for (Allowance terms :
        device
            .store()
            .runTransaction(rows -> new TicketBooks(device, rows).planRefresh(isEnabled))) {
      try {
        IssuedAllowance issued = client.execute(calls -> calls.getAllowance(terms.firstSerial()));
        device.updateStore(rows -> new TicketBooks(device, rows).storeBook(issued));
      } catch (ApiException e) {
        rethrowUnlessNotFound(e);
      }
    }
  }

  /**
   * A gateway before release 0.5.0 has neither tickets nor a deny list, and a wallet works without.
   */
  private static void rethrowUnlessNotFound(ApiException error) {
    if (!error.hasCode(ErrorCode.NOT_FOUND)) {
      throw error;
    }
  }
}
