package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.EntryFormat;

class ShardFormatTest {
  private final TestShard shard = new TestShard(0, 1);

  @Test
  void apply_format2_storesNothingThatAnEarlierReleaseLacks() {
    applyTick(EntryFormat.V2);
    shard.restart();

    assertThat(shard.store.get(Table.ENTRY_FORMAT.createKey())).isNull();
    assertThat(shard.store.get(Table.SHARD.createKey())).startsWith(1);
  }

  @Test
  void apply_format3_survivesOlderEntriesAndRestarts() {
    applyTick(EntryFormat.V3);
    applyTick(EntryFormat.V1);
    shard.restart();

    assertThat(shard.ledger.getAppliedFormatVersion()).isEqualTo(EntryFormat.V3);
    assertThat(shard.store.get(Table.SHARD.createKey())).startsWith(2);
  }

  private void applyTick(int entryFormat) {
    shard.entryFormat = entryFormat;
    shard.advanceTo(shard.timeMillis + 1);
  }
}
