package org.offpay.cluster.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The resident set size, which includes native memory. The gauges are NaN except on Linux. */
final class ResidentMemoryMetrics implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("process.resident.memory", () -> readStatusBytes("VmRSS:"))
        .baseUnit("bytes")
        .register(registry);
    Gauge.builder("process.resident.memory.peak", () -> readStatusBytes("VmHWM:"))
        .baseUnit("bytes")
        .register(registry);
  }

  private static double readStatusBytes(String field) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith(field))
          .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
