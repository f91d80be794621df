package org.offpay.cluster.monitoring;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.File;
import java.nio.file.Path;

/** Reports the space on the fullest volume that a server's data directory uses. */
public final class DiskMetrics {
  private DiskMetrics() {}

  public static void registerGauges(MeterRegistry registry, Path dataDirectory) {
    File directory = dataDirectory.toFile();
    Gauge.builder("offpay.disk.free.bytes", () -> findFullestVolume(directory).getUsableSpace())
        .description("Usable space on the fullest volume of the data directory")
        .register(registry);
    Gauge.builder("offpay.disk.capacity.bytes", () -> findFullestVolume(directory).getTotalSpace())
        .description("Size of the fullest volume of the data directory")
        .register(registry);
  }

  /** A subdirectory may be a mount point or a link. */
  static File findFullestVolume(File directory) {
    File fullest = directory;
    for (File child : requireNonNullElse(directory.listFiles(File::isDirectory), new File[0])) {
      if (computeFreeShare(child) < computeFreeShare(fullest)) {
        fullest = child;
      }
    }
    return fullest;
  }

  /** Returns NaN for a directory that has just been deleted. */
  private static double computeFreeShare(File volume) {
    return (double) volume.getUsableSpace() / volume.getTotalSpace();
  }
}
