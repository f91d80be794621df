package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.policy.Controls;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.StoredPolicy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.BankInfo;
import org.offpay.cluster.config.DocumentType;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.PutDocumentOnce;
import org.offpay.ledger.api.query.CheckHasDeposits;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.document.ClusterDocuments;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.transport.Futures;

/**
 * The policy, kept as a cluster document whose version 0 is the default of the release that created
 * the bank.
 */
public final class Policies {
  public static final DocumentType<StoredPolicy> DOCUMENT_TYPE =
      DocumentType.ofJson(DocumentType.OPAQUE_POLICY.name(), StoredPolicy.class);

  /** The shard that stores the document. */
  static final int SHARD = 0;

  private static final long ADOPTION_TIMEOUT_MILLIS = 4_000;
  private static final long ADOPTION_POLL_MILLIS = 50;

  private final BankContext bank;
  private final DocumentWatcher<StoredPolicy> document;
  private final CompletableFuture<?> firstPoll;

  /** Every sync response has its version. */
  private volatile @Nullable CachedInfo cachedInfo;

  private record CachedInfo(OnlineKeys keys, Policy policy, BankInfo info) {}

  Policies(BankContext bank) {
    this.bank = bank;
    StoredPolicy initial =
        StoredPolicy.createInitial(bank.getKeys().getRing().requiresTicketSupport());
    ClusterDocuments documents = bank.ledger().getDocuments();
    document = documents.watchDocument(DOCUMENT_TYPE, initial);
    documents.acceptProvisionalCopies(document);
    firstPoll = documents.waitForFirstPoll();
  }

  /** Completes within seconds of the gateway's start. Requests wait for it instead of failing. */
  public CompletableFuture<?> waitForFirstPoll() {
    return firstPoll;
  }

  /** Returns the newest known version, or throws {@code unavailable}. It needs no shard. */
  public Policy getCachedPolicy() {
    return getCachedVersion().policy();
  }

  public VersionedPolicy getCachedVersion() {
    return describeVersion(
        document.findConfirmed().orElseThrow(() -> new ApiException(BankContext.UNCONFIRMED)));
  }

  public BankInfo getBankInfo() {
    return findBankInfo().orElseThrow(() -> new ApiException(BankContext.UNCONFIRMED));
  }

  /** Returns nothing until the cluster has confirmed this gateway's policy, currency and keys. */
  public Optional<BankInfo> findBankInfo() {
    if (cachedInfo == null
        && (document.findConfirmed().isEmpty() || bank.getKeyWatcher().findConfirmed().isEmpty())) {
      return Optional.empty();
    }
    OnlineKeys keys = bank.getKeys();
    VersionedPolicy version = getCachedVersion();
    // A phone would enter amounts in a currency that is about to be replaced.
    if (Boolean.FALSE.equals(version.currencyConfirmed())) {
      return Optional.empty();
    }
    Policy policy = version.policy();
    CachedInfo cached = cachedInfo;
    if (cached == null || !cached.keys().equals(keys) || !cached.policy().equals(policy)) {
      cached =
          new CachedInfo(
              keys,
              policy,
              BankInfo.of(
                  keys.getPublicKeys(),
                  policy.currency(),
                  policy.allowanceLimits(),
                  policy.sealingTickets(),
                  policy.expiryMarginMillis()));
      cachedInfo = cached;
    }
    return Optional.of(cached.info());
  }

  /** Reads the latest committed version. */
  public CompletableFuture<VersionedPolicy> readPolicy() {
    return document.refresh().thenApply(Policies::describeVersion);
  }

  /**
   * As {@link #readPolicy}, with the version that a new update must name. A restore by release
   * 0.6.0 has kept the backup's, whereas later ones continue at their time in milliseconds. A
   * version above 100 counts as skipped already, or two versions would name one policy.
   */
  public CompletableFuture<VersionedPolicy> readPolicyForUpdate() {
    return readPolicy()
        .thenCompose(
            latest ->
                !bank.isRestored()
                        || computeUpdateVersion(latest.version(), true) == latest.version()
                    ? completedFuture(latest)
                    : checkIsRecovering()
                        .thenApply(
                            isRecovering ->
                                new VersionedPolicy(
                                    computeUpdateVersion(latest.version(), isRecovering),
                                    latest.policy())));
  }

  static long computeUpdateVersion(long storedVersion, boolean isRecovering) {
    return isRecovering && storedVersion <= VersionedPolicy.MAX_LOST_VERSION_COUNT
        ? storedVersion + VersionedPolicy.MAX_LOST_VERSION_COUNT
        : storedVersion;
  }

  private static VersionedPolicy describeVersion(Versioned<StoredPolicy> stored) {
    return new VersionedPolicy(
        stored.version(), stored.value().toPolicy(), stored.value().currencyConfirmed());
  }

  public CompletableFuture<VersionedPolicy> updatePolicy(VersionedPolicy requested, String actor) {
    return document
        .refresh()
        .thenCompose(
            current ->
                // The second condition covers the repetition of an update that was stored.
                current.version() == 0 || requested.version() == 0
                    ? new FirstPolicyGuard(bank.ledger(), document)
                        .runUpdate(() -> applyUpdate(current, requested, actor))
                    : applyUpdate(current, requested, actor));
  }

