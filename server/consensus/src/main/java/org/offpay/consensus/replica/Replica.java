package org.offpay.consensus.replica;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.GroupOptions;
import org.offpay.consensus.GroupStatus;
import org.offpay.consensus.Membership;
import org.offpay.consensus.Proposal;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.RepairCounters;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.consensus.ReplicatedStateMachine;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.jraft.JraftOptions;
import org.offpay.consensus.jraft.TickExecutor;
import org.offpay.consensus.log.CommittedEntries;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.consensus.recovery.IncarnationStore;
import org.offpay.consensus.recovery.MemberReport;
import org.offpay.consensus.recovery.RecoveryRounds;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.CriticalThreads;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.transport.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a replica. Its control thread starts and stops everything else. */
public final class Replica<P extends Proposal> implements RaftGroup<P> {
  private static final Logger logger = LoggerFactory.getLogger(Replica.class);
  private static final long TRANSFER_TIMEOUT_MILLIS = 3L * JraftOptions.ELECTION_TIMEOUT_MILLIS;

  private record Stop(ReplicaRole role, String detail) {}

  private final ReplicaContext context;
  private final ReplicatedStateMachine<P> stateMachine;
  private final ScheduledExecutorService controlThread;
  private final ReplicaStartup startup;
  private final ScrubRateLimiter scrubRateLimiter;
  private final RequestRouter router;
  private final RemovalDetector removalDetector;
  private final CompletableFuture<Stop> stopRequest = new CompletableFuture<>();
  private final CompletableFuture<Stop> termination = new CompletableFuture<>();

  /** Orders the periodic checks, which run on shared threads, with each other and with the stop. */
  private final Object checkLock = new Object();

  private volatile Membership desiredMembership;
  private volatile CompletableFuture<Void> transfer = CompletableFuture.completedFuture(null);

  /** Set before the library starts, because a sole member leads before the start returns. */
  private volatile @Nullable ActiveReplica<P> active;

  private volatile boolean isStarted;
  private volatile boolean isShutdownPlanned;

  public Replica(
      HostEnvironment host,
      GroupOptions options,
      ReplicatedStateMachine<P> stateMachine,
      ScrubRateLimiter scrubRateLimiter,
      RepairCounters repairCounters,
      BooleanSupplier isHostReady) {
    this.scrubRateLimiter = scrubRateLimiter;
    this.stateMachine = stateMachine;
    desiredMembership = options.membership();
    context =
        ReplicaContext.create(
            host,
            options,
            this::failReplica,
            stopRequest,
            stateMachine,
            repairCounters,
            isHostReady);
    controlThread = CriticalThreads.createScheduler("raft-" + options.groupId() + "-control");
    startup = new ReplicaStartup(context, () -> desiredMembership);
    router = new RequestRouter(context, startup);
    removalDetector = new RemovalDetector(context.channel());
  }

  public void start() {
    controlThread.execute(
        () -> {
          context.failureHandler().runOrFail(this::startRaft);
          schedulePeriodicChecks();
        });
    stopRequest.thenAcceptAsync(
        stop -> {
          synchronized (checkLock) {
            stopReplica(stop);
          }
        },
        controlThread);
  }

  /** Handles a request of another node on a network thread. */
  public CompletableFuture<byte[]> handleRequest(RequestHeader header, ByteBuf body) {
    checkNotStopped();
    context.channel().recordRequest(header);
    return router
        .routeRequest(header, body, isStarted ? active : null)
        .thenApply(
            response -> {
              // After a failed write the library still acknowledges a repeated append.
              checkNotStopped();
              return context.channel().encodeResponse(response);
            });
  }

  /** A connection from {@code caller} has closed. Does not block. */
  public void handleDisconnect(Identity caller) {
    findRunning().ifPresent(replica -> replica.handleDisconnect(caller));
  }

