package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.SnapshotSummary;

class SummaryCacheTest {
  @Test
  void getSummary_repeatedOrOfAnotherCut_readsOnlyWhenTheEpochChanges() {
    TestShard shard = new TestShard(0, 1);
    shard.createWallet(100);
    shard.call(new CutSnapshot(1));
    shard.createWallet(50);
    shard.call(new CutSnapshot(2));
    SummaryCache cache = new SummaryCache();
    List<Long> readEpochs = new ArrayList<>();
    List<Long> totals = new ArrayList<>();

    for (long epoch : new long[] {1, 1, 2, 2, 1}) {
      SnapshotSummary summary =
          cache.getSummary(
              epoch,
              () -> {
                readEpochs.add(epoch);
                return shard.call(new ReadSnapshotSummary(epoch));
              });
      totals.add(summary.balanceTotal());
    }

    assertThat(totals).containsExactly(100L, 100L, 150L, 150L, 100L);
    assertThat(readEpochs).containsExactly(1L, 2L, 1L);
  }
}
