package org.offpay.wallet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.client.SyncClient;
import org.offpay.client.SyncHandler;
import org.offpay.client.SyncHandler.Need;
import org.offpay.client.WalletCalls;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncLoad;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncSection.BalanceRead;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.wallet.store.StoreTransaction;

/** A wallet's side of one call of the {@link SyncClient}. It stores each response on arrival. */
final class WalletSync implements SyncHandler {
  /** What a call asks for, beside verdicts. */
  enum Goal {
    VERDICTS(false, BalanceRead.NONE),
    AVAILABLE_BALANCE(false, BalanceRead.AVAILABLE),
    STRONG_BALANCE(false, BalanceRead.STRONG),
    /** The balance, and everything but the statement. */
    LOAD(true, BalanceRead.AVAILABLE),
    EVERYTHING(true, BalanceRead.NONE);

    private final boolean readsStatus;
    private final BalanceRead balanceRead;

    Goal(boolean readsStatus, BalanceRead balanceRead) {
      this.readsStatus = readsStatus;
      this.balanceRead = balanceRead;
    }
  }

  /** A receipt that is dated later than this was decided earlier, under a clock since corrected. */
  private static final long MAX_DECISION_DELAY_MILLIS = 10_000;

  private final Wallet wallet;
  private final Device device;
  private final AllowanceRefresher allowances;
  private final Goal goal;

  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<PaymentRecord> changedPayments = new ArrayList<>();
  private int appliedVerdictCount;
  private Need need;

  /** Whether a datagram has shown that the bank has other keys or terms than the phone. */
  private boolean lacksBankInfo;

  private boolean retriesShards = true;
  private int expiryCount;
  private int tokenKeyId;
  private @Nullable SyncStatus latestStatus;
  private StoredVersions.@Nullable StatementPosition requestedPosition;
  private @Nullable Balance balance;
  private @Nullable ApiException refusal;
  private Duration retryAfter = Duration.ZERO;
  private @Nullable BankWrite load;
  private @Nullable IssuedAllowance issued;

  WalletSync(Wallet wallet, AllowanceRefresher allowances, Goal goal) {
    this.wallet = wallet;
    this.device = wallet.getDevice();
    this.allowances = allowances;
    this.goal = goal;
    boolean needsHttps =
        goal == Goal.LOAD
            || (goal == Goal.EVERYTHING && readVersions(StoredVersions::requiresHttps));
    if (goal == Goal.VERDICTS) {
      need = Need.NONE;
    } else {
      need = needsHttps ? Need.UPDATES : Need.SECTION;
    }
  }

  /** Makes the first answer that a shard is unavailable the call's refusal. */
  void disableShardRetries() {
    retriesShards = false;
  }

  /** Sends the stored {@code write} with the section, and reads the balance after it. */
  void carryLoad(BankWrite write) {
    load = write;
    need = Need.UPDATES;
  }

  /** Returns the answer to {@link #carryLoad}, which is not stored yet. */
  @Nullable IssuedAllowance findIssuedAllowance() {
    return issued;
  }

  @Nullable Balance findBalance() {
    return balance;
  }

  /** Runs the call. A refusal of the section is left to {@link #requireAnswer}. */
  void run(SyncClient client, List<byte[]> packets) throws IOException {
    try {
      retryAfter = client.synchronize(packets, this).retryAfter();
    } finally {
      // Without the new keys this is still safe: they reopen whatever they put in doubt.
      applyVerdicts();
      addLaterPayments();
    }
  }

  /** Throws the bank's refusal of the section, if any. */
  void requireAnswer() {
    if (refusal != null) {
      throw refusal;
    }
  }

  Balance requireBalance() {
    requireAnswer();
    return requireNonNull(balance);
  }

  /** Returns every verdict received, on anyone's packets. They are not verified. */
  List<Verdict> listVerdicts() {
    return verdicts;
  }

  List<PaymentRecord> listChangedPayments() {
    return changedPayments;
  }

  Duration getRetryAfter() {
    return retryAfter;
  }

  @Override
  public Need getNeed() {
    return lacksBankInfo ? Need.UPDATES : need;
  }

  @Override
  public SyncHoldings createHoldings(int maxStatementLimit) {
    return readVersions(
        stored -> {
          requestedPosition = stored.getStatementPosition();
          return stored.createHoldings(goal == Goal.EVERYTHING ? maxStatementLimit : 0);
        });
  }

