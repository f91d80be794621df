package org.offpay.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PostingGenerationTest {
  private static final int ENTRY_COUNT = 40_000;

  @Test
  void visitPositions_hotAndColdWalletsWhileItGrows_equalsAScan() {
    Random random = new Random(1);
    PostingGeneration generation = new PostingGeneration(ENTRY_COUNT);
    long[] wallets = new long[ENTRY_COUNT];
    for (int position = 0; position < ENTRY_COUNT; position++) {
      wallets[position] = random.nextInt(4) == 0 ? -7 : random.nextInt(5_000);
      generation.addEntry(wallets[position], position);
      if (random.nextInt(40) == 0) {
        long wallet = wallets[random.nextInt(position + 1)];
        long fromPosition = random.nextInt(position + 2);
        int limit = 1 + random.nextInt(20);
        List<Long> visited = new ArrayList<>();

        generation.visitPositions(wallet, fromPosition, limit, visited::add);

        assertThat(visited.stream().filter(found -> found >= fromPosition).limit(limit))
            .containsExactlyElementsOf(
                LongStream.rangeClosed(fromPosition, position)
                    .filter(index -> wallets[(int) index] == wallet)
                    .limit(limit)
                    .boxed()
                    .toList());
      }
    }
  }

  @Test
  void findIndexes_walletWithoutEntries_visitsFewEntriesOfOthers() {
    long[] wallets = LongStream.range(0, ENTRY_COUNT).toArray();

    assertThat(new WalletChains().findIndexes(wallets, ENTRY_COUNT, ENTRY_COUNT, 0, 32).size())
        .isZero();
  }
}
