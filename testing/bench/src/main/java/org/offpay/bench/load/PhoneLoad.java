package org.offpay.bench.load;

import static org.offpay.bench.history.HistoryClock.NEVER;
import static org.offpay.bench.plan.PhoneTable.NONE;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.bench.check.Check;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.http.Attempt;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.http.PhoneSession;
import org.offpay.bench.http.UploadOperation;
import org.offpay.bench.http.WalletQuery;
import org.offpay.bench.load.PhoneHoldings.StatementPosition;
import org.offpay.bench.plan.PhoneTable;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.bench.setup.AllowanceIssuer;
import org.offpay.client.SyncHandler.Need;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.transport.Futures;

/**
 * Starts the phones of the timed run, and records what they get and how long they wait.
 * Thread-safe.
 */
final class PhoneLoad {
  /** The sizes of a shipped phone's first and later pages. */
  private static final int FIRST_STATEMENT_LIMIT = 256;

  private static final int LATER_STATEMENT_LIMIT = 1_000;

  private final RunContext context;
  private final History history;
  private final GatewayClient client;
  private final UploadLog uploadLog;
  private final TrafficStatistics statistics;
  private final long startMicros;
  private final AllowanceIssuer issuer;
  private final PhoneHoldings holdings;

  PhoneLoad(
      RunContext context,
      GatewayClient client,
      UploadLog uploadLog,
      TrafficStatistics statistics,
      long startMicros) {
    this.context = context;
    this.client = client;
    this.uploadLog = uploadLog;
    this.statistics = statistics;
    this.startMicros = startMicros;
    history = context.history();
    issuer = new AllowanceIssuer(context.wallets(), history, client, NEVER);
    holdings =
        new PhoneHoldings(
            context.wallets(),
            history,
            Objects.requireNonNullElse(
                context.fixture().getConnection().fetchBankInfo().version(),
                WalletVersions.UNKNOWN));
  }

  /** Uploads one request, with the balance, the statement and the top-up that its phone needs. */
  CompletableFuture<?> startUploader(int request, long scheduledMicros) {
    PhoneTable phones = history.plan().phones();
    int wallet = phones.wallets()[request];
    int allowance = phones.allowances()[request];
    Wait wait =
        new Wait(scheduledMicros - startMicros, uploadLog.getSchedule().isMeasured(request));
    PhoneSession phone =
        UploadOperation.openSession(client, history, uploadLog, request, scheduledMicros);
    Function<AllowanceIssuer.@Nullable Load, CompletableFuture<Void>> synchronize =
        load ->
            phone.synchronize(
                wallet == NONE
                    ? null
                    : new Query(
                        wallet,
                        phones.balanceReads()[request],
                        phones.statementReads()[request],
                        allowance != NONE,
                        load,
                        wait));
    return (allowance == NONE
            ? synchronize.apply(null)
            : recordTopUp(issuer.issueAllowance(allowance, phone, synchronize), wait))
        .thenRun(() -> recordWait(wait, statistics::recordPhone));
  }

  /** Starts a phone that only reads its balance. */
  CompletableFuture<?> startReader(int read, long scheduledMicros) {
    Wait wait = new Wait(scheduledMicros - startMicros, /* isMeasured= */ true);
    return client
        .openSession(null)
        .synchronize(
            new Query(
                history.timedReads().getWallet(read), read, NONE, /* topsUp= */ false, null, wait));
  }

  /** Starts a phone that only requests an allowance. */
  CompletableFuture<?> startRequester(int allowance, long scheduledMicros) {
    return recordTopUp(
        issuer.issueAllowance(allowance, client.openSession(null)),
        new Wait(scheduledMicros - startMicros, /* isMeasured= */ true));
  }

  private CompletableFuture<Void> recordTopUp(CompletableFuture<?> issue, Wait wait) {
    return issue
        .thenRun(() -> recordWait(wait, statistics::recordAllowance))
        .exceptionally(
            error -> {
              context
                  .violations()
                  .add(Check.ESCROW, String.valueOf(Futures.unwrapError(error).getMessage()));
              return null;
            });
  }

  private void recordWait(Wait wait, WaitRecorder recorder) {
    if (wait.isMeasured) {
      recorder.recordWait(wait.sendMicros, HistoryClock.getMicros() - startMicros);
    }
  }

  /** A phone's scheduled time in the run, and whether its latency counts. */
  private record Wait(long sendMicros, boolean isMeasured) {}

  private interface WaitRecorder {
    void recordWait(long sendMicros, long endMicros);
  }

