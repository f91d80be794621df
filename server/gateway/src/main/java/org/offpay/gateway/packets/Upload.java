package org.offpay.gateway.packets;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.packets.PacketPipeline.Sender;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;

/**
 * Owns the packets of one request until each is decided or durable, which can be long after its
 * answer. Confined to the pipeline's scheduler, except that any thread may answer an upload whose
 * packets all have verdicts.
 */
final class Upload {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Refused packets stay in memory only while the uploads use less than this of their share. */
  private static final double MAX_REFUSED_BUDGET_RATIO = 0.25;

  /** Prompt repetitions of deferred copies would sustain the overload. */
  private static final long DEFERRED_RETRY_AFTER_SECONDS = 20;

  /** What the sender knows of the packets without a verdict. */
  private enum SenderState {
    /** It waits for the answer, so it can still be refused. */
    WAITING,
    /** It has been told that they are in progress. */
    ACCEPTED,
    /** It has been told to upload them again. */
    REFUSED,
    /** It has disconnected, or the gateway is stopping. */
    DISCONNECTED
  }

  private enum Storage {
    MEMORY,
    WRITING,
    /** In memory, after an append has failed. */
    WRITE_FAILED,
    /** Durable, but without the guarantees of {@code pending}. */
    DURABLE,
    PENDING,
    /** Refused, and the spool could not take it; or too short to hold a payment. */
    DISCARDED
  }

  private static final Set<Storage> UNSPOOLED =
      EnumSet.of(Storage.MEMORY, Storage.WRITE_FAILED, Storage.DISCARDED);

  final Submission submission;

  private final PacketPipeline pipeline;
  private final AtomicBoolean isAnswered = new AtomicBoolean();
  private final Storage[] storages;

  /** Replaces the sender's lease from the answer on. */
  private final ByteBudget.Lease lease;

  /** Replaced after the answer, because it keeps a request and a connection that nobody charges. */
  private Sender sender;

  private SenderState senderState = SenderState.WAITING;
  private int runningAppendCount;
  private long nextRetryNanos;
  private boolean isResubmitting;

  /** Whether the upload is answered, and each packet has a result. */
  private boolean isFinished;

  Upload(PacketPipeline pipeline, List<byte[]> packets, Sender sender) {
    long receivedAtNanos = pipeline.scheduler.getNowNanos();
    this.pipeline = pipeline;
    this.sender = sender;
    storages = new Storage[packets.size()];
    // The spool's limits count bytes, so they would not bound the work of short packets.
    Arrays.setAll(
        storages,
        index ->
            packets.get(index).length < PaymentLayout.SIGNED_LENGTH
                ? Storage.DISCARDED
                : Storage.MEMORY);
    lease = pipeline.getBudget().createLease(WorkClass.UPLOAD);
    nextRetryNanos = receivedAtNanos + RETRY_INTERVAL_NANOS;
    submission =
        new Submission(
            packets,
            receivedAtNanos,
            TimeUnit.MILLISECONDS.toNanos(sender.getTimeoutMillis()),
            this::handleCompletion);
  }

  /**
   * Spools, answers and releases as far as the results and the time allow.
   *
   * @param skipsStragglers whether the answer may omit slow shards before its timeout
   */
  void updateState(boolean skipsStragglers) {
    long nowNanos = pipeline.scheduler.getNowNanos();
    if (senderState == SenderState.WAITING && (pipeline.isStopping() || !sender.isConnected())) {
      senderState = SenderState.DISCONNECTED;
      resetFailedWrites();
    }
    if (senderState != SenderState.WAITING && nowNanos - nextRetryNanos >= 0) {
      nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
      resubmitPackets();
      resetFailedWrites();
    }
    boolean isAnswerReady =
        submission.isComplete() || (skipsStragglers && submission.hasStragglers(nowNanos));
    spoolPackets();
    if (((isAnswerReady && runningAppendCount == 0) || submission.isTimedOut(nowNanos))
        && !isAnswered.getAndSet(true)) {
      lease.forceResize(
          submission.packets.stream()
              .mapToLong(packet -> Math.max(packet.length, PacketHeader.PACKET_LENGTH))
              .sum());
      sendResults();
      resetFailedWrites();
      spoolPackets();
    }
    if (isAnswered.get() && submission.isComplete()) {
      isFinished = true;
      if (countVolatilePackets() == 0) {
        lease.release();
        pipeline.removeUpload(this);
      }
    }
  }

