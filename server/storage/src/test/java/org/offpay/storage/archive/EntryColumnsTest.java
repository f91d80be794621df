package org.offpay.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryColumnsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 65_536, 65_537, 1_200_000})
  void reserveEntry_upToMaxCount_keepsEveryEntryAcrossGrowth(int maxCount) {
    EntryColumns entries = new EntryColumns(2, maxCount);

    for (int index = 0; index < maxCount; index++) {
      long[][] columns = entries.reserveEntry();
      columns[0][index] = index + 1L;
      columns[1][index] = index + 2L;
      entries.publishEntry();
    }

    EntryColumns.Prefix prefix = entries.getPrefix();
    assertThat(prefix.count()).isEqualTo(maxCount);
    assertThat(prefix.columns()[0]).isEqualTo(LongStream.range(1, maxCount + 1L).toArray());
    assertThat(prefix.columns()[1]).isEqualTo(LongStream.range(2, maxCount + 2L).toArray());
  }
}
