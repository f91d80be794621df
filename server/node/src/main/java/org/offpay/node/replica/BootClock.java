package org.offpay.node.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The time since the machine booted. Unlike {@link System#nanoTime}, it includes suspension and is
 * comparable between processes. Without Linux's {@code /proc}, each process counts as a new boot.
 */
public final class BootClock {
  private static final long READ_INTERVAL_MILLIS = 1_000;
  private static final long MAX_ERROR_MILLIS = 200;
  private static final Path NAMESPACE_OFFSETS = Path.of("/proc/self/timens_offsets");

  public static final BootClock SYSTEM = new BootClock();

  private final long startNanos = System.nanoTime();
  private final long bootId = readBootId();
  private long offsetMillis;
  private long nextReadMillis;

  private BootClock() {}

  public long getBootId() {
    return bootId;
  }

  /** Never decreases. Thread-safe. */
  public synchronized long getUptimeMillis() {
    long processMillis = getProcessMillis();
    if (processMillis >= nextReadMillis) {
      nextReadMillis = processMillis + READ_INTERVAL_MILLIS;
      long readOffsetMillis = readUptimeMillis() - getProcessMillis();
      if (readOffsetMillis > offsetMillis + MAX_ERROR_MILLIS) {
        offsetMillis = readOffsetMillis;
      }
    }
    return processMillis + offsetMillis;
  }

  private long getProcessMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static long readBootId() {
    try {
      return UUID.fromString(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip())
          .getLeastSignificantBits();
    } catch (IOException e) {
      return UUID.randomUUID().getLeastSignificantBits();
    }
  }

  private static long readUptimeMillis() {
    try {
      return computeHostUptimeMillis(
          Files.readString(Path.of("/proc/uptime")),
          Files.exists(NAMESPACE_OFFSETS) ? Files.readAllLines(NAMESPACE_OFFSETS) : List.of(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    } catch (IOException e) {
      return 0;
    }
  }

  /**
   * The boot id is the host's, so an uptime that restarts with a container must not count. A time
   * namespace states its offsets. lxcfs states none, but leaves the monotonic clock, which lacks
   * only suspension.
   */
  static long computeHostUptimeMillis(
      String uptimeText, List<String> offsetLines, long monotonicMillis) {
    double uptimeSeconds = Double.parseDouble(uptimeText.substring(0, uptimeText.indexOf(' ')));
    return Math.max(
        Math.round(uptimeSeconds * 1_000) - findOffsetMillis(offsetLines, "boottime"),
        monotonicMillis - findOffsetMillis(offsetLines, "monotonic"));
  }

  private static long findOffsetMillis(List<String> offsetLines, String clockName) {
    return offsetLines.stream()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields[0].equals(clockName))
        .mapToLong(
            fields -> Long.parseLong(fields[1]) * 1_000 + Long.parseLong(fields[2]) / 1_000_000)
        .sum();
  }
}