  /** Returns whether no update is due before the one that follows each append. */
  boolean awaitsOnlyAppends() {
    return runningAppendCount > 0 && isFinished;
  }

  /** Returns the number of packets that a crash would lose now. */
  int countVolatilePackets() {
    return (int) IntStream.range(0, storages.length).filter(this::isVolatile).count();
  }

  private boolean isVolatile(int index) {
    return switch (storages[index]) {
      case MEMORY, WRITING, WRITE_FAILED -> submission.getVerdict(index) == null;
      case DURABLE, PENDING, DISCARDED -> false;
    };
  }

  private void handleCompletion(Submission completed) {
    if (completed.hasDeferredPackets() || isAnswered.getAndSet(true)) {
      pipeline.scheduler.execute(() -> updateState(false));
      return;
    }
    List<UploadResult> results = new ArrayList<>(storages.length);
    for (int index = 0; index < storages.length; index++) {
      results.add(getResult(index));
    }
    pipeline.recordVerdicts(results.size());
    pipeline.removeUpload(this);
    sender.handleResults(results, computeDeferredDelaySeconds());
  }

  /** Without overload there is none, because a refusal stops all of its sender's other requests. */
  private long computeDeferredDelaySeconds() {
    boolean isDelayed =
        pipeline.isOverloaded()
            && IntStream.range(0, storages.length)
                .anyMatch(index -> submission.getVerdict(index) == PacketTask.DEFERRED);
    return isDelayed ? DEFERRED_RETRY_AFTER_SECONDS : 0;
  }

  private UploadResult getResult(int index) {
    byte[] verdict = submission.getVerdict(index);
    if (verdict != null) {
      return verdict == PacketTask.DEFERRED ? Undecided.RETRY : new Decided(verdict);
    }
    return storages[index] == Storage.PENDING ? Undecided.PENDING : Undecided.RETRY;
  }

  private void sendResults() {
    List<UploadResult> results =
        IntStream.range(0, storages.length).mapToObj(this::getResult).toList();
    pipeline.recordVerdicts(submission.getVerdictCount());
    int deferredCount = 0;
    for (int index = 0; index < storages.length; index++) {
      boolean isDeferred = submission.getAwaitedPartition(index) != null;
      deferredCount += isDeferred && UNSPOOLED.contains(storages[index]) ? 1 : 0;
    }
    long retryAfterSeconds = 0;
    if (deferredCount > 0) {
      retryAfterSeconds = pipeline.refuseUpload(deferredCount);
    } else if (pipeline.isOverloaded() && hasPacketInProgress()) {
      // An accepted packet cannot be shed, so accepting these would leave the backlog unbounded.
      retryAfterSeconds = 1;
    }
    if (senderState == SenderState.WAITING) {
      senderState = retryAfterSeconds == 0 ? SenderState.ACCEPTED : SenderState.REFUSED;
    }
    if (senderState == SenderState.REFUSED) {
      watchRefusal();
    }
    sender.handleResults(results, retryAfterSeconds);
    sender = (unusedResults, unusedSeconds) -> {};
  }

  private void watchRefusal() {
    List<byte[]> refused =
        IntStream.range(0, storages.length)
            .filter(index -> submission.getVerdict(index) == null)
            .filter(
                index ->
                    storages[index] == Storage.MEMORY || storages[index] == Storage.WRITE_FAILED)
            .mapToObj(submission.packets::get)
            .toList();
    // Copied, so that the handler keeps neither this upload nor its decided packets.
    PacketPipeline owner = pipeline;

    if (!refused.isEmpty()) {
      sender.watchRefusal(
          refused.stream().mapToInt(packet -> packet.length).sum(),
          () -> owner.spoolUnreadRefusal(refused));
    }
  }

  private boolean hasPacketInProgress() {
    return IntStream.range(0, storages.length)
        .anyMatch(
            index -> submission.getVerdict(index) == null && storages[index] != Storage.PENDING);
  }

  private void spoolPackets() {
    if (senderState != SenderState.WAITING || submission.hasDeferredPackets()) {
      submission.groupUndecided(this::selectPartition).forEach(this::appendPackets);
    }
  }

