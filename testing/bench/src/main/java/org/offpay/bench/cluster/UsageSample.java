package org.offpay.bench.cluster;

import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.offpay.admin.ServerId;

/** The cumulative resource usage of the reachable servers and of this process at one instant. */
public record UsageSample(Map<ServerId, ServerUsage> servers, double generatorCpuSeconds) {

  /** The usage of one server. */
  public record ServerUsage(double cpuSeconds, double peakRssBytes) {}

  /** Returns the CPU time that servers of one kind have used since an earlier sample. */
  public double computeCpuSeconds(ServerId.Kind kind, UsageSample earlier) {
    return streamValues(
            kind,
            server -> {
              double seconds = server.getValue().cpuSeconds();
              ServerUsage before = earlier.servers.get(server.getKey());
              // A remote server's counter restarts from zero with its process.
              return before == null || before.cpuSeconds() > seconds
                  ? seconds
                  : seconds - before.cpuSeconds();
            })
        .sum();
  }

  public double computeMaxRssMib(ServerId.Kind kind) {
    return streamValues(kind, server -> server.getValue().peakRssBytes()).max().orElse(0)
        / (1 << 20);
  }

  private DoubleStream streamValues(
      ServerId.Kind kind, ToDoubleFunction<Map.Entry<ServerId, ServerUsage>> getter) {
    return servers.entrySet().stream()
        .filter(server -> server.getKey().kind() == kind)
        .mapToDouble(getter);
  }
}
