package org.offpay.gateway.packets;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.crypto.Workers;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.DocumentConfirmer.KnownDocuments;
import org.offpay.gateway.packets.PacketEntry.State;
import org.offpay.gateway.packets.PacketMetrics.Handling;
import org.offpay.gateway.packets.RefusalTable.Refusal;
import org.offpay.gateway.packets.ShardAdmission.Call;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.PacketKey;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.protocol.upload.PacketOpening.Opened;
import org.offpay.transport.Futures;
import org.offpay.transport.Scheduler;

/**
 * Takes each distinct packet through the workers and its shard to a final state, whatever its
 * senders do. Confined to the intake's thread.
 */
final class PacketRouter {
  /** A shard that commits nothing for this long, or for 2 s without a leader, is unavailable. */
  private static final long SHARD_TIMEOUT_MILLIS = 8_000;

  /** The granularity of a shard's credit. */
  private static final int MAX_CALL_PAYMENTS = 128;

  /** An admitted packet that is undecided after this time goes to the journal and to a node. */
  private static final long JOURNAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** An entry takes about 1 KiB, and all of them at most a quarter of the heap. */
  private static final long MAX_ENTRY_COUNT = Runtime.getRuntime().maxMemory() / 4 / 1024;

  private record CallKey(ShardAdmission admission, PaymentSource source) {}

  final OpeningQueue queue;
  final DocumentConfirmer confirmer;

  private final Cluster cluster;
  private final ShardClient client;
  private final Scheduler owner;
  private final Workers workers;
  private final PacketProcessor processor;
  private final VerdictTable cache;
  private final EntrySpooler spooler;
  private final PacketMetrics metrics;

  /**
   * The entries that are {@code UNOPENED}, or {@code ADMITTED} and not yet passed to the spooler.
   */
  private final Map<PacketKey, PacketEntry> entries = new HashMap<>();

  private final List<ShardAdmission> admissions = new ArrayList<>();

  /** Oldest first. */
  private final Set<Call> unjournaledCalls = new LinkedHashSet<>();

  private int runningBatchCount;
  private boolean isStopping;

  PacketRouter(
      Cluster cluster,
      Workers workers,
      PacketCrypto crypto,
      VerdictTable cache,
      EntrySpooler spooler) {
    this.cluster = cluster;
    this.workers = workers;
    this.cache = cache;
    this.spooler = spooler;
    client = cluster.getShardClient();
    owner = spooler.spool().getOwner();
    metrics = spooler.metrics();
    processor = new PacketProcessor(client, crypto, metrics);
    confirmer = new DocumentConfirmer(cluster);
    queue = new OpeningQueue(workers.getThreadCount(), owner.getNowNanos());
  }

  /** Returns a number that changes when cached verdicts must be signed again. */
  static int getGeneration(OnlineKeys keys) {
    return keys.getPublicKeys().getRevocations().size();
  }

  int getEntryCount() {
    return entries.size();
  }

  /** Returns whether replays may add entries, which leaves half of the memory to uploads. */
  boolean hasRoomForReplays() {
    return entries.size() < MAX_ENTRY_COUNT / 2;
  }

  ShardAdmission getAdmission(int shard) {
    while (admissions.size() <= shard) {
      admissions.add(new ShardAdmission(admissions.size(), client, owner.getNowNanos()));
    }
    return admissions.get(shard);
  }

  /** Returns whether packets that wait for {@code partition} could get a verdict now. */
  boolean isAvailable(Partition partition) {
    if (partition.hasShard()) {
      return client.isShardAvailable(partition.id()) && cluster.hasConfirmedKeys();
    }
    return !partition.equals(Partition.UNCONFIRMED) || confirmer.isAvailable();
  }

