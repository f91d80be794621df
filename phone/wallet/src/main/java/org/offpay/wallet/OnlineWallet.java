package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementPage;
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
import org.offpay.client.PublicCalls;
import org.offpay.client.SyncClient;
import org.offpay.client.WalletClient;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.wallet.WalletSync.Goal;

/**
 * A wallet's calls to the bank. They block. An {@link IOException} or a retryable {@code
 * ApiException} leaves the result unknown: repeat the call, or {@link #synchronize}, to finish it.
 */
public final class OnlineWallet {
  private final Wallet wallet;
  private final Device device;
  private final ApiClient gateways;
  private final WalletClient client;
  private final SyncClient syncClient;
  private final AllowanceRefresher allowances;
  private final PaymentUploader uploader;
  private final WriteSender writes;
  private final EpochRecovery recovery;

  /** Holds other people's packets, which a synchronization uploads with the wallet's own. */
  public interface PacketCarrier {
    PacketCarrier NONE =
        new PacketCarrier() {
          @Override
          public List<byte[]> listPackets() {
            return List.of();
          }

          @Override
          public void storeVerdicts(List<Verdict> verdicts, Duration retryAfter) {}
        };

    /** Returns the packets that await a verdict. The wallet's own may be among them. */
    List<byte[]> listPackets();

    /**
     * Takes the unverified verdicts of an upload, also of one that failed midway. The wallet has
     * stored their keys by then.
     *
     * @param retryAfter how long the gateway asked the phone to wait, or zero
     */
    void storeVerdicts(List<Verdict> verdicts, Duration retryAfter);
  }

  /** The calls of one exchange. The first carries its load, if any. */
  private record Exchange(WalletSync first, WalletSync last) {}

  public OnlineWallet(Wallet wallet, ApiClient gateways) {
    this.wallet = wallet;
    this.device = wallet.getDevice();
    this.gateways = gateways;
    BankId bankId = wallet.getBankKeys().getBankId();
    this.client = new WalletClient(gateways, bankId, wallet.getId(), device.key(), device.clock());
    this.syncClient =
        new SyncClient(gateways, new WalletTokens(device), new WalletGateways(device));
    this.allowances = new AllowanceRefresher(device, client);
    this.uploader = new PaymentUploader(wallet, syncClient, allowances);
    this.recovery = new EpochRecovery(device, gateways, client);
    this.writes = new WriteSender(device, client, uploader, this::readFunds);
  }

  /**
   * Makes the device's key the key of the wallet that the bank's one-time {@code code} names. It
   * can be repeated with the same code and key. {@code bankId} pins the bank's root key.
   */
  public static Wallet enrol(Device device, ApiClient gateways, BankId bankId, String code)
      throws IOException {
    // The bank would use the code up, and give that wallet a key whose store cannot hold it.
    if (Wallet.isEnrolled(device)) {
      EnrolmentCode.findWallet(code)
          .ifPresent(
              named ->
                  device.updateStore(
                      rows -> new StoredAccount(device, rows).requireSameWallet(bankId, named)));
    }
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
    Wallet wallet = Wallet.open(device);
    try {
      // It measures the clock's error, which would otherwise date every payment request.
      new OnlineWallet(wallet, gateways).askBank(Goal.AVAILABLE_BALANCE);
    } catch (IOException | ApiException ignored) {
      // The enrolment is complete, and the first synchronization measures it too.
    }
    return wallet;
  }

  /**
   * Moves money from the balance to escrow, for this phone to spend offline. On a device with a
   * signing counter, the new allowance also holds what remained of the earlier ones.
   *
   * <p>After a call that failed with its result unknown, the next with an equal {@code request} is
   * its repetition. That throws {@code ALREADY_LOADED} if the phone no longer has the amount to
   * spend. The overloads tell a repetition from a new load in every case.
   */
  public Allowance loadAllowance(AllowanceRequest request) throws IOException {
    WriteResult<Allowance> result = loadAllowance(request, null, ignored -> {});
    if (result.isRepetition()
        && request.payerKey() == null
        && wallet.getSummary().computeSpendableAmount() < request.ceiling()) {
      throw new WalletException(
          WalletException.Code.ALREADY_LOADED,
          "an earlier, interrupted load of "
              + wallet.getCurrency().formatAmount(request.ceiling())
              + " took effect, and this call moved no more money; repeat it for a second load");
    }
    return result.answer();
  }

