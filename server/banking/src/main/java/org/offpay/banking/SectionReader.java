package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.DenyListUpdate;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.ledger.api.query.ReadStatementSources;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.ReadConsistency;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncSection.BalanceRead;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.protocol.sync.WalletVersions;

/**
 * The ledger reads for the signed section of one sync request. The status is read while its
 * signature is verified, so that it shares a dispatch with its packets, but no result is released
 * before.
 */
public class SectionReader {
  private static final HttpCall CALL = new HttpCall("POST", PublicEndpoints.SYNC_PATH, new byte[0]);

  private final BankOperations bank;
  private final SyncSection.Claims claims;
  private final WalletId wallet;
  private final SignedRequest request;
  private final CompletableFuture<Boolean> signatureCheck;

  /** The status, with what it was computed from. */
  public record StatusRead(
      SyncStatus status, ReadSyncState.Result state, @Nullable DenyList denyList) {
    public @Nullable DenyList findDenyListUpdate(SyncHoldings holdings) {
      return holdings.versions().lacksDenyList(status.versions()) ? denyList : null;
    }

    public @Nullable Long findDenyListDate() {
      return denyList == null ? null : denyList.getIssuedAtMillis();
    }
  }

  /**
   * The shards that may have entries after a phone's cursor.
   *
   * @param version the statement's, read before any scan
   * @param shards null for all
   */
  public record StatementPlan(long version, int shardCount, @Nullable Set<Integer> shards) {
    public boolean isEmpty() {
      return shards != null && shards.isEmpty();
    }

    boolean includesShard(int shard) {
      return shards == null || shards.contains(shard);
    }
  }

  public SectionReader(
      BankOperations bank, SyncSection section, CompletableFuture<Boolean> signatureCheck) {
    this.bank = bank;
    this.signatureCheck = signatureCheck;
    claims = section.claims();
    wallet = claims.wallet();
    request =
        new SignedRequest(
            new WalletAuthorization(
                wallet, claims.key(), claims.expiresAtMillis(), 0, section.signature()),
            CALL);
  }

  /** Asks the home shard alone. The result is null if the section reads no status. */
  public CompletableFuture<@Nullable StatusRead> readStatus() {
    if (!claims.readsStatus() || isKnownInvalid()) {
      return releaseResult(completedFuture(null));
    }
    ReadSyncState query = new ReadSyncState(wallet, claims.key().toBytes());
    return releaseResult(
        request
            .hideUnknownWallet(bank.context().ledger().callHomeShard(wallet, query))
            .thenCombine(bank.denyLists().readUpdate(Optional.empty()), this::createStatus));
  }

  /** The result is null if the section reads no balance. */
  public CompletableFuture<@Nullable SyncBalance> readBalance() {
    if (claims.balanceRead() == BalanceRead.NONE) {
      return completedFuture(null);
    }
    ReadConsistency consistency =
        claims.balanceRead() == BalanceRead.STRONG
            ? ReadConsistency.CONSISTENT
            : ReadConsistency.AVAILABLE_SHORT_TIMEOUT;
    return releaseResult(completedFuture(request))
        .thenCompose(verified -> bank.wallets().readOwnBalance(verified, consistency))
        .thenApply(
            read ->
                new SyncBalance(
                    read.bankTimeMillis(),
                    read.balance(),
                    read.escrow(),
                    read.requestSequence(),
                    read.lowerBound()));
  }

  public @Nullable PayeeIdentity findIdentityUpdate(StatusRead read, SyncHoldings holdings) {
    return holdings.versions().lacksIdentity(read.status().versions())
        ? bank.enrolments()
            .certifyPayee(wallet, read.state().profile(), read.state().device())
            .withSalesBlocked(read.state().blocksSales())
        : null;
  }

  public CompletableFuture<@Nullable AllowancePage> readAllowanceUpdate(
      StatusRead read, SyncHoldings holdings) {
    if (!holdings.versions().lacksAllowances(read.status().versions())) {
      return completedFuture(null);
    }
    return read.state().device() == null
        ? bank.allowances().listAllowances(wallet, 0).thenApply(page -> page)
        : completedFuture(new AllowancePage(List.of(), null));
  }

