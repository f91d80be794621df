package org.offpay.relay.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SketchTest {
  @Property(tries = 100, seed = "1")
  void decodeDifference_doublingSymbolCount_yieldsTheExactDifferenceAtLinearCost(
      @ForAll long seed, @ForAll @IntRange(max = 500) int exclusiveCount) {
    long[] ids = new Random(seed).longs(2000 + 2L * exclusiveCount).toArray();
    long[] remoteIds = Arrays.copyOfRange(ids, 0, ids.length - exclusiveCount);
    long[] localIds = Arrays.copyOfRange(ids, exclusiveCount, ids.length);
    long[] expected =
        LongStream.concat(
                Arrays.stream(ids, 0, exclusiveCount),
                Arrays.stream(ids, remoteIds.length, ids.length))
            .sorted()
            .toArray();

    long[] difference = null;
    for (int symbolCount = 16; difference == null; symbolCount *= 2) {
      assertThat(symbolCount).isLessThanOrEqualTo(64 + 4 * expected.length);
      difference = Sketch.encodeIds(remoteIds, symbolCount).decodeDifference(localIds);
    }

    Arrays.sort(difference);
    assertThat(difference).isEqualTo(expected);
  }

  @Test
  void decodeDifference_idMissingFromOneOfItsSymbols_terminatesWithoutAResult() {
    Sketch sketch = Sketch.encodeIds(new long[] {42}, 64);
    sketch.idSums()[0] = 0;
    sketch.checksums()[0] = 0;

    assertThat(sketch.decodeDifference(new long[0])).isNull();
  }
}