  private CompletableFuture<VersionedPolicy> applyUpdate(
      Versioned<StoredPolicy> stored, VersionedPolicy requested, String actor) {
    byte[] requestDigest = Sha256.computeDigest(ApiJson.write(requested));
    return skipLostVersions(stored, requested)
        .thenCompose(
            current ->
                storePolicy(
                    current,
                    resolveOptionalFields(current.value().toPolicy(), requested),
                    requestDigest,
                    actor));
  }

  /**
   * After a restore, skips the lost versions before that of {@code requested}, so that the latest
   * update applies in any order. Returns the document that is current afterwards.
   */
  private CompletableFuture<Versioned<StoredPolicy>> skipLostVersions(
      Versioned<StoredPolicy> current, VersionedPolicy requested) {
    StoredPolicy stored = current.value();
    StoredPolicy.LostVersions remaining = stored.findLostVersionsFrom(requested.version());
    if (remaining != null && !remaining.equals(stored.lostVersions())) {
      return tryReplaceDocument(
              current.version(),
              StoredPolicy.of(stored.toPolicy(), remaining, stored.hasConfirmedCurrency()))
          .thenCompose(latest -> skipLostVersions(latest, requested));
    }
    // A restore by release 0.6.0 has kept the version, so the lost ones are still ahead.
    if (requested.version() <= current.version()
        || requested.version() - current.version() > VersionedPolicy.MAX_LOST_VERSION_COUNT) {
      return completedFuture(current);
    }
    return checkIsRecovering()
        .thenCompose(
            isRecovering ->
                isRecovering
                    ? tryReplaceDocument(current.version(), stored)
                        .thenCompose(latest -> skipLostVersions(latest, requested))
                    : completedFuture(current));
  }

  private CompletableFuture<Boolean> checkIsRecovering() {
    return bank.ledger()
        .callShard(SHARD, new ReadRestoreStatus())
        .thenApply(ReadRestoreStatus.Result::isRecovering);
  }

  /** Returns the latest document, also if another update has replaced {@code version} first. */
  private CompletableFuture<Versioned<StoredPolicy>> tryReplaceDocument(
      long version, StoredPolicy content) {
    return Futures.recoverRefusal(
        bank.ledger()
            .callShard(SHARD, createPut(version, content))
            .thenCompose(done -> document.refresh()),
        RefusalCode.VERSION_CONFLICT,
        document::refresh);
  }

  private static PutDocument createPut(long version, StoredPolicy content) {
    return new PutDocument(DOCUMENT_TYPE.name(), version, DOCUMENT_TYPE.encoder().apply(content));
  }

  private CompletableFuture<VersionedPolicy> storePolicy(
      Versioned<StoredPolicy> current, VersionedPolicy update, byte[] requestDigest, String actor) {
    VersionedPolicy updated = selectAnswer(current, update);
    boolean isRepeated = current.value().findLostVersionsFrom(update.version()) != null;
    PutDocument put =
        createPut(
            isRepeated ? current.version() : update.version(), current.value().applyUpdate(update));
    return checkUpdate(current, put.expectedVersion(), update.policy(), isRepeated)
        .thenCompose(
            checked ->
                new ThresholdApprovals(bank.ledger())
                    .requireApproval(
                        current.version(), current.value().toPolicy(), update.policy(), actor))
        .handle(
            (unused, error) ->
                error == null
                        || describeVersion(current)
                            .equals(new VersionedPolicy(update.version() + 1, update.policy()))
                    ? null
                    : FinalRefusals.requireRefusal(error))
        .thenCompose(
            refusal ->
                bank.ledger().callShard(SHARD, new PutDocumentOnce(requestDigest, put, refusal)))
        .thenCompose(done -> document.refresh())
        // A gateway that starts without shard 0 takes the policy from the other nodes.
        .thenCompose(
            latest ->
                bank.ledger()
                    .getDocuments()
                    .announceVersion(document, latest.version())
                    .thenCompose(
                        adoptions ->
                            Objects.equals(current.value().controls(), latest.value().controls())
                                ? completedFuture(null)
                                : waitForShards(latest.version())))
        .thenApply(unused -> updated);
  }