  /** Returns where an undecided packet must be written now, or null. */
  private @Nullable Partition selectPartition(int index) {
    Partition awaited = submission.getAwaitedPartition(index);
    boolean isUrgent =
        senderState == SenderState.ACCEPTED
            || senderState == SenderState.DISCONNECTED
            || pipeline.isStopping();
    if (storages[index] != Storage.MEMORY || (awaited == null && !isUrgent)) {
      return null;
    }
    return switch (senderState) {
      // An overloaded gateway could not serve the phone's return, so it does not answer pending.
      case WAITING ->
          pipeline.isOverloaded() || Partition.UNOPENED.equals(awaited) ? null : awaited;
      case REFUSED -> Partition.REFUSED;
      // The size of UNOPENED closes connections, which a short election must not do.
      case ACCEPTED ->
          awaited != null ? awaited : pipeline.findPartition(submission.packets.get(index));
      case DISCONNECTED -> requireNonNullElse(awaited, Partition.UNOPENED);
    };
  }

  private void appendPackets(Partition partition, List<Integer> indexes) {
    indexes.forEach(index -> storages[index] = Storage.WRITING);
    submission.isSpooled = true;
    runningAppendCount++;
    storePackets(partition, submission.selectPackets(indexes))
        .thenAcceptAsync(
            storage -> {
              indexes.forEach(index -> storages[index] = storage);
              runningAppendCount--;
              if (storage == Storage.DISCARDED) {
                pipeline.metrics.countDiscarded(indexes.size());
              }
              updateState(false);
            },
            pipeline.scheduler);
  }

  private CompletableFuture<Storage> storePackets(Partition partition, List<byte[]> packets) {
    boolean isRefused = senderState == SenderState.REFUSED;
    boolean isTimely =
        !isRefused && pipeline.spool.hasRoom(partition, packets, Spool.Limit.CAPACITY);
    if (senderState == SenderState.WAITING && !isTimely) {
      return CompletableFuture.completedFuture(Storage.WRITE_FAILED);
    }
    // Memory stands in for a failing disk, but not for a full partition, which means overload.
    boolean isKeptInMemory =
        !isRefused
            || (pipeline.spool.hasRoom(partition, packets, Spool.Limit.DISK)
                && pipeline.getBudget().getUsedRatio(WorkClass.UPLOAD) < MAX_REFUSED_BUDGET_RATIO);
    Storage failure = isKeptInMemory ? Storage.WRITE_FAILED : Storage.DISCARDED;

    CompletableFuture<Storage> success =
        isTimely && senderState != SenderState.ACCEPTED
            ? pipeline
                .copies
                .storePackets(partition, packets)
                .thenApply(isCopied -> isCopied ? Storage.PENDING : Storage.DURABLE)
            : CompletableFuture.completedFuture(Storage.DURABLE);
    return pipeline
        .spool
        .appendPackets(partition, packets, Spool.Limit.DISK)
        .thenCombine(success, (isDurable, storage) -> isDurable ? storage : failure);
  }

  private void resetFailedWrites() {
    Arrays.setAll(
        storages,
        index -> storages[index] == Storage.WRITE_FAILED ? Storage.MEMORY : storages[index]);
  }

  /** Replays from memory what the spool has not taken, so that it settles without the disk. */
  private void resubmitPackets() {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < storages.length; index++) {
      Partition awaited = submission.getAwaitedPartition(index);
      if (storages[index] == Storage.WRITE_FAILED
          && awaited != null
          && pipeline.isAvailable(awaited)) {
        indexes.add(index);
      }
    }
    if (isResubmitting
        || indexes.isEmpty()
        || (senderState == SenderState.REFUSED && !pipeline.isAvailable(Partition.REFUSED))) {
      return;
    }
    isResubmitting = true;
    pipeline
        .submitReplay(submission.selectPackets(indexes))
        .thenAcceptAsync(
            replay -> {
              long nowNanos = pipeline.scheduler.getNowNanos();
              for (int index = 0; index < indexes.size(); index++) {
                submission.replaceResult(
                    indexes.get(index),
                    replay.getVerdict(index),
                    replay.getAwaitedPartition(index),
                    nowNanos);
              }
              isResubmitting = false;
            },
            pipeline.scheduler);
  }
}
