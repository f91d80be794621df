package org.offpay.node.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.consensus.GroupOptions;
import org.offpay.consensus.GroupStatus;
import org.offpay.consensus.Membership;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.RaftHost;
import org.offpay.consensus.RepairCounters;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.PaymentScreening;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.FlushOutbox;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.query.ExpiryState;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ScanQuery;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.SnapshotQuery;
import org.offpay.ledger.store.Archive;
import org.offpay.ledgerclient.shard.NotLeaderException;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardHandler;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.node.proposal.AdmissionLimit;
import org.offpay.node.proposal.EntryTiming;
import org.offpay.node.proposal.ProposedEntry;
import org.offpay.node.proposal.Proposer;
import org.offpay.node.verdict.VerdictResources;
import org.offpay.node.verdict.VerdictService;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.StorageException;
import org.offpay.transport.Futures;
import org.offpay.transport.ResponseBatch;
import org.offpay.transport.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replica of one shard. Thread-safe; only construction and {@link #close} block. */
public final class ShardReplica implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);
  private static final long TICK_INTERVAL_MILLIS = 1_000;
  private static final long CUT_POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_CUT_POLLS = 150;

  /** The approximate memory of one query of a batch, with its reply. */
  private static final int BATCHED_QUERY_BYTES = 512;

  /** Bounds how long screening a frame can occupy the network thread. */
  private static final int MAX_INLINE_CHECK_PAYMENTS = 1024;

  /** Bounds how long the new payments of a call wait for the archive reads of its old copies. */
  private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A leader commits an entry every second, and a slow disk delays that by a few. */
  private static final long MAX_TIME_AGE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final String EXPORT_ONLY_DETAIL =
      "the shard is export-only after a recovery override: create a backup, and restore it";

  private final int shard;
  private final ReplicaResources resources;
  private final ShardClient shardClient;
  private final AdmissionLimit paymentLimit;
  private final AdmissionLimit commandLimit;
  private final AdmissionLimit queryLimit;
  private final AdmissionLimit scanLimit;
  private final Timekeeper timekeeper;
  private final Proposer proposer;
  private final LedgerStateMachine stateMachine;
  private final RaftGroup<ProposedEntry> group;
  private final ScheduledExecutorService scheduler;
  private final TransferSender transferSender;
  private final RepairCounters repairCounters;
  private final ReplicaBackup backup;
  private volatile List<Integer> memberIds;
  private final VerdictService verdicts;

  /** Starts the replica. Its recovery and the load of its snapshot continue in the background. */
  public ShardReplica(
      int shard,
      Topology topology,
      ReplicaDirectory directory,
      RaftHost host,
      ShardClient shardClient,
      ReplicaResources resources,
      VerdictResources verdictResources,
      TimeLowerBound timeLowerBound,
      Supplier<SetExpiryMargin> marginSource,
      StoreLimits storeLimits)
      throws IOException {
    this.shard = shard;
    this.resources = resources;
    this.shardClient = shardClient;
    memberIds = topology.getShard(shard).replicas();
    repairCounters = host.getRepairCounters(shard);
    paymentLimit = new AdmissionLimit("the unanswered payments of shard " + shard, 32 << 20);
    commandLimit = new AdmissionLimit("the unanswered commands of shard " + shard, 32 << 20);
    queryLimit = new AdmissionLimit("the unanswered queries of shard " + shard, 16 << 20);
    scanLimit = new AdmissionLimit("the unanswered scans of shard " + shard, 256 << 10);
    FileUtils.deleteDirectory(directory.getBackupDirectory().toFile());
    proposer =
        new Proposer(resources.queryExecutor, shardClient.getStageTimers(), resources.entryPacer);
    stateMachine =
        new LedgerStateMachine(
            shard,
            topology.foundingShardCount(),
            resources.databaseEnvironment,
            resources.ledgerMemory,
            directory.getStoreDirectory(),
            proposer,
            timeLowerBound,
            storeLimits);
    verdicts =
        new VerdictService(
            verdictResources,
            stateMachine::getLedger,
            payments -> screenAndDecide(payments, LOOKUP_TIMEOUT_NANOS),
            this::requireLeader,
            shardClient.getStageTimers());
    stateMachine.setLeadershipCondition(verdicts::isTableCurrent);
    try {
      group =
          host.startGroup(
              new GroupOptions(
                  shard,
                  directory.getRaftDirectory(),
                  createMembership(topology.getShard(shard)),
                  /* isNewGroup= */ false),
              stateMachine);
    } catch (RuntimeException e) {
      verdicts.close();
      stateMachine.close();
      throw e;
    }
    backup =
        new ReplicaBackup(
            directory.getBackupDirectory(),
            stateMachine::getStore,
            stateMachine::getCurrentIndex,
            System::nanoTime);
    timekeeper =
        new Timekeeper(
            group,
            stateMachine,
            new InheritedTime(shard, shardClient),
            timeLowerBound,
            marginSource);
    proposer.start("proposer-" + shard, group, this::selectEntryFormat, this::createTiming);
    scheduler = CriticalThreads.createScheduler("transfers-" + shard);
    transferSender =
        new TransferSender(shard, stateMachine::getLedger, this::executeTransferStep, scheduler);
    scheduler.scheduleWithFixedDelay(
        this::runPeriodicTasks, TICK_INTERVAL_MILLIS, TICK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** See {@link ShardHandler#answerPayments}. */
  public CompletableFuture<SignedDecisions> answerPayments(VerdictRequest request) {
    requireCompleteHistory();
    return serveCall(
        paymentLimit,
        request.payments().length,
        () -> {
          requireLeader();
          return verdicts.answerPayments(request);
        });
  }

  /** See {@link ShardHandler#decidePayments}. Copies of recorded payments do not reach the log. */
  public CompletableFuture<long[]> decidePayments(ByteBuffer payments) {
    return decidePayments(payments, Long.MAX_VALUE).thenApply(this::requireNoDeferral);
  }

  /** See {@link ShardHandler#decideOrDeferPayments}. */
  public CompletableFuture<long[]> decideOrDeferPayments(ByteBuffer payments) {
    return decidePayments(payments, LOOKUP_TIMEOUT_NANOS);
  }

  private CompletableFuture<long[]> decidePayments(ByteBuffer payments, long lookupTimeoutNanos) {
    requireCompleteHistory();
    return serveCall(
        paymentLimit,
        payments.remaining(),
        () -> {
          byte[] copy = new byte[payments.remaining()];
          payments.get(copy);
          return screenAndDecide(copy, lookupTimeoutNanos);
        });
  }

  /** Makes a caller that does not know {@link Decision#DEFERRED} repeat the whole batch. */
  private long[] requireNoDeferral(long[] decisions) {
    if (Arrays.stream(decisions).anyMatch(decision -> decision == Decision.DEFERRED)) {
      throw new RpcException(
          RpcException.Reason.OVERLOADED,
          "shard " + shard + ": the leader has yet to fetch the record of a payment's serial");
    }
    return decisions;
  }

  private CompletableFuture<long[]> screenAndDecide(byte[] payments, long lookupTimeoutNanos) {
    requireLeader();
    long startNanos = System.nanoTime();
    return screenPayments(payments)
        .thenCompose(
            screening ->
                decideScreenedPayments(payments, screening, startNanos, lookupTimeoutNanos));
  }

  /** See {@link ShardHandler#executeRequest}. */
  public CompletableFuture<Reply> executeRequest(ShardRequest<?> request, byte[] encoded) {
    if (!isNeededForBackup(request)) {
      requireCompleteHistory();
    }
    if (request instanceof Command<?> command) {
      return serveCall(commandLimit, encoded.length, () -> submitCommand(command, encoded));
    }
    if (request instanceof ReportBacklog) {
      return serveCall(queryLimit, encoded.length, this::answerLegacyReport);
    }
    if (request instanceof ConfirmTime confirmation) {
      return serveCall(commandLimit, encoded.length, () -> confirmTime(confirmation));
    }
    if (request instanceof SnapshotQuery<?> query) {
      return serveCall(scanLimit, encoded.length, () -> queryCut(query, MAX_CUT_POLLS));
    }
    if (request instanceof ScanQuery<?> query) {
      return serveCall(scanLimit, encoded.length, () -> scanWhenCurrent(query));
    }
    if (request instanceof Query<?> query) {
      return serveCall(
          queryLimit, encoded.length, () -> proposer.submitRead(() -> executeQuery(query)));
    }
    return serveCall(commandLimit, encoded.length, () -> flushOutbox((FlushOutbox) request));
  }

  /** Executes queries that need no scan, after one read barrier. */
  public CompletableFuture<List<Reply>> executeQueries(List<Query<?>> queries) {
    requireCompleteHistory();
    return serveCall(
        queryLimit,
        queries.size() * BATCHED_QUERY_BYTES,
        () -> proposer.submitRead(() -> queries.stream().map(this::executeQuery).toList()));
  }

  /** Makes the group converge to the replicas and the preferred leader in {@code topology}. */
  public void updateTopology(Topology topology) {
    memberIds = topology.getShard(shard).replicas();
    group.setDesiredMembership(createMembership(topology.getShard(shard)));
  }

  public RaftGroup<?> getGroup() {
    return group;
  }

  public ReplicaBackup getBackup() {
    return backup;
  }

  /** Reads a document as far as this replica has applied the log. It needs no leader. */
  public CompletableFuture<Document> readAppliedDocument(GetDocument query) {
    return readLedger(
        ledger -> (Document) ((Reply.Success) ledger.query(query)).result(),
        resources.queryExecutor);
  }

  public RepairCounters getRepairCounters() {
    return repairCounters;
  }

  public long getTransferFailureCount() {
    return transferSender.getFailureCount();
  }

  public ShardState getState() {
    return stateMachine.getState();
  }

  public long getLatestFraudMillis() {
    return stateMachine.getLedger().getLatestFraudMillis();
  }

  public ExpiryState getExpiryState() {
    return stateMachine.getExpiryState();
  }

  /** Returns how far this node's wall clock is ahead of the confirmed time of a current replica. */
  public long getClockGapMillis() {
    long confirmedMillis = stateMachine.getLedger().getClockState().confirmedMillis();
    return confirmedMillis > 0 && group.getStatus().caughtUp()
        ? System.currentTimeMillis() - confirmedMillis
        : 0;
  }

  public List<AdmissionLimit> getAdmissionLimits() {
    return List.of(paymentLimit, commandLimit, queryLimit, scanLimit);
  }

  public ReplicaStatus getStatus() {
    GroupStatus status = group.getStatus();
    ShardState state = getState();
    return new ReplicaStatus(
        shard,
        status.role(),
        status.term(),
        status.leaderId().isPresent() ? status.leaderId().getAsInt() : null,
        status.memberIds(),
        status.commitIndex(),
        status.appliedIndex(),
        status.caughtUp() && !isFormatChangePending(),
        status.awaitedNodeIds(),
        status.detail().isEmpty() ? describeShardProblem() : status.detail(),
        state.paymentCount(),
        state.creditCount(),
        state.outboxAgeMillis(),
        status.syncMillis(),
        status.missingBytes());
  }

  private String describeShardProblem() {
    return group.isExportOnly() ? EXPORT_ONLY_DETAIL : "";
  }

  private CompletableFuture<PaymentScreening> screenPayments(byte[] payments) {
    boolean isSmall = payments.length <= MAX_INLINE_CHECK_PAYMENTS * Decision.PAYMENT_LENGTH;
    PaymentScreening screening =
        isSmall ? stateMachine.getLedger().tryScreenPayments(payments) : null;
    return screening != null
        ? CompletableFuture.completedFuture(screening)
        : readLedger(ledger -> ledger.screenPayments(payments), resources.copyExecutor);
  }

  private CompletableFuture<long[]> decideScreenedPayments(
      byte[] payments, PaymentScreening screening, long startNanos, long lookupTimeoutNanos) {
    BooleanSupplier isOverdue = () -> System.nanoTime() - startNanos > lookupTimeoutNanos;
    CompletableFuture<long[]> storedDecisions =
        screening.possibleCopyIndexes().isEmpty()
            ? CompletableFuture.completedFuture(screening.decisions())
            : readLedger(
                ledger -> ledger.findStoredDecisions(payments, screening, isOverdue),
                resources.copyExecutor);
    return storedDecisions.thenCompose(
        decisions -> {
          shardClient.getStageTimers().recordStage(Stage.LOOKUP, System.nanoTime() - startNanos);
          return proposer.submitPayments(payments, decisions, screening.matchingIndexes());
        });
  }

  /** Until the next tick has put the format in the log, the loss of a member would withhold it. */
  private boolean isFormatChangePending() {
    int format = group.getCommonEntryFormat();
    return format >= EntryFormat.V3
        && group.isLeader()
        && stateMachine.getLedger().getAppliedFormatVersion() < format;
  }

  /** An export-only shard keeps its time, from which a restore tells phones what may be lost. */
  private EntryTiming createTiming(long majorityTimeMillis) {
    return group.isExportOnly()
        ? new EntryTiming(stateMachine.getLedger().getClockState().timeMillis(), List.of())
        : timekeeper.createTiming(majorityTimeMillis);
  }

  /** Replies carry the shard's time, which stops with the commits, and phones adopt that time. */
  private Reply executeQuery(Query<?> query) {
    if (!stateMachine.hasCurrentTime(MAX_TIME_AGE_NANOS) && !isNeededForBackup(query)) {
      throw new NotLeaderException(OptionalInt.empty());
    }
    return stateMachine.getLedger().query(query);
  }

  private static boolean isNeededForBackup(ShardRequest<?> request) {
    return request instanceof CutSnapshot
        || request instanceof SnapshotQuery<?>
        || request instanceof ReadShard
        || request instanceof GetDocument;
  }

  /** A shard that has lost commits would reuse their serials, transfer sequences and key ids. */
  private void requireCompleteHistory() {
    if (group.isExportOnly()) {
      throw new RpcException(
          RpcException.Reason.OVERLOADED, "shard " + shard + ": " + EXPORT_ONLY_DETAIL);
    }
  }

  /** A format that is in the log already stays in use while a member is down. */
  private int selectEntryFormat() {
    return Math.max(
        stateMachine.getLedger().getAppliedFormatVersion(), group.getCommonEntryFormat());
  }

  private <T> CompletableFuture<T> serveCall(
      AdmissionLimit limit, int payloadBytes, Supplier<CompletableFuture<T>> call) {
    return limit
        .admitCall(payloadBytes, call)
        .exceptionally(
            error -> {
              throw new CompletionException(translateError(Futures.unwrapError(error)));
            });
  }

  /** Makes the client retry whatever another replica, or this one later, could answer. */
  private Throwable translateError(Throwable error) {
    if (error instanceof ReplicaUnavailableException unavailable) {
      return unavailable.getReason() == ReplicaUnavailableException.Reason.OVERLOADED
          ? new RpcException(
              RpcException.Reason.OVERLOADED, "shard " + shard + ": " + error.getMessage())
          : new NotLeaderException(group.getLeaderId());
    }
    if (error instanceof Archive.UnavailableException) {
      return new RpcException(
          RpcException.Reason.OVERLOADED, "shard " + shard + ": " + error.getMessage());
    }
    boolean isStopping =
        error instanceof StorageException
            || error instanceof RejectedExecutionException
            || group.getStatus().role() == ReplicaRole.FAILED;
    return isStopping ? new NotLeaderException(OptionalInt.empty()) : error;
  }

  private CompletableFuture<Reply> submitCommand(Command<?> command, byte[] encoded) {
    requireLeader();
    requireEntryFormat(command);
    Optional<byte[]> claimedPayment = findClaimedPayment(command);
    if (claimedPayment.isPresent()) {
      // Applying it reads this record, and would wait for a segment that no member may have yet.
      return CompletableFuture.runAsync(
              () -> stateMachine.getLedger().requireStoredDecision(claimedPayment.get()),
              resources.copyExecutor)
          .thenCompose(unused -> proposer.submitCommand(command, encoded));
    }
    Command<?> uncapped = command instanceof IssueCappedAllowance capped ? capped.issue() : command;
    return uncapped instanceof IssueAllowance issue
        ? submitWithinLimit(issue, () -> proposer.submitCommand(command, encoded))
        : proposer.submitCommand(command, encoded);
  }

  /** Returns the signed payment that {@code command} compares with the record of its serial. */
  private static Optional<byte[]> findClaimedPayment(Command<?> command) {
    Command<?> filing = command instanceof HoldClaim hold ? hold.claim() : command;
    if (filing instanceof FileClaim claim) {
      return Optional.of(claim.signedPayment());
    }
    return filing instanceof ExcludePayment exclusion
        ? Optional.of(exclusion.signedPayment())
        : Optional.empty();
  }

  /** A retry gets its stored answer even at the limit, because its money may be in escrow. */
  private CompletableFuture<Reply> submitWithinLimit(
      IssueAllowance issue, Supplier<CompletableFuture<Reply>> proposal) {
    AllowanceLimit limit = resources.allowanceLimit;
    Optional<String> fullNode = limit.findFullNode(memberIds);
    if (fullNode.isEmpty()) {
      return proposal.get();
    }
    return readLedger(ledger -> ledger.isSequenceUsed(issue), resources.queryExecutor)
        .thenCompose(
            isRetry ->
                isRetry
                    ? proposal.get()
                    : CompletableFuture.completedFuture(
                        limit.refuseAllowance(shard, fullNode.get())));
  }

  private CompletableFuture<Reply> answerLegacyReport() {
    requireLeader();
    long confirmedMillis = stateMachine.getLedger().getClockState().confirmedMillis();
    return CompletableFuture.completedFuture(
        new Reply.Success(new ReportBacklog.Result(confirmedMillis)));
  }

  private CompletableFuture<Reply> confirmTime(ConfirmTime request) {
    requireLeader();
    long previousMillis = stateMachine.getLedger().getClockState().confirmedMillis();
    AdvanceClock command = timekeeper.createConfirmation(request);
    Reply reply = new Reply.Success(new ConfirmTime.Result(command.wallMillis(), previousMillis));
    return submitCommand(command, ShardCodec.encodeRequest(command)).thenApply(done -> reply);
  }

  private CompletableFuture<Reply> flushOutbox(FlushOutbox request) {
    requireLeader();
    return transferSender.flushOutbox(request.destinationShard()).thenApply(Reply.Success::new);
  }

  /** Waits briefly for the epoch, since a follower cuts it after the leader has confirmed it. */
  private CompletableFuture<Reply> queryCut(SnapshotQuery<?> query, int remainingPolls) {
    if (getState().snapshotEpoch() >= query.epoch() || remainingPolls == 0) {
      return readLedger(ledger -> ledger.query(query), resources.auditExecutor);
    }
    Executor delayed =
        CompletableFuture.delayedExecutor(
            CUT_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);
    return CompletableFuture.completedFuture(remainingPolls - 1)
        .thenComposeAsync(polls -> queryCut(query, polls), delayed);
  }

  private CompletableFuture<Reply> scanWhenCurrent(ScanQuery<?> query) {
    return proposer
        .submitRead(() -> query)
        .thenCompose(
            unused ->
                readLedger(
                    ledger -> ledger.query(query),
                    ResponseBatch.groupTasks(resources.scanExecutor)));
  }

  private <T> CompletableFuture<T> readLedger(Function<Ledger, T> reader, Executor executor) {
    return CompletableFuture.supplyAsync(() -> reader.apply(stateMachine.getLedger()), executor);
  }

  @SuppressWarnings("unchecked") // The ledger answers a command with its result type.
  private <R> CompletableFuture<R> executeTransferStep(int targetShard, Command<R> command) {
    requireLeader();
    if (targetShard != shard) {
      return shardClient.call(targetShard, command);
    }
    return submitCommand(command, ShardCodec.encodeRequest(command))
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refusal refusal) {
                throw new RefusalException(refusal.code(), refusal.message());
              }
              return (R) ((Reply.Success) reply).result();
            });
  }

  private void runPeriodicTasks() {
    try {

      if (group.isLeader()) {
        proposer.requestOptionalTick();
        if (!group.isExportOnly()) {
          transferSender.flushPendingOutboxes();
        }
      }
      backup.deleteIfAbandoned(resources.auditExecutor);
    } catch (RuntimeException e) {
      // A failed or replaced store stops this replica only, not the process.
      LOGGER.warn("Cannot run the periodic tasks of shard {}", shard, e);
    }
  }

  private void requireLeader() {
    if (!group.isLeader()) {
      throw new NotLeaderException(group.getLeaderId());
    }
  }

  /** Fails with {@code OVERLOADED}, the reason that clients of every release retry on this node. */
  private void requireEntryFormat(Command<?> command) {
    int requiredFormat = command.getRequiredFormat();
    if (stateMachine.getLedger().getAppliedFormatVersion() < requiredFormat) {
      proposer.requestTick();
      throw new RpcException(
          RpcException.Reason.OVERLOADED,
          "%s requires log entry format %d, which shard %d writes once all of its nodes are upgraded"
              .formatted(command.getClass().getSimpleName(), requiredFormat, shard));
    }
  }

  static Membership createMembership(Topology.Shard placement) {
    return new Membership(
        Stream.concat(Stream.of(placement.preferredLeader()), placement.replicas().stream())
            .distinct()
            .toList());
  }

  @Override
  public void close() {
    scheduler.shutdown();
    verdicts.close();
    group.close();
    proposer.close();
    stateMachine.close();
  }
}
