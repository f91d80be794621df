package org.offpay.bench.history;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.plan.UploadSchedule;

/**
 * The result of every upload of one schedule. Threads may record distinct requests concurrently. A
 * verdict takes memory only if it differs from the first one of its payment.
 */
public final class UploadLog {
  /** Receives an upload and the request that carried it. */
  public interface UploadVisitor {
    void visitUpload(int request, int upload);
  }

  /** The start of the first attempt or datagram of {@code request} to {@code gateway}. */
  public record Send(int request, int gateway, long micros) {}

  /** An attempt that was sent whole and not refused. */
  public record Acceptance(int gateway, long micros) {}

  /**
   * A client saw {@code gateway} refuse packets of {@code shard}, in an attempt that overlapped
   * {@code second}.
   */
  public record Refusal(int gateway, int shard, long second) {}

  /** The shard of a refusal for the whole gateway, and of a packet that is not intact. */
  public static final int ANY_SHARD = -1;

  // A gateway admits or refuses a packet within 2 s of reading it.
  private static final int REFUSAL_SECONDS_BEFORE = 1;
  private static final int REFUSAL_SECONDS_AFTER = 2;

  private final UploadSchedule schedule;
  private final VerdictStore firstVerdicts;
  private final IntUnaryOperator shardsByPayment;
  private final long[] startMicros;
  private final long[] deliveryMicros;
  private final long[] acceptanceMicros;
  private final short[] acceptingGateways;
  private final Map<Integer, List<Acceptance>> laterAcceptances = new ConcurrentHashMap<>();
  private final Map<Integer, List<Acceptance>> acceptancesByUpload = new ConcurrentHashMap<>();
  private final long[] endMicros;
  private final short[] gateways;
  private final boolean[] isAnswered;
  private final Map<Integer, byte[]> divergentVerdicts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> pendingMicrosByUpload = new ConcurrentHashMap<>();
  private final Queue<Send> sends = new ConcurrentLinkedQueue<>();
  private final Map<Integer, List<Acceptance>> unansweredAttempts = new ConcurrentHashMap<>();
  private final Set<Refusal> refusals = ConcurrentHashMap.newKeySet();

  UploadLog(UploadSchedule schedule, VerdictStore firstVerdicts, IntUnaryOperator shardsByPayment) {
    this.shardsByPayment = shardsByPayment;
    this.schedule = schedule;
    this.firstVerdicts = firstVerdicts;
    startMicros = new long[schedule.getRequestCount()];
    deliveryMicros = new long[schedule.getRequestCount()];
    Arrays.fill(deliveryMicros, NEVER);
    acceptanceMicros = deliveryMicros.clone();
    acceptingGateways = new short[schedule.getRequestCount()];
    endMicros = new long[schedule.getUploadCount()];
    gateways = new short[schedule.getUploadCount()];
    isAnswered = new boolean[schedule.getUploadCount()];
  }

  public UploadSchedule getSchedule() {
    return schedule;
  }

  public void recordStart(int request, long micros) {
    startMicros[request] = micros;
  }

  /** Needed only for a request that has a payment under an expiring allowance. */
  public void recordSend(int request, int gateway, long micros) {
    sends.add(new Send(request, gateway, micros));
  }

  public List<Send> listSends() {
    return List.copyOf(sends);
  }

  /** Records an attempt whose packets {@code gateway} must settle even if no client returns. */
  public void recordAcceptance(int request, int gateway, long micros) {
    if (acceptanceMicros[request] != NEVER && micros != acceptanceMicros[request]) {
      laterAcceptances
          .computeIfAbsent(request, unused -> new ArrayList<>())
          .add(
              micros < acceptanceMicros[request]
                  ? new Acceptance(acceptingGateways[request], acceptanceMicros[request])
                  : new Acceptance(gateway, micros));
    }
    if (micros < acceptanceMicros[request]) {
      acceptanceMicros[request] = micros;
      acceptingGateways[request] = (short) gateway;
    }
  }

  /**
   * The same for one upload, whose datagram was accepted although others of its request were not.
   */
  public void recordUploadAcceptance(int upload, Acceptance acceptance) {
    acceptancesByUpload.computeIfAbsent(upload, unused -> new ArrayList<>()).add(acceptance);
  }

  /**
   * Records an attempt that was sent whole and got no response. It counts as accepted and
   * delivered, except for packets whose shard its gateway was refusing at that time.
   */
  public void recordUnansweredAttempt(int request, int gateway, long micros) {
    unansweredAttempts
        .computeIfAbsent(request, unused -> new ArrayList<>())
        .add(new Acceptance(gateway, micros));
  }

  /** Records that {@code gateway} refused packets of {@code shard} between the two times. */
  public void recordRefusal(int gateway, int shard, long sentMicros, long endMicros) {
    for (long second = toSecond(sentMicros); second <= toSecond(endMicros); second++) {
      refusals.add(new Refusal(gateway, shard, second));
    }
  }

