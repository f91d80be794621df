package org.offpay.bench.workload;

import static org.offpay.bench.workload.FieldChecks.checkAtMost;
import static org.offpay.bench.workload.FieldChecks.checkFraction;
import static org.offpay.bench.workload.FieldChecks.checkRange;
import static org.offpay.bench.workload.FieldChecks.checkShareSum;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/** A validated workload. docs/internals/benchmark.md defines each field. */
public record Workload(
    String name,
    long seed,
    int walletCount,
    int payerCount,
    int payeeCount,
    double payerZipfExponent,
    double payeeZipfExponent,
    List<Double> hotPayeeShares,
    int serialsPerAllowance,
    SerialOrder serialOrder,
    double serialGapFraction,
    Range copies,
    @JsonProperty("copy_spread_ms") CopySpread copySpread,
    double resealedFraction,
    double hpkeFraction,
    Range packetsPerRequest,
    int requestsPerConnection,
    double gatewayZipfExponent,
    double datagramFraction,
    Synchronization synchronization,
    List<Phase> phases,
    @JsonProperty("balance_reads_per_s") double balanceReadsPerSecond,
    double hotPayeeReadFraction,
    @JsonProperty("allowance_issues_per_s") double allowanceIssuesPerSecond,
    Map<PaymentKind, Double> invalidFractions,
    SettledHistory history,
    ExpiringAllowances expiringAllowances,
    @JsonProperty("expiry_margin_s") double expiryMarginSeconds,
    Uplink uplink,
    int junkConnections,
    @JsonProperty("site_round_trip_ms") double siteRoundTripMillis,
    List<Fault> faults) {

  static final int MAX_DURATION_SECONDS = 7200;
  private static final int MAX_OPERATION_COUNT = 500_000_000;
  private static final int MAX_ZIPF_EXPONENT = 30;
  private static final int MAX_SERIAL_COUNT = 4096;
  private static final int MAX_PACKETS_PER_REQUEST = 1024;
  private static final int MAX_JUNK_CONNECTIONS = 2048;
  private static final int MAX_SITE_ROUND_TRIP_MILLIS = 1000;

  /** The order in which the serials of one payer first arrive. */
  public enum SerialOrder {
    SHUFFLED,
    ASCENDING,
    DESCENDING
  }

  /** A uniform distribution over the integers from {@code min} to {@code max}, inclusive. */
  public record Range(int min, int max) {
    public int drawValue(SplittableRandom random) {
      return random.nextInt(min, max + 1);
    }

    private void checkBounds(String field, int limit) {
      checkRange(field + ".min", min, 1, limit);
      checkRange(field + ".max", max, 1, limit);
      checkAtMost(field + ".min", min, field + ".max", max);
    }
  }

  /** How long after a payment's first copy its later copies are sent. */
  public record CopySpread(
      double burstFraction,
      @JsonProperty("burst") double burstMillis,
      @JsonProperty("tail") double tailMillis) {
    public CopySpread {
      checkFraction("copy_spread_ms.burst_fraction", burstFraction);
      checkRange("copy_spread_ms.burst", burstMillis, 0, 1e12);
      checkRange("copy_spread_ms.tail", tailMillis, 0, 1e12);
    }
  }

  /** A period with a constant upload rate. */
  public record Phase(
      @JsonProperty("duration_s") double durationSeconds,
      @JsonProperty("uploads_per_s") double uploadsPerSecond) {
    public Phase {
      checkRange("phases.duration_s", durationSeconds, 0.001, MAX_DURATION_SECONDS);
      checkRange("phases.uploads_per_s", uploadsPerSecond, 0, MAX_OPERATION_COUNT);
    }
  }

  /** The shares of the uploading phones that ask for more than verdicts. They are independent. */
  public record Synchronization(
      double balanceFraction, double topUpFraction, double sellerFraction, int sellerPackets) {
    public Synchronization {
      checkFraction("synchronization.balance_fraction", balanceFraction);
      checkFraction("synchronization.top_up_fraction", topUpFraction);
      checkFraction("synchronization.seller_fraction", sellerFraction);
      checkRange("synchronization.seller_packets", sellerPackets, 0, MAX_PACKETS_PER_REQUEST);
    }
  }

  /**
   * Payments that settle before the timed run, the share of timed uploads that repeat them, and
   * further wallets that only hold an allowance.
   */
  public record SettledHistory(int settledPayments, double replayFraction, int liveAllowances) {
    public SettledHistory {
      checkRange("history.live_allowances", liveAllowances, 0, MAX_OPERATION_COUNT);
      checkRange("history.settled_payments", settledPayments, 0, MAX_OPERATION_COUNT);
      checkFraction("history.replay_fraction", replayFraction);
      if (replayFraction > 0 && settledPayments == 0) {
        throw new IllegalArgumentException(
            "history.replay_fraction is " + replayFraction + ", but history.settled_payments is 0");
      }
    }
  }

  /** The share of payers whose upload deadline falls {@code atSeconds} into the timed run. */
  public record ExpiringAllowances(double fraction, @JsonProperty("at_s") double atSeconds) {
    public ExpiringAllowances {
      checkFraction("expiring_allowances.fraction", fraction);
      checkRange("expiring_allowances.at_s", atSeconds, 0, MAX_DURATION_SECONDS);
    }
  }

  /** Slow, hung-up and abandoned connections, and lost datagrams. */
  public record Uplink(
      double slowFraction,
      @JsonProperty("slow_bytes_per_s") int slowBytesPerSecond,
      double hangupFraction,
      double abandonedFraction,
      double datagramLossFraction) {
    public Uplink {
      checkFraction("uplink.slow_fraction", slowFraction);
      checkRange(
          "uplink.slow_bytes_per_s",
          slowBytesPerSecond,
          slowFraction > 0 ? 1 : 0,
          Integer.MAX_VALUE);
      checkFraction("uplink.hangup_fraction", hangupFraction);
      checkFraction("uplink.abandoned_fraction", abandonedFraction);
      checkFraction("uplink.datagram_loss_fraction", datagramLossFraction);
    }
  }

  public Workload {
    checkRange("wallet_count", walletCount, 1, MAX_OPERATION_COUNT);
    checkRange("payer_count", payerCount, 1, MAX_OPERATION_COUNT);
    checkRange("payee_count", payeeCount, 1, MAX_OPERATION_COUNT);
    checkAtMost("payer_count", payerCount, "wallet_count", walletCount);
    checkAtMost("payee_count", payeeCount, "wallet_count", walletCount);
    checkRange("payer_zipf_exponent", payerZipfExponent, 0, MAX_ZIPF_EXPONENT);
    checkRange("payee_zipf_exponent", payeeZipfExponent, 0, MAX_ZIPF_EXPONENT);
    checkHotPayeeShares(hotPayeeShares, payeeCount);
    checkRange("serials_per_allowance", serialsPerAllowance, 1, MAX_SERIAL_COUNT);
    checkFraction("serial_gap_fraction", serialGapFraction);
    copies.checkBounds("copies", 1_000_000);
    checkFraction("resealed_fraction", resealedFraction);
    checkFraction("hpke_fraction", hpkeFraction);
    packetsPerRequest.checkBounds("packets_per_request", MAX_PACKETS_PER_REQUEST);
    checkRange("requests_per_connection", requestsPerConnection, 0, Integer.MAX_VALUE);
    checkRange("gateway_zipf_exponent", gatewayZipfExponent, 0, MAX_ZIPF_EXPONENT);
    checkFraction("datagram_fraction", datagramFraction);
    checkFraction("hot_payee_read_fraction", hotPayeeReadFraction);
    checkRange("junk_connections", junkConnections, 0, MAX_JUNK_CONNECTIONS);
    checkRange("expiry_margin_s", expiryMarginSeconds, 1, MAX_DURATION_SECONDS);
    checkRange("site_round_trip_ms", siteRoundTripMillis, 0, MAX_SITE_ROUND_TRIP_MILLIS);
    checkInvalidFractions(invalidFractions);

    double durationSeconds = sumDurations(phases);
    checkRange("the total duration_s of phases", durationSeconds, 0.001, MAX_DURATION_SECONDS);
    double maxRate = Math.floor(MAX_OPERATION_COUNT / durationSeconds);
    checkRange("balance_reads_per_s", balanceReadsPerSecond, 0, maxRate);
    checkRange("allowance_issues_per_s", allowanceIssuesPerSecond, 0, maxRate);
    checkRange("the total upload count of phases", sumUploads(phases), 0, MAX_OPERATION_COUNT);
    for (Fault fault : faults) {
      checkAtMost(
          "faults.at_s", fault.atSeconds(), "the total duration_s of phases", durationSeconds);
    }
  }

  /** Returns the length of the timed run. */
  public double getDurationSeconds() {
    return sumDurations(phases);
  }

  /** Returns the mean scheduled upload rate over all phases. */
  public double getMeanUploadsPerSecond() {
    return sumUploads(phases) / sumDurations(phases);
  }

  /** Returns whether any fault has this action. */
  public boolean hasFault(Fault.Action action) {
    return faults.stream().anyMatch(fault -> fault.action() == action);
  }

  private static double sumDurations(List<Phase> phases) {
    return phases.stream().mapToDouble(Phase::durationSeconds).sum();
  }

  private static double sumUploads(List<Phase> phases) {
    return phases.stream()
        .mapToDouble(phase -> phase.durationSeconds() * phase.uploadsPerSecond())
        .sum();
  }

  private static void checkHotPayeeShares(List<Double> shares, int payeeCount) {
    shares.forEach(share -> checkFraction("hot_payee_shares", share));
    double sum = shares.stream().mapToDouble(Double::doubleValue).sum();
    checkShareSum("hot_payee_shares", sum);
    checkAtMost("the length of hot_payee_shares", shares.size(), "payee_count", payeeCount);
    if (payeeCount > 1 && shares.size() == payeeCount && sum < 1 - FieldChecks.SUM_TOLERANCE) {
      throw new IllegalArgumentException(
          "hot_payee_shares covers all %d payees, so it must sum to 1, but sums to %s"
              .formatted(payeeCount, sum));
    }
  }

  private static void checkInvalidFractions(Map<PaymentKind, Double> fractions) {
    fractions.forEach(
        (kind, fraction) ->
            checkFraction("invalid_fractions." + kind.name().toLowerCase(Locale.ROOT), fraction));
    checkShareSum(
        "invalid_fractions", fractions.values().stream().mapToDouble(Double::doubleValue).sum());
  }

  /** Returns how many operations a constant rate schedules in the timed run. */
  public int countOperations(double ratePerSecond) {
    return (int) Math.ceil(ratePerSecond * getDurationSeconds() - 1e-6);
  }
}
