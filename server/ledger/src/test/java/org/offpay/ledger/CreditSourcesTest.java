package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CreditSourcesTest {
  private static final long WALLET = 7;

  private final CreditSources sources = new CreditSources();

  @Test
  void readSources_oneReader_namesOnlyTheShardsSinceItsVersion() {
    assertThat(sources.readSources(WALLET, -1, 0)).isNull();
    sources.recordCredit(WALLET, 100);
    sources.recordCredit(WALLET + 1, 5);
    assertThat(sources.readSources(WALLET, 0, 1)).containsExactly(100);

    // That answer was lost.
    sources.recordCredit(WALLET, 3);
    assertThat(sources.readSources(WALLET, 0, 2)).containsExactly(3, 100);

    sources.recordCredit(WALLET, 4);
    assertThat(sources.readSources(WALLET, 2, 3)).containsExactly(4);
    assertThat(sources.readSources(WALLET, 3, 3)).isEmpty();
  }

  @Test
  void readSources_afterALateRequestWithoutAVersion_stillKnowsTheSources() {
    sources.readSources(WALLET, -1, 0);
    sources.recordCredit(WALLET, 2);
    sources.readSources(WALLET, -1, 1);

    assertThat(sources.readSources(WALLET, 0, 1)).containsExactly(2);
  }

  @Test
  void readSources_walletWasEvictedOrVersionIsFromAnotherLedger_isUnknown() {
    sources.readSources(WALLET, -1, 0);
    assertThat(sources.readSources(WALLET, 9, 1)).isNull();
    for (long other = 1; other <= CreditSources.MAX_WALLET_COUNT; other++) {
      sources.readSources(WALLET + other, -1, 0);
    }

    assertThat(sources.readSources(WALLET, 1, 2)).isNull();
  }

  @Test
  void readSources_severalDevicesAndLostAnswers_neverOmitsASource() {
    Random random = new Random(1);
    List<Integer> creditShards = new ArrayList<>();
    int[] heldVersions = {-1, -1, -1};
    int knownCount = 0;
    for (int step = 0; step < 5_000; step++) {
      if (random.nextBoolean()) {
        creditShards.add(random.nextInt(128));
        sources.recordCredit(WALLET, creditShards.get(creditShards.size() - 1));
        continue;
      }
      int device = random.nextInt(heldVersions.length);
      List<Integer> shards = sources.readSources(WALLET, heldVersions[device], creditShards.size());
      if (shards != null) {
        knownCount++;
        assertThat(
                shards.containsAll(creditShards.subList(heldVersions[device], creditShards.size())))
            .as("step %d", step)
            .isTrue();
      }
      heldVersions[device] = random.nextInt(4) == 0 ? heldVersions[device] : creditShards.size();
    }
    assertThat(knownCount).isGreaterThan(1_000);
  }
}
