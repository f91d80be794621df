package org.offpay.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.io.Checksums;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.ClockState;
import org.offpay.node.replica.TimeLowerBound;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall clock without its forward steps, which a node reports to its groups. It is capped at the
 * machine's boot time plus its uptime. The boot time is saved, so the cap survives a restart of the
 * process. Any thread may read the clock; one thread updates it.
 */
final class NodeClock implements InstantSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeClock.class);
  private static final long MAX_UNSAVED_CHANGE_MILLIS = 100;

  /** A file of release 0.6.0 has neither {@code minBootTimeMillis} nor {@code checksum}. */
  record Boot(
      long bootId,
      long bootTimeMillis,
      @Nullable Long minBootTimeMillis,
      @Nullable Integer checksum) {
    static Boot create(long bootId, long bootTimeMillis, long minBootTimeMillis) {
      ByteBuffer fields =
          ByteBuffer.allocate(3 * Long.BYTES)
              .putLong(bootId)
              .putLong(bootTimeMillis)
              .putLong(minBootTimeMillis);
      return new Boot(
          bootId, bootTimeMillis, minBootTimeMillis, Checksums.computeCrc32c(fields.flip()));
    }

    boolean isIntact() {
      return minBootTimeMillis == null
          ? checksum == null
          : equals(create(bootId, bootTimeMillis, minBootTimeMillis));
    }
  }

  private final TimeLowerBound lowerBound = new TimeLowerBound();
  private final Path file;
  private final InstantSource wallClock;
  private final long bootId;
  private final LongSupplier uptimeMillis;

  /** 0 from a start with a damaged file until a shard has supplied its time. */
  private volatile long bootTimeMillis;

  private long savedBootTimeMillis;
  private long savedMinBootTimeMillis;
  private long updateUptimeMillis;

  NodeClock(Path file, InstantSource wallClock, long bootId, LongSupplier uptimeMillis) {
    this.file = file;
    this.wallClock = wallClock;
    this.bootId = bootId;
    this.uptimeMillis = uptimeMillis;
    updateUptimeMillis = uptimeMillis.getAsLong();
    bootTimeMillis = loadBootTimeMillis();
    saveIfChangedOrDamaged();
  }

  /** Returns the bound that the node's replicas share. It is saved with the boot time. */
  TimeLowerBound getLowerBound() {
    return lowerBound;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  /** Returns 0 while the cap is unknown. */
  @Override
  public long millis() {
    return bootTimeMillis == 0
        ? 0
        : Math.min(wallClock.millis(), bootTimeMillis + uptimeMillis.getAsLong());
  }

  /**
   * Moves the cap toward the wall clock: gradually over a small gap, and at once as far as the
   * shards agree.
   *
   * @param shardTimeMillis the latest time of this node's shards, or 0 if it knows none
   */
  void updateCap(long shardTimeMillis) {
    if (bootTimeMillis == 0 && shardTimeMillis == 0) {
      return;
    }
    long nowUptimeMillis = uptimeMillis.getAsLong();
    long wallMillis = wallClock.millis();
    long capMillis = bootTimeMillis + nowUptimeMillis;
    if (wallMillis > capMillis) {
      long slewMillis =
          wallMillis - capMillis > ClockState.MAX_GRADUAL_GAP_MILLIS
              ? 0
              : ClockState.computeSlewMillis(updateUptimeMillis, nowUptimeMillis);
      capMillis = Math.min(wallMillis, Math.max(capMillis + slewMillis, shardTimeMillis));
    } else if (shardTimeMillis > 0 && wallMillis >= shardTimeMillis) {
      capMillis = wallMillis;
    }
    bootTimeMillis = capMillis - nowUptimeMillis;
    updateUptimeMillis = nowUptimeMillis;
    saveIfChangedOrDamaged();
  }

  /** Returns 0 if the file is damaged, because the wall clock may have stepped since the boot. */
  private long loadBootTimeMillis() {
    long wallBootTimeMillis = wallClock.millis() - updateUptimeMillis;
    if (Files.notExists(file)) {
      return wallBootTimeMillis;
    }
    String problem = "checksum mismatch";
    try {
      Boot boot = ConfigCodec.read(file, Boot.class);
      if (boot.isIntact()) {
        if (boot.bootId() != bootId) {
          return wallBootTimeMillis;
        }
        lowerBound.recordTime(Objects.requireNonNullElse(boot.minBootTimeMillis(), 0L), 0);
        return boot.bootTimeMillis();
      }
    } catch (ConfigException e) {
      problem = e.toString();
    }
    LOGGER.warn(
        "{} is damaged, so this node takes the time from its shards. To trust its clock instead, delete the file and restart it. Cause: {}",
        file,
        problem);
    return 0;
  }

  private void saveIfChangedOrDamaged() {
    if (bootTimeMillis == 0) {
      return;
    }
    long minBootTimeMillis = lowerBound.getTimeMillis(0);
    if (Math.abs(bootTimeMillis - savedBootTimeMillis) > MAX_UNSAVED_CHANGE_MILLIS
        || minBootTimeMillis - savedMinBootTimeMillis > MAX_UNSAVED_CHANGE_MILLIS) {
      savedBootTimeMillis = bootTimeMillis;
      savedMinBootTimeMillis = minBootTimeMillis;
    }
    try {
      DurableFiles.repairFile(
          file,
          ConfigCodec.encode(Boot.create(bootId, savedBootTimeMillis, savedMinBootTimeMillis)));
    } catch (IOException e) {
      LOGGER.warn("Cannot save the boot time in {}: {}", file, e.toString());
    }
  }
}