  public List<Refusal> listRefusals() {
    return List.copyOf(refusals);
  }

  /** Returns the shard that decides {@code upload}, or {@link #ANY_SHARD}. */
  public int getShard(int upload) {
    return shardsByPayment.applyAsInt(schedule.getPayment(upload));
  }

  /** Returns the unanswered attempts in which a gateway may have refused {@code upload}. */
  public List<Acceptance> listUnseenRefusals(int request, int upload) {
    return unansweredAttempts.containsKey(request)
        ? streamUnanswered(request).filter(attempt -> isDuringRefusals(attempt, upload)).toList()
        : List.of();
  }

  private List<Acceptance> listUnseenAcceptances(int request, int upload) {
    return unansweredAttempts.containsKey(request)
        ? streamUnanswered(request).filter(attempt -> !isDuringRefusals(attempt, upload)).toList()
        : List.of();
  }

  private Stream<Acceptance> streamUnanswered(int request) {
    return unansweredAttempts.getOrDefault(request, List.of()).stream();
  }

  private boolean isDuringRefusals(Acceptance attempt, int upload) {
    long second = toSecond(attempt.micros());
    int shard = getShard(upload);
    for (int offset = -REFUSAL_SECONDS_BEFORE; offset <= REFUSAL_SECONDS_AFTER; offset++) {
      if (refusals.contains(new Refusal(attempt.gateway(), ANY_SHARD, second + offset))
          || refusals.contains(new Refusal(attempt.gateway(), shard, second + offset))) {
        return true;
      }
    }
    return false;
  }

  private static long toSecond(long micros) {
    return Math.floorDiv(micros, HistoryClock.MICROS_PER_SECOND);
  }

  /** Records an attempt that got {@code pending}. Needed only for an expiring payment. */
  public void recordPending(int upload, long sentMicros) {
    pendingMicrosByUpload.merge(upload, sentMicros, Math::min);
  }

  public Map<Integer, Long> getPendingMicrosByUpload() {
    return Collections.unmodifiableMap(pendingMicrosByUpload);
  }

  /** Records the attempt from which a client that waits must get all verdicts in time. */
  public void recordDelivery(int request, long micros) {
    deliveryMicros[request] = Math.min(deliveryMicros[request], micros);
  }

  /** Records the end of an attempt, with the verdict that it read, if any. */
  public void recordEnd(int upload, int gateway, long micros, byte @Nullable [] verdict) {
    gateways[upload] = (short) gateway;
    endMicros[upload] = micros;
    isAnswered[upload] = verdict != null;
    if (verdict != null && !firstVerdicts.storeOrCompare(schedule.getPayment(upload), verdict)) {
      divergentVerdicts.put(upload, verdict);
    }
  }

  public void forEachUpload(UploadVisitor visitor) {
    for (int request = 0; request < schedule.getRequestCount(); request++) {
      int endUpload = schedule.getEndUpload(request);
      for (int upload = schedule.getFirstUpload(request); upload < endUpload; upload++) {
        visitor.visitUpload(request, upload);
      }
    }
  }

  public long getStartMicros(int request) {
    return startMicros[request];
  }

  public long getDeliveryMicros(int request, int upload) {
    long micros = deliveryMicros[request];
    for (Acceptance attempt : listUnseenAcceptances(request, upload)) {
      micros = Math.min(micros, attempt.micros());
    }
    return micros;
  }

  /** Returns them in the order of their times. A later one counts if a fault has lost the first. */
  public List<Acceptance> listAcceptances(int request, int upload) {
    List<Acceptance> acceptances =
        new ArrayList<>(laterAcceptances.getOrDefault(request, List.of()));
    acceptances.addAll(acceptancesByUpload.getOrDefault(upload, List.of()));
    acceptances.addAll(listUnseenAcceptances(request, upload));
    if (acceptanceMicros[request] != NEVER) {
      acceptances.add(new Acceptance(acceptingGateways[request], acceptanceMicros[request]));
    }
    acceptances.sort(Comparator.comparingLong(Acceptance::micros));
    return acceptances;
  }

  public long getEndMicros(int upload) {
    return endMicros[upload];
  }

  public int getGateway(int upload) {
    return gateways[upload];
  }

  public boolean isAnswered(int upload) {
    return isAnswered[upload];
  }

  /** Returns, by upload, the verdicts that differ from the first one of their payment. */
  public Map<Integer, byte[]> getDivergentVerdicts() {
    return Collections.unmodifiableMap(divergentVerdicts);
  }

  byte @Nullable [] findVerdict(int upload) {
    if (!isAnswered[upload]) {
      return null;
    }
    byte[] verdict = divergentVerdicts.get(upload);
    return verdict != null ? verdict : firstVerdicts.findFirstVerdict(schedule.getPayment(upload));
  }
}
