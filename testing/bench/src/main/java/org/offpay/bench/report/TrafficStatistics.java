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

  /** Enough for a plot, at an eighth of the memory. */
  private static final int TIMELINE_DIGITS = 2;

  /** The timeline continues at most this long after the phases, whatever time a receipt has. */
  private static final int MAX_DRAIN_SECONDS = 3600;

  private final Histogram phoneLatencies = createHistogram();
  private final Histogram readLatencies = createHistogram();
  private final Histogram allowanceLatencies = createHistogram();
  private final Histogram generatorLags = createHistogram();
  private final List<Histogram> uploadLatenciesBySecond;
  private final List<Histogram> phoneLatenciesBySecond;
  private final List<Histogram> readLatenciesBySecond;
  private final long[] uploadCountsBySecond;
  private long[] settledCountsBySecond;

  private long ticketUploadCount;
  private long hpkeUploadCount;
  private long retryCount;
  private DatagramCounts datagrams = new DatagramCounts(0, 0, 0, 0, 0);
  private long firstSendMicros = HistoryClock.NEVER;
  private long lastVerdictMicros;
  private long lastPhoneMicros;

  public TrafficStatistics(double durationSeconds) {
    uploadCountsBySecond = new long[(int) Math.ceil(durationSeconds)];
    settledCountsBySecond = new long[uploadCountsBySecond.length];
    uploadLatenciesBySecond = createHistograms(uploadCountsBySecond.length, SIGNIFICANT_DIGITS);
    phoneLatenciesBySecond = createHistograms(uploadCountsBySecond.length, TIMELINE_DIGITS);
    readLatenciesBySecond = createHistograms(uploadCountsBySecond.length, TIMELINE_DIGITS);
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

  public synchronized void recordPhone(long sendMicros, long endMicros) {
    phoneLatencies.recordValue(endMicros - sendMicros);
    phoneLatenciesBySecond.get(toSecond(sendMicros)).recordValue(endMicros - sendMicros);
    lastPhoneMicros = Math.max(lastPhoneMicros, endMicros);
  }

  public synchronized void recordRead(long sendMicros, long endMicros) {
    readLatencies.recordValue(endMicros - sendMicros);
    readLatenciesBySecond.get(toSecond(sendMicros)).recordValue(endMicros - sendMicros);
  }

  public synchronized void recordAllowance(long sendMicros, long endMicros) {
    allowanceLatencies.recordValue(endMicros - sendMicros);
  }

  public synchronized void recordGeneratorLag(long micros) {
    generatorLags.recordValue(micros);
  }

  public synchronized void countNewPayments(long settlementMicros, long count) {
    int second =
        (int)
            Math.max(
                0,
                Math.min(
                    uploadCountsBySecond.length + MAX_DRAIN_SECONDS,
                    settlementMicros / MICROS_PER_SECOND));
    if (second >= settledCountsBySecond.length) {
      settledCountsBySecond = Arrays.copyOf(settledCountsBySecond, second + 1);
    }
    settledCountsBySecond[second] += count;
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
    phoneLatencies.add(other.phoneLatencies);
    readLatencies.add(other.readLatencies);
    allowanceLatencies.add(other.allowanceLatencies);
    generatorLags.add(other.generatorLags);
    for (int second = 0; second < uploadCountsBySecond.length; second++) {
      uploadLatenciesBySecond.get(second).add(other.uploadLatenciesBySecond.get(second));
      phoneLatenciesBySecond.get(second).add(other.phoneLatenciesBySecond.get(second));
      readLatenciesBySecond.get(second).add(other.readLatenciesBySecond.get(second));
      uploadCountsBySecond[second] += other.uploadCountsBySecond[second];
    }
    for (int second = 0; second < other.settledCountsBySecond.length; second++) {
      countNewPayments(second * MICROS_PER_SECOND, other.settledCountsBySecond[second]);
    }
    lastPhoneMicros = Math.max(lastPhoneMicros, other.lastPhoneMicros);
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
    long newPaymentCount = Arrays.stream(settledCountsBySecond).sum();
    double phoneSeconds =
        Math.max(windowSeconds, HistoryClock.toSeconds(lastPhoneMicros - firstSendMicros));
    return new TrafficFigures(
        uploadCount,
        newPaymentCount,
        uploadCount / windowSeconds,
        newPaymentCount / windowSeconds,
        phoneLatencies.getTotalCount() / phoneSeconds,
        windowSeconds,
        retryCount,
        (double) ticketUploadCount / Math.max(1, uploadCount),
        (double) hpkeUploadCount / Math.max(1, uploadCount),
        (double) datagrams.uploadCount() / Math.max(1, uploadCount),
        (double) (uploadCount - datagrams.uploadCount()) / Math.max(1, uploadCount),
        datagrams,
        computePercentiles(phoneLatencies),
        computePercentiles(uploadLatencies),
        computePercentiles(readLatencies),
        computePercentiles(allowanceLatencies),
        computePercentiles(generatorLags),
        IntStream.range(0, settledCountsBySecond.length).mapToObj(this::computeSecond).toList());
  }

  private Second computeSecond(int second) {
    if (second >= uploadCountsBySecond.length) {
      return new Second(second, 0, 0, 0, 0, settledCountsBySecond[second]);
    }
    return new Second(
        second,
        uploadCountsBySecond[second],
        computePercentiles(uploadLatenciesBySecond.get(second)).p99(),
        computePercentiles(phoneLatenciesBySecond.get(second)).p99(),
        computePercentiles(readLatenciesBySecond.get(second)).p99(),
        settledCountsBySecond[second]);
  }

  private static List<Histogram> createHistograms(int count, int significantDigits) {
    return Stream.generate(() -> new Histogram(significantDigits)).limit(count).toList();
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
