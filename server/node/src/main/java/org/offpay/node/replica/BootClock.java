package org.offpay.node.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The time since the machine booted. Unlike {@link System#nanoTime}, it includes suspension and is
 * comparable between processes. Without Linux's {@code /proc}, each process counts as a new boot.
 */
public final class BootClock {
  private static final long READ_INTERVAL_MILLIS = 1_000;
  private static final long MAX_ERROR_MILLIS = 200;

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
      String text = Files.readString(Path.of("/proc/uptime"));
      return Math.round(Double.parseDouble(text.substring(0, text.indexOf(' '))) * 1_000);
    } catch (IOException e) {
      return 0;
    }
  }
}
