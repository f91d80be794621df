package org.offpay.localcluster.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the operating system has accounted to a server.
 *
 * @param cpuTime user plus system time
 * @param peakRssBytes the highest resident set size, or 0 on a system without {@code /proc}
 */
public record ResourceUsage(Duration cpuTime, long peakRssBytes) {
  static final ResourceUsage NONE = new ResourceUsage(Duration.ZERO, 0);
  private static final Pattern PEAK_RSS_LINE = Pattern.compile("VmHWM:\\s*(\\d+) kB");

  static ResourceUsage readUsage(ProcessHandle process) {
    return new ResourceUsage(
        process.info().totalCpuDuration().orElse(Duration.ZERO), readPeakRssBytes(process.pid()));
  }

  /** Combines the usage of two consecutive processes. */
  ResourceUsage plus(ResourceUsage next) {
    return new ResourceUsage(cpuTime.plus(next.cpuTime), Math.max(peakRssBytes, next.peakRssBytes));
  }

  /** Combines two samples of one process; a sample taken after its exit is zero. */
  ResourceUsage max(ResourceUsage other) {
    return new ResourceUsage(
        cpuTime.compareTo(other.cpuTime) >= 0 ? cpuTime : other.cpuTime,
        Math.max(peakRssBytes, other.peakRssBytes));
  }

  private static long readPeakRssBytes(long pid) {
    try {
      Matcher line = PEAK_RSS_LINE.matcher(Files.readString(Path.of("/proc/" + pid + "/status")));
      return line.find() ? Long.parseLong(line.group(1)) << 10 : 0;
    } catch (IOException processExited) {
      return 0;
    }
  }
}
