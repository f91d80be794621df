package org.offpay.bench.report;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;
import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.TrafficFigures.Percentiles;
import org.offpay.bench.report.TrafficFigures.Second;

/**
 * Accumulates the counts and latency histograms of a timed run. Times are relative to its start.
 * Thread-safe.
 */
public final class TrafficStatistics {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Histogram readLatencies = createHistogram();
  private final Histogram allowanceLatencies = createHistogram();
  private final Histogram generatorLags = createHistogram();
  private final List<Histogram> uploadLatenciesBySecond;
  private final long[] uploadCountsBySecond;
  private long newPaymentCount;
  private long ticketUploadCount;
  private long hpkeUploadCount;
  private long retryCount;
  private DatagramCounts datagrams = new DatagramCounts(0, 0, 0, 0, 0);
  private long firstSendMicros = HistoryClock.NEVER;
  private long lastVerdictMicros;

  public TrafficStatistics(double durationSeconds) {
    uploadCountsBySecond = new long[(int) Math.ceil(durationSeconds)];
    uploadLatenciesBySecond =
        Stream.generate(TrafficStatistics::createHistogram)
            .limit(uploadCountsBySecond.length)
            .toList();
  }

  /** For deserialization, which then sets every field. */
  TrafficStatistics() {
    this(0);
  }

  public synchronized void countUploads(long sendMicros, int count) {
    uploadCountsBySecond[toSecond(sendMicros)] += count;
    firstSendMicros = Math.min(firstSendMicros, sendMicros);
  }

  public synchronized void recordVerdicts(long sendMicros, long endMicros, int count) {
    uploadLatenciesBySecond
        .get(toSecond(sendMicros))
        .recordValueWithCount(endMicros - sendMicros, count);
    lastVerdictMicros = Math.max(lastVerdictMicros, endMicros);
  }

  public synchronized void recordReadLatency(long micros) {
    readLatencies.recordValue(micros);
  }

  public synchronized void recordAllowanceLatency(long micros) {
    allowanceLatencies.recordValue(micros);
  }

  public synchronized void recordGeneratorLag(long micros) {
    generatorLags.recordValue(micros);
  }

  public synchronized void countNewPayments(long count) {
    newPaymentCount += count;
  }

  public synchronized void countSeal(boolean hasTicket) {
    if (hasTicket) {
      ticketUploadCount++;
    } else {
      hpkeUploadCount++;
    }
  }

  public synchronized void countRetries(long count) {
    retryCount += count;
  }

  public synchronized void countDatagrams(DatagramCounts counts) {
    datagrams = datagrams.add(counts);
  }

  /** Adds the statistics of another generator of the same run. */
  public synchronized void add(TrafficStatistics other) {
    readLatencies.add(other.readLatencies);
    allowanceLatencies.add(other.allowanceLatencies);
    generatorLags.add(other.generatorLags);
    for (int second = 0; second < uploadCountsBySecond.length; second++) {
      uploadLatenciesBySecond.get(second).add(other.uploadLatenciesBySecond.get(second));
      uploadCountsBySecond[second] += other.uploadCountsBySecond[second];
    }
    newPaymentCount += other.newPaymentCount;
    ticketUploadCount += other.ticketUploadCount;
    hpkeUploadCount += other.hpkeUploadCount;
    retryCount += other.retryCount;
    countDatagrams(other.datagrams);
    firstSendMicros = Math.min(firstSendMicros, other.firstSendMicros);
    lastVerdictMicros = Math.max(lastVerdictMicros, other.lastVerdictMicros);
  }

  public synchronized TrafficFigures computeFigures() {
    Histogram uploadLatencies = createHistogram();
    uploadLatenciesBySecond.forEach(uploadLatencies::add);
    long uploadCount = Arrays.stream(uploadCountsBySecond).sum();
    double windowSeconds =
        uploadLatencies.getTotalCount() == 0
            ? uploadCountsBySecond.length
            : HistoryClock.toSeconds(lastVerdictMicros - firstSendMicros);
    return new TrafficFigures(
        uploadCount,
        newPaymentCount,
        uploadCount / windowSeconds,
        newPaymentCount / windowSeconds,
        windowSeconds,
        retryCount,
        (double) ticketUploadCount / Math.max(1, uploadCount),
        (double) hpkeUploadCount / Math.max(1, uploadCount),
        (double) datagrams.uploadCount() / Math.max(1, uploadCount),
        (double) (uploadCount - datagrams.uploadCount()) / Math.max(1, uploadCount),
        datagrams,
        computePercentiles(uploadLatencies),
        computePercentiles(readLatencies),
        computePercentiles(allowanceLatencies),
        computePercentiles(generatorLags),
        IntStream.range(0, uploadCountsBySecond.length).mapToObj(this::computeSecond).toList());
  }

  private Second computeSecond(int second) {
    double p99Millis = computePercentiles(uploadLatenciesBySecond.get(second)).p99();
    return new Second(second, uploadCountsBySecond[second], p99Millis);
  }

  private int toSecond(long micros) {
    return (int) Math.min(uploadCountsBySecond.length - 1, micros / MICROS_PER_SECOND);
  }

  private static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  private static Percentiles computePercentiles(Histogram micros) {
    return new Percentiles(
        (double) micros.getValueAtPercentile(50) / MICROS_PER_MILLI,
        (double) micros.getValueAtPercentile(99) / MICROS_PER_MILLI,
        (double) micros.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
        (double) micros.getMaxValue() / MICROS_PER_MILLI,
        micros.getTotalCount());
  }
}
