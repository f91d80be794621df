package org.offpay.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.report.Report.ShardFigures;

/**
 * What the servers and the generator used during the measured window.
 *
 * @param diskBytesPerPayment growth of one replica's ledger files, without the Raft log
 */
public record ResourceFigures(
    @JsonProperty("gateway_cpu_s") double gatewayCpuSeconds,
    @JsonProperty("node_cpu_s") double nodeCpuSeconds,
    @JsonProperty("generator_cpu_s") double generatorCpuSeconds,
    double maxNodeRssMib,
    double maxGatewayRssMib,
    double diskBytesPerPayment,
    List<ShardFigures> shards,
    ServerActivity activity,
    @JsonProperty("work_costs_us") @Nullable WorkCosts costs) {

  public ResourceFigures withGeneratorCpuSeconds(double seconds) {
    return new ResourceFigures(
        gatewayCpuSeconds,
        nodeCpuSeconds,
        seconds,
        maxNodeRssMib,
        maxGatewayRssMib,
        diskBytesPerPayment,
        shards,
        activity,
        costs);
  }
}
