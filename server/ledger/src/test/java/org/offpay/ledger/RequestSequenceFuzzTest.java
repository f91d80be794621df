package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;

/** No sequence of the requests that a client may send stops a shard or its snapshots. */
class RequestSequenceFuzzTest {
  /** Only nodes issue these, or the operator when the cluster really has more shards. */
  private static final Set<Class<?>> NODE_COMMANDS =
      Set.of(
          SetShardCount.class,
          AdvanceClock.class,
          AdvanceExpiry.class,
          SetExpiryMargin.class,
          SetSilentGateways.class,
          ApplyTransfer.class,
          AcknowledgeTransfer.class);

  private static final List<Class<? extends ShardRequest<?>>> CLIENT_REQUESTS =
      ShardCodec.listRequestTypes().stream()
          .filter(
              type -> Command.class.isAssignableFrom(type) || Query.class.isAssignableFrom(type))
          .filter(type -> !NODE_COMMANDS.contains(type))
          .toList();

  @Property(seed = "1", tries = 40, shrinking = ShrinkingMode.OFF)
  void call_randomSequence_answersEachRequestAndConservesMoney(
      @ForAll long seed, @ForAll boolean isRestored) {
    Random random = new Random(seed);
    RestoredShard fixture = new RestoredShard();
    TestShard shard = fixture.shard;
    if (!isRestored) {
      shard.store = new MemoryStore();
      shard.ledger = Ledger.open(0, 1, shard.store, shard.store);
      shard.log.forEach(entry -> shard.ledger.apply(ByteBuffer.wrap(entry)));
    }
    RandomRequests requests = new RandomRequests(random, fixture);

    for (int step = 0; step < 1_500; step++) {
      requireAnswer(
          shard,
          requests.generateRequest(CLIENT_REQUESTS.get(random.nextInt(CLIENT_REQUESTS.size()))));
      shard.timeMillis += random.nextInt(20);
      if (random.nextInt(50) == 0) {
        shard.settle(requests.generatePayment());
      }
      if (random.nextInt(300) == 0) {
        shard.restart();
      }
    }

    long epoch = shard.ledger.getState().snapshotEpoch() + 1;
    shard.call(new CutSnapshot(epoch));
    SnapshotTotals totals =
        SnapshotTotals.combine(List.of(shard.call(new ReadSnapshotSummary(epoch))));
    assertThat(totals.isBalanced()).as("%s", totals).isTrue();
  }

  private static void requireAnswer(TestShard shard, ShardRequest<?> request) {
    Throwable error = catchThrowable(() -> shard.call(request));
    if (error != null) {
      assertThat(error).as("%s", request).isInstanceOf(RefusalException.class);
    }
  }
}
