package org.offpay.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.offpay.ledger.store.Archive;

class SerialGenerationTest {
  @Test
  void findPosition_whileHashTableGrows_findsEachEntry() {
    int entryCount = 4096;
    SerialGeneration generation = new SerialGeneration(entryCount);

    for (long position = 0; position < entryCount; position++) {
      assertThat(generation.findPosition(position % 7, position / 7))
          .isEqualTo(Archive.NO_POSITION);
      generation.addEntry(position % 7, position / 7, position);

      for (long expected : new long[] {position / 2, position}) {
        assertThat(generation.findPosition(expected % 7, expected / 7)).isEqualTo(expected);
      }
    }
  }
}