  /**
   * As in the shipped wallet, a top-up goes with the status and a balance, and it and a statement
   * need HTTPS.
   */
  private final class Query implements WalletQuery {
    private final int wallet;
    private final Wait wait;
    private final AllowanceIssuer.@Nullable Load load;
    private int balanceRead;
    private int statementRead;
    private boolean needsFunds;
    private StatementPosition position;
    private int statementLimit = FIRST_STATEMENT_LIMIT;

    Query(
        int wallet,
        int balanceRead,
        int statementRead,
        boolean topsUp,
        AllowanceIssuer.@Nullable Load load,
        Wait wait) {
      this.load = load;
      this.wallet = wallet;
      this.balanceRead = balanceRead;
      this.statementRead = statementRead;
      this.wait = wait;
      needsFunds = topsUp;
      position =
          statementRead == NONE ? StatementPosition.START : holdings.getStatementPosition(wallet);
    }

    @Override
    public Need getNeed() {
      if (needsFunds || statementRead != NONE) {
        return Need.UPDATES;
      }
      return balanceRead == NONE ? Need.NONE : Need.SECTION;
    }

    @Override
    public @Nullable SyncHoldings createHoldings() {
      return getNeed() == Need.UPDATES
          ? holdings.createHoldings(
              wallet, statementRead == NONE ? 0 : statementLimit, position.cursor())
          : null;
    }

    @Override
    public SyncSection signSection(@Nullable DatagramToken token, @Nullable SyncHoldings held) {
      SyncSection.BalanceRead funds =
          needsFunds ? SyncSection.BalanceRead.AVAILABLE : SyncSection.BalanceRead.NONE;
      return context
          .wallets()
          .signSection(
              wallet,
              getNeed() == Need.UPDATES,
              balanceRead == NONE ? funds : SyncSection.BalanceRead.STRONG,
              token,
              held);
    }

    @Override
    public SyncExtensions createExtensions() {
      SyncExtensions extensions =
          statementRead == NONE
              ? SyncExtensions.EMPTY
              : SyncExtensions.EMPTY.with(SyncExtensions.Tag.CREDITS_IN_TRANSIT, new byte[0]);
      return load == null || load.isAnswered()
          ? extensions
          : extensions.with(SyncExtensions.Tag.LOAD, load.signForSynchronization().encode());
    }

    @Override
    public boolean handleResponse(SyncResponse response, Attempt attempt) {
      SyncUpdates updates;
      try {
        updates = SyncUpdates.decode(response.updates());
      } catch (IOException exception) {
        fail("got malformed updates: " + exception.getMessage());
        return true;
      }
      if (load != null && !load.isAnswered() && updates.load() != null) {
        load.recordAnswer(updates.load(), attempt.endMicros());
      }
      SyncBalance balance = response.balance();
      if (balance != null) {
        needsFunds = false;
        if (balanceRead != NONE) {
          recordRead(balanceRead, attempt, balance.balance(), balance.escrow());
          recordWait(wait, statistics::recordRead);
          balanceRead = NONE;
        }
      }
      if (response.status() != null) {

        holdings.storeVersions(response.bankVersion(), response.status());
      }
      boolean hasPage = statementRead != NONE && storePage(updates.statement(), attempt);
      SyncRefusal refusal = response.refusal();
      if (refusal == null ? balanceRead != NONE || needsFunds : !isTransient(refusal.reason())) {
        fail("got no answer, and the refusal " + refusal);
      }
      return getNeed() == Need.NONE || (hasPage && refusal == null);
    }

    @Override
    public void fail(String cause) {
      context
          .violations()
          .add(Check.READ, "a read of wallet " + history.getWalletId(wallet) + " " + cause);
      balanceRead = NONE;
      statementRead = NONE;
      needsFunds = false;
    }

    /**
     * Returns whether the response had a page. The last one must hold all that preceded its
     * request.
     */
    private boolean storePage(@Nullable StatementPage page, Attempt attempt) {
      if (page == null) {
        return false;
      }
      position = position.addPage(page);
      statementLimit = LATER_STATEMENT_LIMIT;
      if (!page.hasMore()) {
        recordRead(statementRead, attempt, position.balance(), position.escrow());
        holdings.storeStatementPosition(wallet, position);
        statementRead = NONE;
      }
      return true;
    }

    private void recordRead(int read, Attempt attempt, long balance, long escrow) {
      history
          .timedReads()
          .recordRead(
              read,
              new BalanceRead(
                  wallet,
                  attempt.gateway(),
                  attempt.startMicros(),
                  attempt.endMicros(),
                  balance,
                  escrow));
    }

    private static boolean isTransient(SyncRefusal.Reason reason) {
      return switch (reason) {
        case OVERLOADED, UNAVAILABLE, REQUEST_EXPIRED -> true;
        case UNAUTHENTICATED, REQUEST_TOO_LARGE, INVALID_REQUEST -> false;
      };
    }
  }
}
