package org.offpay.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the servers' time went. A figure that a server does not report is null.
 *
 * @param coreCount the CPUs that the servers may use, each machine counted once
 * @param verificationCount the payers' signatures that all servers verified
 * @param signatureCount the verdicts that all servers signed
 */
public record ServerActivity(
    List<ServerFigures> servers,
    List<GroupFigures> serverGroups,
    int coreCount,
    long verificationCount,
    long signatureCount,
    long handshakeCount) {
  public static final ServerActivity NONE = new ServerActivity(List.of(), List.of(), 0, 0, 0, 0);

  /**
   * One server in the timed run. Steal, waiting, idle time, bytes and disk are those of its
   * machine.
   *
   * @param workCount the requests that a gateway answered, or the payments that a node's replicas
   *     settled
   * @param finishedSeconds when it had done 99.9% of that
   */
  public record ServerFigures(
      String server,
      @JsonProperty("cpu_user_s") @Nullable Double userSeconds,
      @JsonProperty("cpu_kernel_s") @Nullable Double kernelSeconds,
      @JsonProperty("steal_s") @Nullable Double stealSeconds,
      @JsonProperty("disk_wait_s") @Nullable Double diskWaitSeconds,
      @JsonProperty("idle_s") @Nullable Double idleSeconds,
      @Nullable Double sentBytes,
      @JsonProperty("disk_busy_s") @Nullable Double diskBusySeconds,
      Map<String, StageLatency> stages,
      long workCount,
      @JsonProperty("finished_s") double finishedSeconds) {}

  /**
   * The upper bounds of the histogram buckets that hold a stage's percentiles; null above the last.
   */
  public record StageLatency(
      @JsonProperty("p50_ms") @Nullable Double p50Millis,
      @JsonProperty("p99_ms") @Nullable Double p99Millis) {}

  /**
   * The gateways or the nodes that did any work, until 90% of them had finished.
   *
   * @param userCores the mean number of CPUs that their processes together kept in user mode
   * @param machineShares the mean share of each mode in their machines' CPU time
   */
  public record GroupFigures(
      String kind,
      @JsonProperty("half_finished_s") double halfFinishedSeconds,
      @JsonProperty("p90_finished_s") double p90FinishedSeconds,
      @JsonProperty("last_finished_s") double lastFinishedSeconds,
      String lastServer,
      double userCores,
      double kernelCores,
      Map<String, Double> machineShares,
      @JsonProperty("machine_sent_bytes_per_s") double sentBytesPerSecond,
      double diskBusyShare,
      Map<String, StageLatency> stages) {}
}
