package org.offpay.bench.http;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.DatagramCounts;

/** What one client has observed of each gateway: its traffic and its failures. Thread-safe. */
public final class GatewayActivity {
  private final long stallTimeoutMicros;
  private final long originMicros = HistoryClock.getMicros();
  private final long[] completedCounts;
  private final BitSet[] failedSeconds;
  private int inFlightCount;
  private long retryCount;
  private long forcedCloseCount;
  private long lastProgressMicros;
  private long datagramUploadCount;
  private long datagramReadCount;
  private long datagramCount;
  private long repeatedDatagramCount;
  private long fallbackCount;
  private long oversizedAnswerCount;

  GatewayActivity(int gatewayCount, Duration stallTimeout) {
    stallTimeoutMicros = stallTimeout.toSeconds() * MICROS_PER_SECOND;
    completedCounts = new long[gatewayCount];
    failedSeconds = new BitSet[gatewayCount];
    Arrays.setAll(failedSeconds, gateway -> new BitSet());
  }

  synchronized void recordStart() {
    if (inFlightCount++ == 0) {
      expectOutageUntil(HistoryClock.getMicros());
    }
  }

  synchronized void recordAttempt(Attempt attempt, boolean isComplete) {
    if (isComplete) {
      inFlightCount--;
      completedCounts[attempt.gateway()]++;
      lastProgressMicros = Math.max(lastProgressMicros, attempt.endMicros());
    } else {
      retryCount++;
      recordFailure(attempt.gateway(), attempt.startMicros(), attempt.endMicros());
    }
  }

  synchronized void recordAbandonment() {
    inFlightCount--;
  }

  synchronized void recordDatagrams(int count, int repeatedCount) {
    datagramCount += count;
    repeatedDatagramCount += repeatedCount;
  }

  synchronized void recordDatagramResults(int verdictCount, int balanceCount) {
    datagramUploadCount += verdictCount;
    datagramReadCount += balanceCount;
  }

  synchronized void recordFallback() {
    fallbackCount++;
  }

  synchronized void recordOversizedAnswer() {
    oversizedAnswerCount++;
  }

  public synchronized DatagramCounts getDatagramCounts() {
    return new DatagramCounts(
        datagramUploadCount,
        datagramReadCount,
        datagramCount,
        repeatedDatagramCount,
        fallbackCount);
  }

  /** Returns how many answers were longer than their datagram. */
  public synchronized long getOversizedAnswerCount() {
    return oversizedAnswerCount;
  }

  synchronized void recordForcedClose() {
    forcedCloseCount++;
  }

  /** Returns how many abandoned connections the generator closed for lack of descriptors. */
  public synchronized long getForcedCloseCount() {
    return forcedCloseCount;
  }

  synchronized boolean isStalled() {
    return HistoryClock.getMicros() > lastProgressMicros + stallTimeoutMicros;
  }

  /** Starts the stall timeout no earlier than {@code endMicros}. */
  public synchronized void expectOutageUntil(long endMicros) {
    lastProgressMicros = Math.max(lastProgressMicros, endMicros);
  }

  /** Records a period in which a gateway was down, refused work or could not finish it. */
  public synchronized void recordFailure(int gateway, long startMicros, long endMicros) {
    failedSeconds[gateway].set(toSecond(startMicros), toSecond(endMicros) + 1);
  }

  public synchronized boolean hasFailed(int gateway, long startMicros, long endMicros) {
    return !failedSeconds[gateway].get(toSecond(startMicros), toSecond(endMicros) + 1).isEmpty();
  }

  public synchronized long getCompletedCount(int gateway) {
    return completedCounts[gateway];
  }

  public synchronized long getRetryCount() {
    return retryCount;
  }

  private int toSecond(long micros) {
    return (int) (Math.max(0, micros - originMicros) / MICROS_PER_SECOND);
  }
}
