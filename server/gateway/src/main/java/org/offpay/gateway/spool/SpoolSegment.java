package org.offpay.gateway.spool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The packets of one spool file, including those that are not written yet. It takes appends until
 * it is full or its replay starts, and is deleted once a replay has finished every packet.
 */
final class SpoolSegment {
  final SpoolFile file;
  long byteCount;

  /** Appended packets, until their write has succeeded. */
  final List<KeyedPacket> unwrittenPackets = new ArrayList<>();

  /** Packets that were appended again. The next write restores those whose records are damaged. */
  final Map<PacketKey, KeyedPacket> repeatedPackets = new HashMap<>();

  /** The packets whose repetitions {@link SpoolLog} directs here. */
  final List<PacketKey> indexedKeys = new ArrayList<>();

  /** The result of the next write. */
  CompletableFuture<Boolean> nextWrite = new CompletableFuture<>();

  boolean hasFile;
  boolean isDeleted;

  boolean isReplaying;
  int unfinishedCount;
  boolean hasRetainedPackets;
  int failedReplayCount;
  long nextReplayNanos;

  SpoolSegment(SpoolFile file, long nextReplayNanos) {
    this.file = file;
    this.nextReplayNanos = nextReplayNanos;
    byteCount = file.byteCount;
    hasFile = byteCount > 0;
  }

  List<KeyedPacket> listPacketsInMemory() {
    List<KeyedPacket> packets = new ArrayList<>(unwrittenPackets);
    packets.addAll(repeatedPackets.values());
    return packets;
  }
}
