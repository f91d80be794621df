package org.offpay.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.ClockState;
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

  record Boot(long bootId, long bootTimeMillis) {}

  private final Path file;
  private final InstantSource wallClock;
  private final long bootId;
  private final LongSupplier uptimeMillis;
  private volatile long bootTimeMillis;
  private long savedBootTimeMillis;
  private long updateUptimeMillis;

  NodeClock(Path file, InstantSource wallClock, long bootId, LongSupplier uptimeMillis) {
    this.file = file;
    this.wallClock = wallClock;
    this.bootId = bootId;
    this.uptimeMillis = uptimeMillis;
    updateUptimeMillis = uptimeMillis.getAsLong();
    savedBootTimeMillis = readBootTimeMillis();
    bootTimeMillis =
        savedBootTimeMillis == 0 ? wallClock.millis() - updateUptimeMillis : savedBootTimeMillis;
    saveIfChangedOrDamaged();
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public long millis() {
    return Math.min(wallClock.millis(), bootTimeMillis + uptimeMillis.getAsLong());
  }

  /**
   * Moves the cap toward the wall clock: gradually over a small gap, and at once as far as the
   * shards agree.
   *
   * @param shardTimeMillis the latest time of this node's shards, or 0 if it knows none
   */
  void updateCap(long shardTimeMillis) {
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

  /** Returns 0 unless the file is intact and from this boot. */
  private long readBootTimeMillis() {
    try {
      Boot boot = ConfigCodec.read(file, Boot.class);
      return boot.bootId() == bootId ? boot.bootTimeMillis() : 0;
    } catch (ConfigException e) {
      return 0;
    }
  }

  private void saveIfChangedOrDamaged() {
    if (Math.abs(bootTimeMillis - savedBootTimeMillis) > MAX_UNSAVED_CHANGE_MILLIS) {
      savedBootTimeMillis = bootTimeMillis;
    }
    try {
      DurableFiles.repairFile(file, ConfigCodec.encode(new Boot(bootId, savedBootTimeMillis)));
    } catch (IOException e) {
      LOGGER.warn("Cannot save the boot time in {}: {}", file, e.toString());
    }
  }
}