  /** Loads once for each {@code reference}, however often and late the call is repeated. */
  public WriteResult<Allowance> loadAllowance(AllowanceRequest request, String reference)
      throws IOException {
    return loadAllowance(request, reference, ignored -> {});
  }

  /**
   * Loads, and passes the result to {@code presentResult}. Without a {@code reference}, an equal
   * call is a repetition until that has returned normally.
   */
  public WriteResult<Allowance> loadAllowance(
      AllowanceRequest request,
      @Nullable String reference,
      Consumer<WriteResult<Allowance>> presentResult)
      throws IOException {
    if (reference != null) {
      Requests.checkReference("reference", reference);
    }
    requirePermission(!wallet.findAddedDevice().isPresent(), "load money");
    Currency currency = wallet.getCurrency();
    Balance funds = readFunds();
    BankInfo bank = device.store().runTransaction(Schema.BANK_INFO::get);
    if (!bank.currency().equals(currency)) {
      throw new WalletException(
          WalletException.Code.CURRENCY_MISMATCH,
          "the bank's currency is now " + bank.currency().code() + "; enter the amount again");
    }
    LoadRequest load = new LoadRequest(request, reference);
    Optional<IssuedAllowance> repeated = writes.tryRepeat(load, IssuedAllowance.class);
    IssuedAllowance issued = repeated.isPresent() ? repeated.get() : sendLoad(load, funds);
    uploadUnloads();
    return reportResult(
        load,
        new WriteResult<>(issued.signedAllowance().allowance(), repeated.isPresent()),
        presentResult);
  }

  /**
   * Returns to the balance all that this phone has loaded and not signed, and returns the payments
   * that did so. {@link Wallet#getSummary} shows what could not be unloaded. It ends {@link
   * Wallet#setKeptAmount}.
   */
  public List<PaymentRecord> unloadAllowances() throws IOException {
    // First, because a resumed load signs unloads, and a revocation reopens settled ones.
    List<PaymentRecord> unloads = new ArrayList<>(uploader.listPendingUnloads());
    writes.resumeAfterStatus();
    uploadSignedPayments();
    askBank(Goal.LOAD).requireAnswer();
    readForgottenPayments();
    unloads.addAll(
        new RestoreGuard(device)
            .runSigningTransaction(
                rows -> new Unloader(device, rows).unloadAllowances(id -> true)));
    wallet.setKeptAmount(0);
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
    return refundPayment(request, ignored -> {}).answer();
  }

  /**
   * Refunds, and passes the result to {@code presentResult}. An equal call is a repetition until
   * that has returned normally.
   */
  public WriteResult<RefundResult> refundPayment(
      RefundRequest request, Consumer<WriteResult<RefundResult>> presentResult) throws IOException {
    refreshBankInfo();
    requirePermission(mayRefund(), "refund");
    Optional<RefundResult> repeated = writes.tryRepeat(request, RefundResult.class);
    RefundResult answer = repeated.isPresent() ? repeated.get() : sendNewRefund(request);
    return reportResult(request, new WriteResult<>(answer, repeated.isPresent()), presentResult);
  }

  private <R> WriteResult<R> reportResult(
      Object request, WriteResult<R> result, Consumer<WriteResult<R>> presentResult) {
    presentResult.accept(result);
    writes.markReported(request);
    return result;
  }

  private RefundResult sendNewRefund(RefundRequest request) throws IOException {
    writes.resumeBeforeRefund();
    if (!wallet.findPayment(request.paymentId()).isPresent()) {
      // Without its record, a reply that arrives later would pay for a sale with refunded money.
      askBank(Goal.EVERYTHING).requireAnswer();
    }
    Optional<PaymentRecord> stored = wallet.findPayment(request.paymentId());
    boolean isDeclined =
        stored.isPresent()
            ? stored.get().isDeclined()
            : new DeviceDeclines(device, client)
                .listDeclines().stream()
                    .anyMatch(decline -> decline.paymentId().equals(request.paymentId()));
    return sendRefund(planRefund(request, isDeclined));
  }

  /**
   * Uploads the pending payments, finishes an interrupted load or refund, reconciles the payments
   * with the statement, and settles and refunds the declined ones. It also refreshes the bank's
   * keys, terms and time, the payee certificate, the allowances with their tickets, and the deny
   * list.
   */
  public SyncResult synchronize() throws IOException {
    return synchronize(PacketCarrier.NONE);
  }

  /** As {@link #synchronize()}, and also uploads the packets of {@code carrier}. */
  public SyncResult synchronize(PacketCarrier carrier) throws IOException {
    return synchronize(carrier, null);
  }