  @Override
  public @Nullable SyncSection signSection(
      @Nullable DatagramToken token, @Nullable SyncHoldings holdings) {
    if (need == Need.NONE) {
      return null;
    }
    if (token != null) {
      tokenKeyId = token.getKeyId();
    }
    return new SyncSection.Claims(
            wallet.getId(),
            WalletKey.of(device.key()),
            getBankTimeMillis() + PublicEndpoints.MAX_REQUEST_LIFETIME_MILLIS / 2,
            goal.readsStatus,
            isLoadPending() ? BalanceRead.AVAILABLE : goal.balanceRead)
        .sign(wallet.getBankKeys().getBankId(), device.key(), token, holdings);
  }

  @Override
  public SyncExtensions createExtensions() {
    SyncExtensions extensions =
        goal == Goal.EVERYTHING && readVersions(StoredVersions::isSeller)
            ? SyncExtensions.EMPTY.with(SyncExtensions.Tag.CREDITS_IN_TRANSIT, new byte[0])
            : SyncExtensions.EMPTY;
    if (load == null || !isLoadPending()) {
      return extensions;
    }
    SyncLoad signed =
        new WalletCalls(
                wallet.getBankKeys().getBankId(), wallet.getId(), device.key(), getBankTimeMillis())
            .createSyncLoad(((BankWrite.IssueAllowance) load.operation()).terms(), load.sequence());
    return extensions.with(SyncExtensions.Tag.LOAD, signed.encode());
  }

  @Override
  public int countAllowances() {
    return device.store().runTransaction(rows -> (int) Schema.ALLOWANCES.scanAll(rows).count());
  }

  @Override
  public void handleResponse(SyncResponse response, boolean isDatagram) throws IOException {
    SyncUpdates updates = SyncUpdates.decode(response.updates());
    if (updates.load() != null && load != null) {
      issued = updates.load();
    }
    BankInfo bank = updates.bank();
    if (bank != null) {
      wallet.storeBankInfo(bank);
    }
    // A balance alone does not depend on the bank's keys.
    lacksBankInfo =
        isDatagram
            && (goal == Goal.VERDICTS || goal.readsStatus)
            && (lacksBankInfo
                || response.bankVersion() != readVersions(StoredVersions::getBankVersion));
    verdicts.addAll(UploadResult.decodeVerdicts(response.results()));
    if (lacksBankInfo) {
      return;
    }
    applyVerdicts();
    Need nextNeed = need;
    if (response.balance() != null) {
      storeBalance(response.balance());
      nextNeed = Need.NONE;
    }
    if (response.status() != null) {
      boolean isCurrent =
          isDatagram
              ? compareStatus(response.status(), updates.denyListIssuedAtMillis())
              : storeUpdates(response.status(), updates);
      nextNeed = isCurrent ? Need.NONE : Need.UPDATES;
    }
    if (response.refusal() != null) {
      // Any refusal but overload is repeated over HTTPS.
      Need repetition =
          response.refusal().reason() == SyncRefusal.Reason.OVERLOADED && need == Need.SECTION
              ? need
              : Need.UPDATES;
      nextNeed = shouldRepeat(response.refusal(), isDatagram) ? repetition : Need.NONE;
      if (nextNeed == Need.NONE) {
        refusal = new ApiException(requireProblem(updates.problem()));
      }
    }
    need = nextNeed;
  }

  private void applyVerdicts() {
    if (appliedVerdictCount < verdicts.size()) {
      changedPayments.addAll(
          wallet.applyVerdicts(
              verdicts.subList(appliedVerdictCount, verdicts.size()),
              VerdictApplier::applyCurrentVerdict));
      appliedVerdictCount = verdicts.size();
    }
  }

  /** Returns whether the phone has all that the bank has. */
  private boolean compareStatus(SyncStatus status, @Nullable Long denyListMillis) {
    return readVersions(
        stored -> {
          storeStatus(stored.rows(), status);
          WalletVersions held = stored.getVersions();
          WalletVersions bank = status.versions();
          if (denyListMillis != null) {
            new DenyListStore(device, stored.rows())
                .confirmDatagramList(denyListMillis, bank.denyList(), tokenKeyId);
          }
          return !(held.lacksDenyList(bank) && stored.drawDenyListRefresh())
              && !held.lacksIdentity(bank)
              && !held.lacksAllowances(bank)
              && !held.lacksStatement(bank);
        });
  }