  /**
   * Joins or queues each packet. Call {@link #startBatches} after the last of several submissions.
   *
   * @param isRefused whether the gateway refuses the packets that it does not hold already
   */
  void addSubmission(Submission submission, boolean isRefused) {
    long nowNanos = owner.getNowNanos();
    int missCount =
        submission.findCachedVerdicts(cache, getGeneration(cluster.getKeys()), nowNanos);
    submission.remainingCount = missCount;
    Queue<PacketEntry> queued = new ArrayDeque<>(missCount);
    List<PacketEntry> refusedByShard = new ArrayList<>(0);
    for (int index = 0; index < submission.entries.length; index++) {
      if (submission.cachedVerdicts[index] == null) {
        KeyedPacket packet = submission.packets.get(index);
        PacketEntry entry = entries.get(packet.key());
        boolean isNew = entry == null;
        entry = entry == null ? new PacketEntry(packet) : entry;
        entry.addWaiter(submission);
        submission.entries[index] = entry;
        if (isNew) {
          entries.put(packet.key(), entry);
          (isRefusedAgain(entry, nowNanos) ? refusedByShard : queued).add(entry);
        }
      }
    }
    if (submission.source == null) {
      metrics.countUploads(Handling.LOCAL_CACHE, submission.entries.length - missCount);
      metrics.countUploads(Handling.JOINED, missCount - queued.size() - refusedByShard.size());
    }
    refuseUnopened(refusedByShard, State.REFUSED_BY_SHARD);
    if (missCount == 0) {
      submission.finish();
    } else if (isRefused) {
      refuseUnopened(List.copyOf(queued), State.REFUSED_BY_GATEWAY);
    } else if (isStopping && submission.source == null) {
      spoolEntries(Partition.UNOPENED, List.copyOf(queued));
    } else if (!queued.isEmpty()) {
      queue.addEntries(queued, submission.receivedAtNanos);
    }
  }

  /** Gives each idle worker a batch, and refuses what the workers cannot open in time. */
  void startBatches() {
    while (runningBatchCount < workers.getThreadCount() && queue.getQueuedMicros() > 0) {
      List<PacketEntry> batch = new ArrayList<>();
      long estimatedMicros = queue.takeBatch(batch::add);
      metrics.countUploads(Handling.PROCESSED, countUploads(batch));
      startBatch(batch, estimatedMicros);
    }
    refuseUnopened(queue.removeExcessEntries(owner.getNowNanos()), State.REFUSED_BY_GATEWAY);
  }

  /** Call it about ten times a second. */
  void checkTimeouts() {
    long nowNanos = owner.getNowNanos();
    refuseUnopened(queue.removeOverdueEntries(nowNanos), State.REFUSED_BY_GATEWAY);
    while (!unjournaledCalls.isEmpty()) {
      Call call = unjournaledCalls.iterator().next();
      if (nowNanos - call.startNanos < JOURNAL_DELAY_NANOS) {
        return;
      }
      journalCall(call);
    }
  }

  /** Call it before an answer that leaves packets in progress, whose sender may not return. */
  void journalAdmittedEntries(Submission submission) {
    for (PacketEntry entry : submission.entries) {
      if (entry != null && entry.call != null) {
        journalCall(entry.call);
      }
    }
  }

  /** Appends every entry to the journal. From now on, uploads are only appended. */
  void prepareStop() {
    if (!isStopping) {
      isStopping = true;
      List<KeyedPacket> packets =
          entries.values().stream()
              .filter(entry -> entry.source == null)
              .map(entry -> entry.packet)
              .toList();
      spooler.spool().appendPackets(Partition.UNOPENED, packets);
    }
  }

  private void journalCall(Call call) {
    if (unjournaledCalls.remove(call)) {
      spooler.journalEntries(call.admission.journalPartition, call.entries, call.completion);
    }
  }

  /** Returns whether the entry is known to belong to a shard that does not admit it. */
  private boolean isRefusedAgain(PacketEntry entry, long nowNanos) {
    if (entry.source != null) {
      return false;
    }
    Refusal refusal = spooler.refusals().findRefusal(entry.packet.key(), nowNanos);
    entry.waitedSeconds = refusal.waitedSeconds();
    if (refusal.shard() == RefusalTable.UNKNOWN_SHARD) {
      return false;
    }
    entry.admission = getAdmission(refusal.shard());
    return !admitEntry(entry, entry.admission, nowNanos);
  }

  private void startBatch(List<PacketEntry> batch, long estimatedMicros) {
    runningBatchCount++;
    long startNanos = owner.getNowNanos();
    KnownDocuments known = confirmer.getKnownDocuments();
    Runnable routing = client.holdDispatchFor(() -> routeEntries(batch, known));
    workers.queueWork(
        estimatedMicros,
        () -> {
          processor.openPackets(batch, known);
          owner.execute(
              () -> {
                long elapsedNanos = owner.getNowNanos() - startNanos;
                queue.recordServiceTime(estimatedMicros, elapsedNanos);
                client.getStageTimers().recordStage(Stage.OPEN, elapsedNanos);
                runningBatchCount--;
                startBatches();
                routing.run();
              });
        });
  }

