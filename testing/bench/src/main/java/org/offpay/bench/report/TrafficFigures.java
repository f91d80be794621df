package org.offpay.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * Throughput and latency as the clients saw them.
 *
 * @param windowSeconds from the first scheduled send to the last verdict on a fast link
 * @param phonesPerSecond the uploading phones on fast links that got all that they asked for
 * @param ticketShare the share of the uploads that a ticket sealed
 * @param datagramShare the share of the uploads whose verdict came in a datagram
 * @param generatorLagMs how late the generator started requests; it is part of their latency
 */
public record TrafficFigures(
    long uploadCount,
    long newPaymentCount,
    @JsonProperty("uploads_per_s") double uploadsPerSecond,
    @JsonProperty("new_payments_per_s") double newPaymentsPerSecond,
    @JsonProperty("phones_per_s") double phonesPerSecond,
    @JsonProperty("window_s") double windowSeconds,
    long retryCount,
    double ticketShare,
    double hpkeShare,
    double datagramShare,
    double httpsShare,
    DatagramCounts datagrams,
    Percentiles phoneLatencyMs,
    Percentiles uploadLatencyMs,
    Percentiles readLatencyMs,
    Percentiles allowanceLatencyMs,
    Percentiles generatorLagMs,
    List<Second> timeline) {

  /** A latency distribution in milliseconds; all zero if {@code count} is. */
  public record Percentiles(double p50, double p99, double p999, double max, long count) {}

  /**
   * What was scheduled in one second of the timed run, and the new payments whose receipts bear it.
   */
  public record Second(
      int second,
      long uploadCount,
      @JsonProperty("p99_ms") double p99Millis,
      @JsonProperty("phone_p99_ms") double phoneP99Millis,
      @JsonProperty("read_p99_ms") double readP99Millis,
      long settledCount) {}
}