  /**
   * As {@link #synchronize(PacketCarrier)}, and loads {@code topUp} in the same exchange. {@link
   * SyncResult#resumedWrite} has the outcome. A top-up that a failure interrupts is finished by the
   * next synchronization, and while that or any other write is unanswered, {@code topUp} is
   * ignored.
   */
  public SyncResult synchronize(PacketCarrier carrier, @Nullable AllowanceRequest topUp)
      throws IOException {
    device.updateStore(new RestoreGuard(device)::stopSpendingIfRestored);
    if (topUp != null) {
      requirePermission(!wallet.findAddedDevice().isPresent(), "load money");
      if (!device.store().runTransaction(Schema.BANK_INFO::find).isPresent()) {
        refreshBankInfo();
      }
      writes.storeTopUp(wallet.getId(), topUp);
    }
    boolean hasKeptLoad = tryStoreKeptLoad();
    BankWrite load = writes.findSendableTopUp().orElse(null);
    List<PaymentRecord> changed = new ArrayList<>();
    Exchange exchange = exchangeEverything(carrier, load, changed);
    WalletSync sync = exchange.last();
    // Before the refusal, because a claim needs no credential.
    recovery.fileClaims();
    try {
      sync.requireAnswer();
    } catch (ApiException e) {
      recovery.handleRefusal(e);
      throw e;
    }
    if (load != null && writes.hasUnansweredMerge()) {
      readForgottenPayments();
    }
    IssuedAllowance issued = exchange.first().findIssuedAllowance();
    if (load != null && issued != null) {
      writes.finishLoad(load, issued);
      uploadUnloads();
    }
    UnavailableShards unavailable = new UnavailableShards();
    SyncResult.ResumedWrite resumedWrite = writes.resumeAllWrites(unavailable);
    if (resumedWrite != SyncResult.ResumedWrite.NONE
        && resumedWrite != SyncResult.ResumedWrite.POSTPONED) {
      // A load may have signed unloads, and a copy of this wallet may have used its allowance.
      exchangeEverything(carrier, null, changed).last().requireAnswer();
    }
    if (hasKeptLoad) {
      recordKeptLoad(resumedWrite);
    }
    // A renewal that the balance cannot fund takes two loads.
    boolean hasSecondLoad =
        (issued != null || resumedWrite == SyncResult.ResumedWrite.COMPLETED) && tryStoreKeptLoad();
    if (hasSecondLoad) {
      if (writes.hasUnansweredMerge()) {
        readForgottenPayments();
      }
      recordKeptLoad(writes.resumeAllWrites(unavailable));
      exchangeEverything(carrier, null, changed).last().requireAnswer();
    }
    Balance balance = hasSecondLoad ? null : exchange.first().findBalance();
    if (balance != null) {
      writes.raiseSequence(balance.requestSequence());
    }
    allowances.refreshTickets();
    List<Problem> refundRefusals = recovery.repeatRefunds();
    DeviceDeclines declines = new DeviceDeclines(device, client);
    if (mayRefund()) {
      uploader.uploadDeclinedPayments(client);
      refundRefusals.addAll(sendDueRefunds(unavailable, changed::add));
    } else {
      declines.reportDueRefunds();
    }
    unavailable.throwIfAnyFailed();
    changed.removeIf(record -> record.awaitsVerdict() && !record.onStatement());
    return new SyncResult(
        changed,
        issued != null && resumedWrite == SyncResult.ResumedWrite.NONE
            ? SyncResult.ResumedWrite.COMPLETED
            : resumedWrite,
        refundRefusals,
        declines.listDeclines(),
        issued != null || resumedWrite != SyncResult.ResumedWrite.COMPLETED ? balance : null);
  }

  /** Uploads every pending payment once, and returns those that got a verdict. */
  public List<PaymentRecord> uploadPayments() throws IOException {
    Set<ByteBuffer> sentPackets = new HashSet<>();
    List<PaymentRecord> decided = new ArrayList<>();
    if (wallet.listPendingPayments().isEmpty()) {
      // A revocation or a restore may have voided a verdict.
      refreshBankInfo();
    }
    for (List<byte[]> packets = takeUnsent(List.of(), sentPackets);
        !packets.isEmpty();
        packets = takeUnsent(List.of(), sentPackets)) {
      WalletSync sync = new WalletSync(wallet, allowances, Goal.VERDICTS);
      sync.run(syncClient, packets);
      decided.addAll(sync.listChangedPayments());
    }
    decided.removeIf(PaymentRecord::awaitsVerdict);
    return decided;
  }