  private void routeEntries(List<PacketEntry> batch, KnownDocuments known) {
    long nowNanos = owner.getNowNanos();
    Map<CallKey, List<PacketEntry>> admitted = new LinkedHashMap<>();
    List<PacketEntry> refused = new ArrayList<>(0);
    List<PacketEntry> provisional = new ArrayList<>(0);
    for (PacketEntry entry : batch) {
      if (entry.payment != null) {
        ShardAdmission admission = getAdmission(PacketCrypto.getShard(entry.payment));
        entry.admission = admission;
        if (admitEntry(entry, admission, nowNanos)) {
          entry.state = State.ADMITTED;
          PaymentSource source = entry.isJournaled() ? PaymentSource.REPLAY : PaymentSource.UPLOAD;
          admitted
              .computeIfAbsent(new CallKey(admission, source), unused -> new ArrayList<>())
              .add(entry);
        } else {
          refused.add(entry);
        }
      } else if (entry.isProvisional) {
        provisional.add(entry);
      } else if (entry.verdict != null) {
        finishVerdict(entry, known, nowNanos);
      } else {
        refuseEntries(List.of(entry), State.REFUSED_BY_GATEWAY);
      }
    }
    admitted.forEach(this::requestVerdicts);
    refuseEntries(refused, State.REFUSED_BY_SHARD);
    confirmDocuments(provisional, known);
  }

  private boolean admitEntry(PacketEntry entry, ShardAdmission admission, long nowNanos) {
    if (entry.isJournaled() || entry.state == State.ADMITTED) {
      return true;
    }
    // A shard may hold as many entries as remain free, so that it cannot exclude the others.
    boolean hasMemory = admission.getPaymentCount() < MAX_ENTRY_COUNT - entries.size();
    if (!entry.hasSender) {
      boolean isTakenForShard = admission.overflowPartition.equals(entry.source);
      return hasMemory
          && (isTakenForShard ? admission.isAvailable() : admission.countSpareSlots(nowNanos) > 0);
    }
    if (hasMemory && admission.hasRoom(entry.waitedSeconds, nowNanos)) {
      return true;
    }
    if (!admission.isDown()) {
      admission.recordOverload(nowNanos);
      return false;
    }
    return (hasMemory || !admission.isAvailable())
        && !admission.wasOverloaded(nowNanos)
        && hasJournalRoom(admission.journalPartition, entry);
  }

  private boolean hasJournalRoom(Partition partition, PacketEntry entry) {
    return spooler.spool().hasRoom(partition) || spooler.spool().isJournaled(entry.packet.key());
  }

  private void requestVerdicts(CallKey key, List<PacketEntry> admitted) {
    ShardAdmission admission = key.admission();
    if (!admission.isAvailable()) {
      spoolEntries(admission.journalPartition, admitted);
      return;
    }
    OnlineKeys keys = cluster.getKeys();
    for (int start = 0; start < admitted.size(); start += MAX_CALL_PAYMENTS) {
      int end = Math.min(admitted.size(), start + MAX_CALL_PAYMENTS);
      Call call =
          new Call(admission, List.copyOf(admitted.subList(start, end)), owner.getNowNanos());
      ByteBuffer body = ByteBuffer.allocate(call.entries.size() * VerdictRequest.RECORD_LENGTH);
      for (PacketEntry entry : call.entries) {
        entry.call = call;
        Opened payment = requireNonNull(entry.payment);
        VerdictRequest.encodePayment(
            body, payment.signedPayment(), keys.getSigner().keyId(), payment.hint());
      }
      admission.addCall(call);
      unjournaledCalls.add(call);
      client
          .requestVerdicts(
              admission.shard, keys.getBankId(), body.array(), key.source(), SHARD_TIMEOUT_MILLIS)
          .whenComplete((answers, error) -> owner.execute(() -> finishCall(call, answers, error)));
    }
  }