  /** Returns whether the statement is complete, as far as the goal needs it. */
  private boolean storeUpdates(SyncStatus status, SyncUpdates updates) throws IOException {
    if (updates.denyList() != null) {
      wallet.addDenyList(updates.denyList());
    }
    device.updateStore(
        rows -> {
          if (updates.identity() != null) {
            new StoredAccount(device, rows).storeSynchronizedIdentity(updates.identity());
          }
          storeStatus(rows, status);
          Long listMillis = updates.denyListIssuedAtMillis();
          if (listMillis != null) {
            new DenyListStore(device, rows)
                .confirmGatewayList(listMillis, status.versions().denyList());
          }
        });
    if (updates.allowances() != null) {
      allowances.storeList(updates.allowances(), status.bankTimeMillis());
    } else if (goal == Goal.LOAD) {
      allowances.confirmList(status.bankTimeMillis());
    }
    StatementPage page = updates.statement();
    return readVersions(
        stored -> {
          boolean hasPage = page != null && stored.getStatementPosition().equals(requestedPosition);
          if (page != null && hasPage) {
            changedPayments.addAll(new StatementReconciler(device, stored.rows()).applyPage(page));
            stored.recordPage(page, status.versions());
          }
          stored.recordHttpsStatus(status.versions());
          if (page != null) {
            return hasPage && !page.hasMore();
          }
          // Beside new keys, the gateway has not looked for a seller's credits in transit.
          if (goal == Goal.EVERYTHING && updates.bank() != null && stored.isSeller()) {
            return false;
          }
          // New keys may hold a restore epoch, and new allowances a release.
          return goal != Goal.EVERYTHING
              || (updates.bank() == null && updates.allowances() == null)
              || !stored.getVersions().lacksStatement(status.versions());
        });
  }

  private void storeStatus(StoreTransaction rows, SyncStatus status) {
    new BankClock(device.clock(), rows).setCurrentTime(status.bankTimeMillis());
    new StoredAccount(device, rows).storeUsage(status.allowances(), List.of());
    latestStatus = status;
  }

  /** The status may have been read before the call's own payments were decided. */
  private void addLaterPayments() {
    SyncStatus status = latestStatus;
    if (status == null) {
      return;
    }
    Set<Payment> laterPayments = new HashSet<>();
    for (PaymentRecord record : changedPayments) {
      Verdict verdict = record.verdict();
      long delayMillis =
          verdict != null && verdict.isReceipt()
              ? verdict.decidedAtMillis() - status.bankTimeMillis()
              : 0;
      if (delayMillis > 0 && delayMillis < MAX_DECISION_DELAY_MILLIS) {
        laterPayments.add(record.getPayment());
      }
    }
    if (!laterPayments.isEmpty()) {
      device.updateStore(
          rows -> new StoredAccount(device, rows).storeUsage(status.allowances(), laterPayments));
    }
  }

  private void storeBalance(SyncBalance read) {
    setBankTime(read.bankTimeMillis());
    balance =
        new Balance(
            wallet.getId(),
            read.balance(),
            read.escrow(),
            read.isLowerBound(),
            read.requestSequence(),
            read.bankTimeMillis(),
            /* mayUnload= */ true);
  }

  /** Only HTTPS gives a final refusal, because it names the cause and has forward secrecy. */
  private boolean shouldRepeat(SyncRefusal refused, boolean isDatagram) {
    SyncRefusal.Reason reason = refused.reason();
    if (reason == SyncRefusal.Reason.REQUEST_EXPIRED) {
      setBankTime(refused.bankTimeMillis());
    }
    // The client paces these two, and gives up.
    if (isDatagram
        || reason == SyncRefusal.Reason.OVERLOADED
        || (reason == SyncRefusal.Reason.UNAVAILABLE && retriesShards)) {
      return true;
    }
    return reason == SyncRefusal.Reason.REQUEST_EXPIRED && ++expiryCount == 1;
  }

  private boolean isLoadPending() {
    return load != null && issued == null;
  }

  private long getBankTimeMillis() {
    return device
        .store()
        .runTransaction(rows -> new BankClock(device.clock(), rows).getCorrectedMillis());
  }

  private void setBankTime(long timeMillis) {
    device.updateStore(rows -> new BankClock(device.clock(), rows).setCurrentTime(timeMillis));
  }

  private <T> T readVersions(Function<StoredVersions, T> reader) {
    return device.store().runTransaction(rows -> reader.apply(new StoredVersions(device, rows)));
  }

  private static Problem requireProblem(@Nullable Problem problem) throws IOException {
    if (problem == null) {
      throw new IOException("the gateway refused the wallet's section without a problem document");
    }
    return problem;
  }
}