  /**
   * Lets the caller's next request meet the new controls. A shard that is down adopts them when it
   * has a leader again.
   */
  private CompletableFuture<Void> waitForShards(long version) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ADOPTION_TIMEOUT_MILLIS);
    return CompletableFuture.allOf(
        IntStream.range(0, bank.ledger().getTopology().getActiveShardCount())
            .mapToObj(shard -> waitForShard(shard, version, deadlineNanos))
            .toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Done> waitForShard(int shard, long version, long deadlineNanos) {
    return bank.ledger()
        .callShard(shard, new ReadExpiry(), ADOPTION_TIMEOUT_MILLIS)
        .handle(
            (state, error) ->
                error != null
                    || state.policyVersion() >= version
                    || System.nanoTime() - deadlineNanos > 0)
        .thenCompose(
            isDone ->
                isDone
                    ? completedFuture(new Done())
                    : CompletableFuture.runAsync(
                            () -> {},
                            CompletableFuture.delayedExecutor(
                                ADOPTION_POLL_MILLIS, TimeUnit.MILLISECONDS))
                        .thenCompose(unused -> waitForShard(shard, version, deadlineNanos)));
  }

  /**
   * A new update may build on the answer, so that must have no lost version, and the policy of its
   * version.
   */
  private static VersionedPolicy selectAnswer(
      Versioned<StoredPolicy> current, VersionedPolicy update) {
    if (current.value().findLostVersionsFrom(update.version()) != null) {
      return new VersionedPolicy(current.version() + 1, update.policy());
    }
    StoredPolicy.LostVersions lost = current.value().lostVersions();
    return lost != null && update.version() < lost.end()
        ? describeVersion(current)
        : new VersionedPolicy(update.version() + 1, update.policy());
  }

  /** A {@link RefusalException} from here becomes the final answer to the update. */
  private CompletableFuture<?> checkUpdate(
      Versioned<StoredPolicy> current, long expectedVersion, Policy next, boolean isRepeated) {
    return Futures.captureError(
        () -> {
          if (current.version() != expectedVersion) {
            throw new RefusalException(
                RefusalCode.VERSION_CONFLICT,
                "the policy is at version " + current.version() + ", not " + expectedVersion);
          }
          if (isRepeated
              && current.value().hasConfirmedCurrency()
              && !next.currency().equals(current.value().currency())) {
            throw new RefusalException(
                RefusalCode.VERSION_CONFLICT,
                "the update is from before a restore, and has another currency than the confirmed one");
          }
          return checkGuaranteeChange(current.value().guarantee(), next.guarantee())
              .thenCompose(unused -> checkCurrencyChange(current.value(), next.currency()))
              .thenCompose(unused -> checkTicketChange(current.value().toPolicy(), next));
        });
  }

  /**
   * The guarantee wallet's shard remembers what was compensated; another wallet would pay again.
   */
  private CompletableFuture<?> checkGuaranteeChange(
      @Nullable Guarantee current, @Nullable Guarantee next) {
    if (current == null || (next != null && next.wallet().equals(current.wallet()))) {
      return completedFuture(new Done());
    }
    RefusalException refusal =
        new RefusalException(
            RefusalCode.POLICY_VIOLATION,
            "guarantee.wallet must remain "
                + current.wallet()
                + "; set its caps to 0 to stop compensation");
    // A wallet that does not exist has paid nothing, so a mistyped id can be corrected.
    CompletableFuture<Done> check =
        bank.ledger()
            .callHomeShard(current.wallet(), new ReadWallet(current.wallet()))
            .thenCompose(state -> CompletableFuture.failedFuture(refusal));
    return Futures.recoverRefusal(
        check, RefusalCode.UNKNOWN_WALLET, () -> completedFuture(new Done()));
  }

  /**
   * These fields change only with their meaning, so they stay absent while gateways are upgraded.
   */
  private static VersionedPolicy resolveOptionalFields(Policy current, VersionedPolicy requested) {
    Policy next = requested.policy();
    if (next.sealingTickets() == null || next.hasSealingTickets() == current.hasSealingTickets()) {
      next = next.withSealingTickets(current.sealingTickets());
    }
    long marginMillis =
        (next.expiryMarginMillis() == null ? current : next).getEffectiveExpiryMarginMillis();
    next =
        next.withExpiryMarginMillis(
            marginMillis == Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS ? null : marginMillis);
    Controls controls = (next.controls() == null ? current : next).getEffectiveControls();
    next = next.withControls(controls.equals(Controls.NONE) ? null : controls);
    return new VersionedPolicy(requested.version(), next, requested.currencyConfirmed());
  }

  private CompletableFuture<?> checkTicketChange(Policy current, Policy next) {
    return next.hasSealingTickets() && !current.hasSealingTickets()
        ? TicketSupport.requireSupport(bank.ledger(), bank.getKeys().getRing())
        : completedFuture(current);
  }

  /** Deposits are in minor units, so those that are repeated before a lost currency stay right. */
  private CompletableFuture<?> checkCurrencyChange(StoredPolicy current, Currency next) {
    if (current.currency().equals(next)) {
      return completedFuture(current);
    }
    CompletableFuture<Boolean> mayBeLost =
        current.hasConfirmedCurrency() ? completedFuture(false) : checkIsRecovering();
    return mayBeLost.thenCompose(
        isLost -> isLost ? completedFuture(null) : requireEmptyLedger(current.currency()));
  }

  private CompletableFuture<Void> requireEmptyLedger(Currency current) {
    return bank.callAllShards(new CheckHasDeposits())
        .thenAccept(
            answers -> {
              if (answers.contains(true)) {
                throw new RefusalException(
                    RefusalCode.POLICY_VIOLATION,
                    "the currency cannot change: the ledger has held " + current.code());
              }
            });
  }
}