  public boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public void proposeEntry(ByteBuffer data, P proposal) {
    if (data.remaining() > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "data has " + data.remaining() + " bytes; the limit is " + MAX_ENTRY_BYTES);
    }
    if (isLeader()) {
      requireNonNull(active).proposeEntry(data, proposal);
    } else {
      proposal.fail(createNotLeaderError());
    }
  }

  @Override
  public CompletableFuture<Long> awaitReadIndex() {
    return isLeader()
        ? requireNonNull(active).awaitReadIndex()
        : CompletableFuture.failedFuture(createNotLeaderError());
  }

  @Override
  public Optional<ByteBuffer> readCommittedEntry(long index) {
    if (findRunning().isEmpty()) {
      throw createNotLeaderError();
    }
    return CommittedEntries.readData(startup.getStorage().getLogStorage(), index);
  }

  @Override
  public boolean isLeader() {
    ActiveReplica<P> replica = active;
    return replica != null && replica.isLeader() && !stopRequest.isDone();
  }

  @Override
  public OptionalInt getLeaderId() {
    return findRunning().map(ActiveReplica::findExpectedLeaderId).orElse(OptionalInt.empty());
  }

  @Override
  public long getMajorityTimeMillis() {
    ActiveReplica<P> replica = active;
    Members members = replica == null ? Members.NONE : replica.getMembers();
    return context.host().clocks().getMajorityTimeMillis(members.currentIds());
  }

  @Override
  public int getCommonEntryFormat() {
    ActiveReplica<P> replica = active;
    return replica == null ? FIRST_ENTRY_FORMAT : replica.getCommonEntryFormat();
  }

  @Override
  public GroupStatus getStatus() {
    Stop stop = stopRequest.getNow(null);
    if (stop != null) {
      boolean isDeleting = stop.role() == ReplicaRole.REMOVED && !isTerminated();
      return createInactiveStatus(
          isDeleting ? ReplicaRole.FOLLOWER : stop.role(), List.of(), stop.detail());
    }
    RecoveryRounds.Wait progress = startup.getProgress();
    return isStarted
        ? requireNonNull(active).getStatus()
        : createInactiveStatus(
            ReplicaRole.RECOVERING, progress.awaitedNodeIds(), progress.problem());
  }

  @Override
  public void setDesiredMembership(Membership membership) {
    desiredMembership = membership;
  }

  @Override
  public synchronized CompletableFuture<Void> transferLeadership() {
    if (transfer.isDone() && findRunning().filter(ActiveReplica::holdsLeadership).isPresent()) {
      transfer =
          new CompletableFuture<Void>().orTimeout(TRANSFER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    return transfer.copy();
  }

  @Override
  public CompletableFuture<Void> takeSnapshot() {
    return findRunning()
        .map(ActiveReplica::takeSnapshot)
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    PendingProposals.createNotLeaderError("the replica is not running")));
  }

  @Override
  public Map<String, Long> findChecksums(Path directory) {
    return findRunning().isEmpty()
        ? Map.of()
        : startup.getStorage().getSnapshots().findChecksums(directory);
  }

  @Override
  public Optional<RecoveryConsent> findAwaitedConsent() {
    return Optional.ofNullable(startup.getProgress().consent());
  }

  @Override
  public boolean grantConsent(RecoveryConsent consent) {
    if (!findAwaitedConsent().equals(Optional.of(consent))) {
      return false;
    }
    logger.info("The replica of group {} has received consent {}", getGroupId(), consent);
    startup.setConsent(consent);
    return true;
  }

  @Override
  public boolean isExportOnly() {
    return active != null
        && startup.getStorage().getVotes().getTerm() >= RecoveryRounds.EXPORT_ONLY_TERM;
  }

  @Override
  public long getSyncMillis() {
    ActiveReplica<P> replica = active;
    return replica == null ? 0 : replica.getSyncMillis();
  }

  @Override
  public void startShutdown() {
    isShutdownPlanned = true;
    stopRequest.complete(new Stop(ReplicaRole.CLOSED, ""));
  }

  @Override
  public void close() {
    stopRequest.complete(new Stop(ReplicaRole.CLOSED, ""));
    termination.join();
  }

  private void startRaft() throws IOException {
    Optional<Members> members = startup.prepareReplica();
    if (members.isPresent() && !stopRequest.isDone()) {
      ActiveReplica<P> replica = new ActiveReplica<>(context, startup.getStorage(), stateMachine);
      active = replica;
      replica.start(members.get(), desiredMembership);
      isStarted = true;
      Scrubber scrubber =
          new Scrubber(context, startup.getStorage(), replica, stateMachine, scrubRateLimiter);
      context
          .workers()
          .execute(() -> context.failureHandler().runOrFail(scrubber::scrubUntilStopped));
    }
  }

  private void schedulePeriodicChecks() {
    TickExecutor.PROCESS.execute(
        () -> {
          synchronized (checkLock) {
            if (!stopRequest.isDone()) {
              context.failureHandler().runOrFail(this::runPeriodicChecks);
              schedulePeriodicChecks();
            }
          }
        });
  }

  private void runPeriodicChecks() throws IOException {
    ActiveReplica<P> replica = findRunning().orElse(null);
    if (replica == null) {
      return;
    }
    startup.repairRecoveryRecord();
    CompletableFuture<Void> requestedTransfer = transfer;
    if (!replica.holdsLeadership()) {
      requestedTransfer.complete(null);
    } else if (!requestedTransfer.isDone()) {
      replica.resignLeadership();
    }
    replica.runPeriodicChecks(desiredMembership);
    if (removalDetector.pollRemoval(desiredMembership, startup.getStorage().getDurableTail())) {
      logger.info("This node has left group {} and deletes its replica", getGroupId());
      stopRequest.complete(new Stop(ReplicaRole.REMOVED, ""));
    }
  }

  private void failReplica(Throwable cause) {
    if (stopRequest.complete(new Stop(ReplicaRole.FAILED, cause.toString()))) {
      logger.error("The replica of group {} has stopped", getGroupId(), cause);
      if (ExceptionUtils.indexOfType(cause, CorruptStorageException.class) >= 0) {
        context.repairCounters().recordRepair(); // The restart discards the damaged file.
      }
      // On its own thread, so that the application may close the replica from the callback.
      ReplicaContext.createThreadFactory(context.options(), "failure")
          .newThread(() -> stateMachine.onFailure(cause))
          .start();
    }
  }

  private void stopReplica(Stop stop) {
    try {
      ActiveReplica<P> replica = active;
      if (replica != null) {
        if (stop.role() == ReplicaRole.FAILED) {
          context.failureHandler().runOrFail(() -> startup.getStorage().setFailureMarker(true));
        }
        replica.stop();
      }
      context.stopExecutors();
      startup.close();
      if (isShutdownPlanned && isStarted && stop.role() == ReplicaRole.CLOSED) {
        startup
            .getRestarts()
            .recordShutdown(
                requireNonNull(replica).getMembers(),
                startup.getStorage().getVotes().getPromises());
      }
      if (stop.role() == ReplicaRole.REMOVED) {
        deleteReplica();
      }
    } catch (IOException | RuntimeException e) {
      logger.error("Cannot release the files of group {}", getGroupId(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      controlThread.shutdown();
      termination.complete(stop);
    }
  }

  private void deleteReplica() throws IOException {
    Path recordFile = context.host().getRecordFile(getGroupId());
    if (recordFile != null) {
      Files.deleteIfExists(recordFile);
      Files.deleteIfExists(IncarnationStore.getFile(recordFile));
    }
    ReplicaStorage.deleteFiles(context.options().directory());
  }

  private Optional<ActiveReplica<P>> findRunning() {
    return isStarted && !stopRequest.isDone() ? Optional.ofNullable(active) : Optional.empty();
  }

  private void checkNotStopped() {
    if (stopRequest.isDone()) {
      throw new RpcException(
          RpcException.Reason.UNREACHABLE, "the replica of group " + getGroupId() + " has stopped");
    }
  }

  private GroupStatus createInactiveStatus(
      ReplicaRole role, List<Integer> awaitedNodeIds, String detail) {
    MemberReport report = role == ReplicaRole.RECOVERING ? startup.getLocalReport() : null;
    return new GroupStatus(
        getGroupId(),
        role,
        report == null ? 0 : report.term(),
        OptionalInt.empty(),
        report == null ? List.of() : report.members().getAllIds(),
        report == null ? 0 : report.logTail().index(),
        /* commitIndex= */ 0,
        /* appliedIndex= */ 0,
        /* snapshotIndex= */ 0,
        /* caughtUp= */ false,
        awaitedNodeIds,
        Optional.empty(),
        detail,
        /* syncMillis= */ 0,
        /* missingBytes= */ 0);
  }

  private ReplicaUnavailableException createNotLeaderError() {
    return PendingProposals.createNotLeaderError(
        "node " + context.host().nodeId() + " does not lead group " + getGroupId());
  }

  private int getGroupId() {
    return context.options().groupId();
  }
}