  /** Reads and stores the bank's keys, currency and limits. */
  public BankInfo refreshBankInfo() throws IOException {
    BankInfo bank = gateways.execute(PublicCalls.getKeys());
    wallet.storeBankInfo(bank);
    return bank;
  }

  /** Reads and stores the bank's deny list if it has changed. It needs no credential. */
  public void refreshDenyList() throws IOException {
    long checksum =
        wallet.findDenyList().map(DenyList::getChecksum).orElse(DenyList.EMPTY_CHECKSUM);
    Optional.ofNullable(gateways.execute(PublicCalls.getDenyList(checksum)).denyList())
        .ifPresent(wallet::addDenyList);
  }

  /** Reads the balance, and measures the error of the device's clock against the bank's time. */
  public Balance getBalance(Consistency consistency) throws IOException {
    return askBank(consistency == Consistency.STRONG ? Goal.STRONG_BALANCE : Goal.AVAILABLE_BALANCE)
        .requireBalance();
  }

  /** Reads a page of the bank's statement, oldest first. A null {@code cursor} is its start. */
  public StatementPage getStatement(@Nullable Cursor cursor, int limit) throws IOException {
    return client.execute(calls -> calls.getStatement(cursor, limit));
  }

  /** It reads the balance first, so that a wallet without funds sends no load. */
  private boolean tryStoreKeptLoad() {
    if (!device.store().runTransaction(rows -> new KeptAmount(device, rows).isLoadDue())) {
      return false;
    }
    try {
      if (!device.store().runTransaction(Schema.BANK_INFO::find).isPresent()) {
        refreshBankInfo();
      }
      return writes.storeKeptLoad(getBalance(Consistency.AVAILABLE));
    } catch (IOException | ApiException ignored) {
      // The packets may still get through, and the next synchronization loads.
      return false;
    }
  }

  private void recordKeptLoad(SyncResult.ResumedWrite outcome) {
    boolean isRefused = outcome == SyncResult.ResumedWrite.REFUSED;
    device.updateStore(rows -> new KeptAmount(device, rows).recordAttempt(isRefused));
  }

  private void uploadUnloads() {
    try {
      uploader.completeUnloads();
    } catch (IOException | ApiException ignored) {
      // The load is complete, and the next synchronization uploads what it replaced.
    }
  }

  private WalletSync askBank(Goal goal) throws IOException {
    WalletSync sync = new WalletSync(wallet, allowances, goal);
    sync.run(syncClient, List.of());
    return sync;
  }

  /** Repeats while a response has made new packets, as a revocation or a refused ticket does. */
  private Exchange exchangeEverything(
      PacketCarrier carrier, @Nullable BankWrite load, List<PaymentRecord> changed)
      throws IOException {
    Set<ByteBuffer> sentPackets = new HashSet<>();
    List<byte[]> packets = takeUnsent(carrier.listPackets(), sentPackets);
    List<byte[]> firstPackets = packets;
    // The status may be read before the packets are decided, and would then lack a forgotten
    // payment.
    boolean needsLaterStatus =
        device
            .store()
            .runTransaction(rows -> new TicketBooks(device, rows).mayHaveForgotten(firstPackets));
    int exchangeCount = 0;
    WalletSync first = new WalletSync(wallet, allowances, Goal.EVERYTHING);
    if (load != null) {
      first.carryLoad(load);
    }
    WalletSync sync;
    do {
      sync = exchangeCount == 0 ? first : new WalletSync(wallet, allowances, Goal.EVERYTHING);
      try {
        sync.run(syncClient, packets);
      } finally {
        carrier.storeVerdicts(sync.listVerdicts(), sync.getRetryAfter());
      }
      changed.addAll(sync.listChangedPayments());
      packets = takeUnsent(List.of(), sentPackets);
      exchangeCount++;
    } while ((!packets.isEmpty() || (needsLaterStatus && exchangeCount == 1))
        && sync.getRetryAfter().isZero());
    return new Exchange(first, sync);
  }

  /** Returns the own and then the carried packets that {@code sentPackets} lacks, and adds them. */
  private List<byte[]> takeUnsent(List<byte[]> carried, Set<ByteBuffer> sentPackets) {
    return Stream.concat(
            wallet.listPendingPayments().stream().map(PaymentRecord::packet), carried.stream())
        .filter(packet -> sentPackets.add(ByteBuffer.wrap(packet)))
        .collect(toList());
  }

