package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.ledger.RecordTable.NO_ADDRESS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RecordTableTest {
  private static final int RECORD_BYTES = 656;
  private static final int VALUE_OFFSET = RECORD_BYTES - Long.BYTES;

  private final TableMemory memory = new TableMemory(0);
  private final Set<Long> unwrittenValues = new HashSet<>();
  private RecordTable table = createTable(RECORD_BYTES);

  @Property(tries = 20, seed = "1")
  void operations_randomSequence_agreeWithAMapAndWriteEachChangeOnce(
      @ForAll @IntRange(min = 1, max = 3_000) int walletCount, @ForAll long seed) {
    table.close();
    table = createTable(RECORD_BYTES);
    Random random = new Random(seed);
    Map<Long, List<Long>> expected = new HashMap<>();
    for (long value = 1; value <= 8_000; value++) {
      long wallet = random.nextInt(walletCount);
      List<Long> values = expected.computeIfAbsent(wallet, key -> new ArrayList<>());
      int address = table.findFirst(wallet);
      // The table grows in the first half, and shrinks in the second.
      if (values.isEmpty() || random.nextInt(8_000) > value) {
        address = table.addRecord(wallet);
        assertThat(getValue(address)).isZero();
        table.getPage(address).putLong(table.getOffset(address) + VALUE_OFFSET, value);
        values.add(0, value);
        markDirty(address);
      } else if (random.nextInt(4) == 0) {
        markDirty(address);
      } else {
        unwrittenValues.remove(values.remove(0));
        table.removeRecord(address);
      }
      table.flushOldest(random.nextInt(50) == 0 ? 30 : 0);
      table.prefetchWallets(new long[] {wallet, wallet + 1}, 0, 2);
    }
    table.flushOldest(Integer.MAX_VALUE);

    assertThat(unwrittenValues).isEmpty();
    expected.forEach((wallet, values) -> assertThat(listValues(wallet)).isEqualTo(values));
    assertThat(table.getCount()).isEqualTo(expected.values().stream().mapToInt(List::size).sum());
  }

  @Test
  void addRecord_manyPages_boundsUnwrittenChangesAndReleasesPagesOnRemoval() {
    int recordCount = 2 * RecordTable.MAX_DIRTY_COUNT;
    int[] writeCount = {0};
    table = new RecordTable(memory, 64, address -> writeCount[0]++);
    for (long wallet = 0; wallet < recordCount; wallet++) {
      table.markDirty(table.addRecord(wallet));
      table.flushExcess();
    }

    assertThat(writeCount[0]).isEqualTo(recordCount - RecordTable.MAX_DIRTY_COUNT);
    assertThat(memory.getUsedBytes()).isEqualTo(recordCount * (64L + 8));
    for (long wallet = 0; wallet < recordCount; wallet++) {
      table.removeRecord(table.findFirst(wallet));
    }
    assertThat(memory.getUsedBytes()).isEqualTo(recordCount * 8L);
    table.close();
    assertThat(memory.getUsedBytes()).isZero();
    assertThatThrownBy(() -> table.findFirst(0)).isInstanceOf(RejectedExecutionException.class);
  }

  private RecordTable createTable(int recordBytes) {
    return new RecordTable(
        memory,
        recordBytes,
        address -> assertThat(unwrittenValues.remove(getValue(address))).isTrue());
  }

  private void markDirty(int address) {
    unwrittenValues.add(getValue(address));
    table.markDirty(address);
  }

  private long getValue(int address) {
    return table.getPage(address).getLong(table.getOffset(address) + VALUE_OFFSET);
  }

  private List<Long> listValues(long wallet) {
    List<Long> values = new ArrayList<>();
    for (int address = table.findFirst(wallet);
        address != NO_ADDRESS;
        address = table.findNext(address)) {
      values.add(getValue(address));
    }
    return values;
  }
}