  private void finishCall(Call call, SignedDecisions answers, @Nullable Throwable error) {
    long nowNanos = owner.getNowNanos();
    unjournaledCalls.remove(call);
    call.admission.removeCall(call, error == null, nowNanos);
    if (error != null || !cluster.hasConfirmedKeys()) {
      if (error != null
          && Futures.unwrapError(error) instanceof ShardUnavailableException failure
          && failure.isOverloaded()) {
        call.admission.recordRejection(nowNanos);
      }
      spoolEntries(call.admission.journalPartition, call.entries)
          .thenRun(() -> call.completion.complete(null));
      return;
    }
    call.completion.complete(null);
    KnownDocuments known = confirmer.getKnownDocuments();
    long signingMicros = PacketProcessor.estimateSigningMicros(answers);
    if (signingMicros == 0) {
      processor.encodeVerdicts(call.entries, answers, known);
      finishEntries(call, answers, known, nowNanos);
    } else {
      workers.queueWork(
          signingMicros,
          () -> {
            processor.encodeVerdicts(call.entries, answers, known);
            owner.execute(() -> finishEntries(call, answers, known, nowNanos));
          });
    }
  }

  private void finishEntries(
      Call call, SignedDecisions answers, KnownDocuments known, long responseNanos) {
    long nowNanos = owner.getNowNanos();
    List<PacketEntry> refused = new ArrayList<>(0);
    List<PacketEntry> provisional = new ArrayList<>(0);
    for (int index = 0; index < call.entries.size(); index++) {
      PacketEntry entry = call.entries.get(index);
      if (entry.verdict != null) {
        finishVerdict(entry, known, nowNanos);
      } else if (answers.getDecision(index) == Decision.DEFERRED) {
        entries.remove(entry.packet.key());
        entry.finish(State.DEFERRED, nowNanos);
      } else {
        (entry.isProvisional ? provisional : refused).add(entry);
      }
    }
    refuseEntries(refused, State.REFUSED_BY_SHARD);
    confirmDocuments(provisional, known);
    client.getStageTimers().recordStage(Stage.ANSWER, owner.getNowNanos() - responseNanos);
  }

  private void finishVerdict(PacketEntry entry, KnownDocuments known, long nowNanos) {
    PacketKey key = entry.packet.key();
    cache.storeVerdict(key, getGeneration(known.keys()), requireNonNull(entry.verdict), nowNanos);
    entries.remove(key);
    entry.finish(State.DECIDED, nowNanos);
  }

  /**
   * Holds results that depend on the absence of a key or a shard, until shard 0 has confirmed the
   * {@code known} documents. If they have changed, the packets are opened again.
   */
  private void confirmDocuments(List<PacketEntry> provisional, KnownDocuments known) {
    if (!provisional.isEmpty()) {
      confirmer
          .confirmDocuments(known)
          .thenAcceptAsync(
              isConfirmed -> finishConfirmation(provisional, known, isConfirmed), owner);
    }
  }

  private void finishConfirmation(
      List<PacketEntry> provisional, KnownDocuments known, boolean isConfirmed) {
    if (!known.equals(confirmer.getKnownDocuments())) {
      startBatch(provisional, 1);
      return;
    }
    List<PacketEntry> waiting = new ArrayList<>();
    List<PacketEntry> refused = new ArrayList<>();
    for (PacketEntry entry : provisional) {
      if (isConfirmed && entry.verdict != null) {
        finishVerdict(entry, known, owner.getNowNanos());
      } else if (entry.isJournaled()
          || entry.state == State.ADMITTED
          || hasJournalRoom(Partition.UNCONFIRMED, entry)) {
        waiting.add(entry);
      } else {
        refused.add(entry);
      }
    }
    spoolEntries(Partition.UNCONFIRMED, waiting);
    refuseEntries(refused, State.REFUSED_BY_GATEWAY);
  }

  private CompletableFuture<Void> spoolEntries(Partition partition, List<PacketEntry> admitted) {
    admitted.forEach(entry -> entries.remove(entry.packet.key()));
    boolean allowsPending =
        !partition.hasShard() || !getAdmission(partition.id()).wasOverloaded(owner.getNowNanos());
    return spooler.spoolEntries(partition, admitted, allowsPending);
  }

  private void refuseUnopened(List<PacketEntry> refused, State state) {
    metrics.countUploads(Handling.REFUSED, countUploads(refused));
    refuseEntries(refused, state);
  }

  private static int countUploads(List<PacketEntry> batch) {
    int uploadCount = 0;
    for (PacketEntry entry : batch) {
      uploadCount += entry.hasSender ? 1 : 0;
    }
    return uploadCount;
  }

  private void refuseEntries(List<PacketEntry> refused, State state) {
    refused.forEach(entry -> entries.remove(entry.packet.key()));
    spooler.refuseEntries(refused, state);
  }
}
