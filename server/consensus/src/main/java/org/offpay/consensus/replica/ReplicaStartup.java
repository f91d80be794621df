package org.offpay.consensus.replica;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.recovery.MemberReport;
import org.offpay.consensus.recovery.RecoveryRounds;
import org.offpay.consensus.recovery.StateQuery;
import org.offpay.consensus.snapshot.SnapshotIntegrity;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a replica from its files to the point where it may take part in Raft. It runs on the
 * control thread; other threads may read its progress and override its wait.
 */
final class ReplicaStartup implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaStartup.class);
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long REPAIR_RETRY_DELAY_MILLIS = 1_000;

  /** After an incomplete round. A member flushes its log first, which a slow disk can prolong. */
  private static final long SLOW_MEMBER_TIMEOUT_MILLIS = 20_000;

  private final ReplicaContext context;
  private final Supplier<Membership> desiredMembership;
  private final CompletableFuture<?> stopRequest;
  private volatile @Nullable ReplicaStorage storage;
  private volatile @Nullable RestartProtocol restarts;
  private volatile @Nullable MemberReport localReport;
  private volatile RecoveryRounds.Wait progress = createProgress("it is verifying its files");
  private volatile @Nullable RecoveryConsent consent;

  ReplicaStartup(ReplicaContext context, Supplier<Membership> desiredMembership) {
    this.context = context;
    this.desiredMembership = desiredMembership;
    this.stopRequest = context.stopRequest();
  }

  /** Returns the latest known members, or nothing if the replica was stopped while it waited. */
  Optional<Members> prepareReplica() throws IOException {
    restarts = new RestartProtocol(context);
    openStorage();
    Optional<String> cause =
        getRestarts()
            .findRecoveryCause(
                getStorage(),
                desiredMembership,
                wait -> {
                  progress = wait;
                  return consent != null;
                });
    // A shutdown record or a later incarnation may have revealed a loss.
    MemberReport report = getStorage().createReport();
    boolean isOldCopy =
        getStorage().getRecord().hasStateAtStart()
            && getRestarts().getIncarnations().isSuperseded();
    localReport = isOldCopy ? report.withUnknownLoss() : report;
    Optional<Members> members =
        cause.isEmpty()
            ? Optional.of(requireNonNull(localReport).members())
            : recoverReplica(cause.get());
    if (members.isPresent()) {
      getRestarts().deleteShutdownRecord();
      getStorage().clearLossEvidence();
      repairSnapshot(members.get(), cause.isPresent());
    }
    progress = createProgress("it is loading its snapshot");
    return members;
  }

  /** Valid once {@link #getLocalReport} is not null. */
  ReplicaStorage getStorage() {
    return requireNonNull(storage);
  }

  /** Valid once {@link #getLocalReport} is not null. */
  RestartProtocol getRestarts() {
    return requireNonNull(restarts);
  }

  /** Recreates the files in tmpfs if they have been deleted under the running replica. */
  void repairRecoveryRecord() throws IOException {
    int groupId = context.options().groupId();
    if (getStorage().getRecord().isFileMissing() && context.host().getRecordFile(groupId) != null) {
      getRestarts().getIncarnations().repairFile();
      getStorage().getRecord().rewriteFile();
      logger.warn("Rewrote the deleted recovery record of group {}", groupId);
    }
  }

  /** Returns null until the log and the vote are verified. */
  @Nullable MemberReport getLocalReport() {
    return localReport;
  }

  RecoveryRounds.Wait getProgress() {
    return progress;
  }

  /** The consent lapses if the next rounds find another reason to wait. */
  void setConsent(RecoveryConsent consent) {
    this.consent = consent;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(storage);
  }

  private void openStorage() throws IOException {
    storage = ReplicaStorage.open(context);
    localReport = getStorage().createReport();
  }

  /** Returns once the snapshot may be loaded, or the replica has been stopped. */
  private void repairSnapshot(Members members, boolean isRecovery) throws IOException {
    if (getStorage().getReplacer().hasPrefetchedSnapshot() && replaceSnapshot(members)) {
      return;
    }
    SnapshotIntegrity integrity = getStorage().getIntegrity();
    progress = createProgress("it is verifying its snapshot");
    integrity.verifyNewestFiles();
    if (getStorage().hasFailureMarker()) {
      integrity.verifyUnsharedFiles();
    } else if (isRecovery) {
      integrity.verifyUncheckedFiles();
    }
    getStorage().setFailureMarker(integrity.hasUnsharedDamage());
    while (integrity.hasUnsharedDamage() && !stopRequest.isDone()) {
      progress = createProgress(integrity.describeDamage());
      // If neither repair works, the replica still serves what is intact, and the scrubber retries.
      if (replaceSnapshot(members) || repairFromParity() || integrity.isLoadable()) {
        return;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(REPAIR_RETRY_DELAY_MILLIS));
    }
  }

  private boolean repairFromParity() throws IOException {
    if (stopRequest.isDone() || !getStorage().getIntegrity().repairFromParity()) {
      return false;
    }
    getStorage().setFailureMarker(false);
    context.repairCounters().recordRepair();
    logger.info(
        "The replica of group {} has repaired its snapshot from parity",
        context.options().groupId());
    return true;
  }

  private boolean replaceSnapshot(Members members) throws IOException {
    List<Integer> sourceIds =
        Stream.concat(members.getAllIds().stream(), desiredMembership.get().nodeIds().stream())
            .distinct()
            .toList();
    if (!getStorage().getReplacer().replaceSnapshot(sourceIds)) {
      return false;
    }
    close();
    openStorage();
    getStorage().setFailureMarker(false);
    context.repairCounters().recordRepair();
    logger.info(
        "The replica of group {} has replaced its damaged snapshot", context.options().groupId());
    repairSnapshot(members, /* isRecovery= */ false);
    return true;
  }

  private Optional<Members> recoverReplica(String cause) throws IOException {
    int groupId = context.options().groupId();
    logger.info("The replica of group {} asks the other members because {}", groupId, cause);
    progress = createProgress(cause + "; it is asking the other members");
    RecoveryRounds rounds = new RecoveryRounds(context.host().nodeId());
    long timeoutMillis = StateQuery.TIMEOUT_MILLIS;
    long incarnation = 0;
    while (!stopRequest.isDone()) {
      RecoveryConsent roundConsent = consent;
      RecoveryRounds.Step step =
          runRound(
              rounds,
              roundConsent,
              roundConsent == null ? timeoutMillis : StateQuery.TIMEOUT_MILLIS);
      if (step instanceof RecoveryRounds.Finish finish) {
        logger.info(
            "The replica of group {} has its recovery floor at {}", groupId, finish.floor());
        progress = createProgress("it is saving its recovery floor");
        saveFloor(finish);
        getRestarts().getIncarnations().setOwnNumber(incarnation);
        return Optional.of(finish.members());
      } else if (step instanceof RecoveryRounds.Confirm) {
        incarnation = getRestarts().getIncarnations().announceNext();
      } else if (step instanceof RecoveryRounds.Wait wait) {
        timeoutMillis = SLOW_MEMBER_TIMEOUT_MILLIS;
        progress =
            new RecoveryRounds.Wait(
                wait.awaitedNodeIds(), cause + "; " + wait.problem(), wait.consent());
        if (wait.consent() == RecoveryConsent.FOUND && context.options().isNewGroup()) {
          consent = RecoveryConsent.FOUND;
        } else if (roundConsent != null) {
          consent = null;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS));
      }
    }
    return Optional.empty();
  }

  private RecoveryRounds.Step runRound(
      RecoveryRounds rounds, @Nullable RecoveryConsent roundConsent, long timeoutMillis)
      throws IOException {
    MemberReport local = requireNonNull(localReport);
    Membership desired = desiredMembership.get();
    StateQuery query =
        new StateQuery(
            local.logTail().index(),
            StateQuery.Purpose.REPORT,
            /* token= */ 0,
            getRestarts().getIncarnations().getKnown());
    Map<Integer, MemberReport> reports = new HashMap<>(Map.of(context.host().nodeId(), local));
    getRestarts()
        .askNodes(rounds.selectNodesToAsk(desired), query, timeoutMillis)
        .forEach((nodeId, response) -> reports.put(nodeId, response.report()));
    return rounds.evaluateRound(reports, desired, stopRequest.isDone() ? null : roundConsent);
  }

  private void saveFloor(RecoveryRounds.Finish finish) throws IOException {
    int nodeId = context.host().nodeId();
    MemberReport local = requireNonNull(localReport);
    if (local.members().getAllIds().equals(List.of(nodeId))
        && local.logTail().isBehind(finish.floor())) {
      // An old copy from when this was the only member would elect itself without any message.
      close();
      ReplicaStorage.deleteFiles(context.options().directory());
      openStorage();
    }
    getStorage().getVotes().saveFloor(finish.term(), finish.floor(), nodeId);
  }

  private static RecoveryRounds.Wait createProgress(String description) {
    return new RecoveryRounds.Wait(List.of(), description, null);
  }
}
