package org.offpay.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordArrayTest {
  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void read_acrossAChunkBoundary_returnsWhatWasWritten(long maxHeapBytes) {
    int boundary = 1 << 20;
    RecordArray records = new RecordArray(boundary + 1, 2, maxHeapBytes);

    records.write(boundary - 1, new byte[] {1, 2});
    records.write(boundary, new byte[] {3, 4});

    assertThat(records.read(0, 2)).containsExactly(0, 0);
    assertThat(records.read(boundary - 1, 2)).containsExactly(1, 2);
    assertThat(records.read(boundary, 2)).containsExactly(3, 4);
  }
}