  /** The result's {@code mayUnload} is false if the store may lack payments that the bank has. */
  private Balance readFunds() throws IOException {
    uploadSignedPayments();
    Balance funds = askBank(Goal.LOAD).requireBalance();
    try {
      readForgottenPayments();
      return funds;
    } catch (IOException | ApiException e) {
      if (writes.hasUnansweredMerge()) {
        throw e;
      }
      // The statement needs every shard, and a load that merges nothing only the wallet's own.
      return new Balance(
          funds.wallet(),
          funds.balance(),
          funds.escrow(),
          funds.lowerBound(),
          funds.requestSequence(),
          funds.bankTimeMillis(),
          /* mayUnload= */ false);
    }
  }

  /**
   * In the bank's sums, a payment that it has not decided can hide a forgotten one, whose serial an
   * unload would reuse.
   */
  private void uploadSignedPayments() {
    try {
      if (device.hasSigningCounter() && hasPendingSignedPayment()) {
        uploadPayments();
      }
    } catch (IOException | ApiException ignored) {
      // The next synchronization uploads them.
    }
  }

  private boolean hasPendingSignedPayment() {
    return wallet.listPendingPayments().stream()
        .anyMatch(record -> record.direction() != Direction.RECEIVED);
  }

  /** Beside a payment that the bank has not decided, only the statement shows a forgotten one. */
  private void readForgottenPayments() throws IOException {
    if (!device.hasSigningCounter()) {
      return;
    }
    boolean hasFailedUpload = hasPendingSignedPayment();
    if (hasFailedUpload) {
      // The statement's version does not follow the wallet's own payments.
      device.updateStore(Schema.STATEMENT_VERSION::delete);
    }
    if (hasFailedUpload
        || device
            .store()
            .runTransaction(rows -> new StoredVersions(device, rows).hasPaymentWithoutOutcome())) {
      WalletSync sync = new WalletSync(wallet, allowances, Goal.EVERYTHING);
      sync.disableShardRetries();
      sync.run(syncClient, List.of());
      sync.requireAnswer();
    }
  }

  private IssuedAllowance sendLoad(LoadRequest request, Balance earlierFunds) throws IOException {
    Balance funds =
        writes.resumeUnansweredWrite() == SyncResult.ResumedWrite.NONE ? earlierFunds : readFunds();
    return writes.sendNew(
        rows -> new Unloader(device, rows).planLoad(request, funds),
        funds.requestSequence(),
        IssuedAllowance.class);
  }

  /** Passes each refunded payment to {@code onRefunded}, and returns the bank's refusals. */
  private List<Problem> sendDueRefunds(
      UnavailableShards unavailable, Consumer<PaymentRecord> onRefunded) throws IOException {
    List<Problem> refusals = new ArrayList<>();
    for (PaymentRecord record :
        device.store().runTransaction(rows -> new PaymentHistory(rows).listDueRefunds())) {
      BankWrite.Refund refund =
          planRefund(
              RefundRequest.of(record.getPayment(), record.getRefundDue()), /* isDeclined= */ true);
      if (unavailable.shouldSkip(refund.request())
          || writes.hasUnansweredRefund(record.computeId())) {
        continue;
      }
      try {
        sendRefund(refund);
        onRefunded.accept(readAgain(record));
      } catch (ApiException e) {
        if (e.hasCode(ErrorCode.UNAVAILABLE)) {
          unavailable.recordFailure(refund.request(), e);
          writes.deferUnansweredRefund();
        } else if (WriteSender.isDefiniteRefusal(refund, e)) {
          refusals.add(e.getProblem());
        } else {
          throw e;
        }
      }
    }
    return refusals;
  }

  private BankWrite.Refund planRefund(RefundRequest request, boolean isDeclined) {
    RefundId id =
        isDeclined
            ? DeclineRefunds.generateId(request.paymentId(), device.random())
            : RefundId.generate(device.random());
    return new BankWrite.Refund(request.refundId() == null ? request.withId(id) : request);
  }

  private RefundResult sendRefund(BankWrite.Refund refund) throws IOException {
    return writes.sendNew(rows -> refund, /* bankSequence= */ 0, RefundResult.class);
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

  private PaymentRecord readAgain(PaymentRecord record) {
    return device.store().runTransaction(rows -> Schema.PAYMENTS.get(rows, record.computeId()));
  }
}
