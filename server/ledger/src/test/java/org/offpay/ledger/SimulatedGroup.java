package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.ReadSnapshotDigest;

/**
 * A committed log with three real ledgers that apply it at their own pace, take snapshots, and
 * crash back to a snapshot. Each application of an entry must give the results of the first.
 */
final class SimulatedGroup {
  private final int shard;
  private final int shardCount;
  private final Random random;
  private final List<ByteBuffer> log = new ArrayList<>();
  private final List<List<Object>> firstResults = new ArrayList<>();
  private final List<Snapshot> snapshots =
      new ArrayList<>(List.of(new Snapshot(new MemoryStore(), 0)));
  private final List<Replica> replicas = new ArrayList<>();

  private record Snapshot(MemoryStore store, int appliedCount) {}

  private final class Replica {
    final MemoryStore store;
    final Ledger ledger;
    int appliedCount;

    Replica(Snapshot snapshot) {
      store = snapshot.store().copy();
      ledger = Ledger.open(shard, shardCount, store, store);
      appliedCount = snapshot.appliedCount();
    }

    /** Returns the result of the last entry that it applied, or null for none. */
    EntryResult applyUntil(int entryCount) {
      EntryResult result = null;
      for (; appliedCount < entryCount; appliedCount++) {
        result = ledger.apply(log.get(appliedCount));
        List<Object> comparable =
            new ArrayList<>(Arrays.stream(result.decisions()).boxed().toList());
        result
            .replies()
            .forEach(reply -> comparable.add(ByteBuffer.wrap(ShardCodec.encodeReply(reply))));
        if (appliedCount == firstResults.size()) {
          firstResults.add(comparable);
        } else if (!comparable.equals(firstResults.get(appliedCount))) {
          throw new AssertionError(
              "replicas of shard " + shard + " disagree on entry " + appliedCount);
        }
      }
      return result;
    }
  }

  SimulatedGroup(int shard, int shardCount, Random random) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.random = random;
    for (int index = 0; index < 3; index++) {
      replicas.add(new Replica(snapshots.get(0)));
    }
  }

  EntryResult commit(ByteBuffer entry) {
    log.add(entry);
    return replicas.get(0).applyUntil(log.size());
  }

  /** Returns the leader's ledger after a read index. */
  Ledger readLeader() {
    replicas.get(0).applyUntil(log.size());
    return replicas.get(0).ledger;
  }

  /** Returns a ledger that may lag, such as that of a deposed leader that still sends messages. */
  Ledger pickReplica() {
    Replica replica = replicas.get(random.nextInt(replicas.size()));
    replica.applyUntil(Math.min(log.size(), replica.appliedCount + random.nextInt(8)));
    return replica.ledger;
  }

  /** Takes a snapshot, restarts a replica from one of any age, or elects another leader. */
  void injectFault() {
    int index = random.nextInt(replicas.size());
    Replica replica = replicas.get(index);
    replica.ledger.flushOldestRows(1);
    switch (random.nextInt(3)) {
      case 0 ->
          snapshots.add(
              new Snapshot(replica.ledger.flush(replica.store::copy), replica.appliedCount));
      case 1 -> replicas.set(index, new Replica(snapshots.get(random.nextInt(snapshots.size()))));
      default -> Collections.swap(replicas, 0, index);
    }
  }

  void assertReplicasHaveEqualRows(long epoch) {
    log.add(TestPayment.encodeEntry(0, true, List.of(new CutSnapshot(epoch)), List.of()));
    ReadSnapshotDigest query = new ReadSnapshotDigest(epoch);
    replicas.forEach(replica -> replica.applyUntil(log.size()));
    assertThat(
            replicas.stream()
                .map(replica -> TestShard.unwrap(query, replica.ledger.query(query)))
                .distinct())
        .hasSize(1);
  }
}