  /**
   * Finds what to scan for the statement after {@code holdings}. It waits for every shard, so that
   * no scan is started while the statement would fail anyway.
   *
   * @param isSeller whether the home shard is to note the wallet's sources of credits
   */
  public CompletableFuture<StatementPlan> planStatement(
      StatusRead read, SyncHoldings holdings, boolean isSeller) {
    LedgerClient ledger = bank.context().ledger();
    int shardCount = read.state().shardCount();
    long heldVersion = holdings.versions().statement();
    CompletableFuture<List<Integer>> transit = ledger.listOwingShards(wallet, shardCount);
    if (!isSeller) {
      return transit.thenApply(
          owingShards -> new StatementPlan(read.state().transferTotal(), shardCount, null));
    }
    // In this order, because a credit that has left its outbox is on the home shard by then.
    return transit.thenCompose(
        owingShards ->
            ledger
                .callHomeShard(wallet, new ReadStatementSources(wallet, heldVersion))
                .thenApply(
                    home -> {
                      if (home.sourceShards() == null || home.shardCount() != shardCount) {
                        return new StatementPlan(home.version(), home.shardCount(), null);
                      }
                      Set<Integer> shards = new HashSet<>(owingShards);
                      shards.addAll(home.sourceShards());
                      if (!shards.isEmpty() || home.version() != heldVersion) {
                        shards.add(wallet.shard());
                      }
                      return new StatementPlan(home.version(), shardCount, shards);
                    }));
  }

  /** An added device gets only its own entries. */
  public CompletableFuture<@Nullable StatementPage> readStatementUpdate(
      StatusRead read, SyncHoldings holdings, StatementPlan plan) {
    StatementQuery query =
        StatementQuery.of(parseCursor(holdings.statementCursor()), holdings.statementLimit())
            .withDevice(read.state().device() == null ? null : DeviceId.of(claims.key()));
    return bank.statements()
        .readUnnamedPage(wallet, query, plan.shardCount(), plan::includesShard)
        .thenApply(page -> page);
  }

  private StatusRead createStatus(ReadSyncState.Result state, DenyListUpdate update) {
    request.checkSigner(state.profile(), state.device(), state.timeMillis());
    List<SyncStatus.Usage> usages =
        state.allowances().stream()
            .map(use -> new SyncStatus.Usage(use.firstSerial(), use.unspent(), use.decidedCount()))
            .toList();
    SortedMap<Long, Integer> signingKeyIds = new TreeMap<>();
    int signingKeyId = bank.context().getKeys().getSigner().keyId();
    usages.forEach(usage -> signingKeyIds.put(usage.firstSerial(), signingKeyId));
    DenyList denyList = update.denyList();
    WalletVersions versions =
        new WalletVersions(
            denyList == null ? WalletVersions.UNKNOWN : denyList.getChecksum(),
            WalletVersions.markIdentity(
                bank.enrolments().computeIdentityVersion(wallet, state.profile(), claims.key()),
                state.blocksSales()),
            WalletVersions.digestAllowances(signingKeyIds),
            state.transferTotal());
    return new StatusRead(new SyncStatus(state.timeMillis(), versions, usages), state, denyList);
  }

  private boolean isKnownInvalid() {
    return signatureCheck.isCompletedExceptionally() || !signatureCheck.getNow(true);
  }

  /**
   * Hides even the failure of {@code read} from a caller without a valid signature. It waits for
   * the read in any case, so the request's share of the byte budget covers it.
   */
  private <T extends @Nullable Object> CompletableFuture<T> releaseResult(
      CompletableFuture<T> read) {
    return read.handle((result, error) -> signatureCheck)
        .thenCompose(check -> check)
        .thenCompose(
            isValid -> {
              if (!isValid) {
                throw new ApiException(
                    ErrorCode.UNAUTHENTICATED, "the section's signature does not match its claims");
              }
              return read;
            });
  }

  private static @Nullable Cursor parseCursor(String text) {
    try {
      return text.isEmpty() ? null : Cursor.parse(text);
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "statement_cursor: " + e.getMessage());
    }
  }
}
