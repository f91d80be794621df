package org.offpay.bench.http;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.time.Duration;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.DatagramCounts;

/** What one client has observed of each gateway: its traffic and its retries. Thread-safe. */
public final class GatewayActivity {
  private final long stallTimeoutMicros;
  private final long[] completedCounts;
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

  public synchronized long getCompletedCount(int gateway) {
    return completedCounts[gateway];
  }

  public synchronized long getRetryCount() {
    return retryCount;
  }
}
