package org.offpay.cluster.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.File;
import java.nio.file.Path;

/** Reports the space on the volume of a server's data directory. */
public final class DiskMetrics {
  private DiskMetrics() {}

  public static void registerGauges(MeterRegistry registry, Path dataDirectory) {
    File volume = dataDirectory.toFile();
    Gauge.builder("offpay.disk.free.bytes", volume::getUsableSpace)
        .description("Usable space on the volume of the data directory")
        .register(registry);
    Gauge.builder("offpay.disk.capacity.bytes", volume::getTotalSpace)
        .description("Size of the volume of the data directory")
        .register(registry);
  }
}
