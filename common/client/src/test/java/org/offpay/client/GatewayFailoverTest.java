package org.offpay.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.offpay.api.wallet.GatewayList;
import org.offpay.protocol.upload.RefusalScope;

class GatewayFailoverTest {
  private static final String SITES = "aabbcc";
  private static final ApiCall<?> CALL = PublicCalls.getKeys();

  private final Random random = new Random(1);
  private final GatewaySelector selector = TestGateways.createSelector(SITES, random);
  private final GatewayFailover failover = new GatewayFailover(selector, random);

  private record SilentAttempt(int getGatewayIndex, ApiCall<?> getSentCall, long getProgressNanos)
      implements GatewayFailover.Attempt {}

  @Test
  void selectGateway_secondAttemptsOfManyPhones_spreadEvenlyOverTheOtherSites() {
    int[] counts = new int[SITES.length()];
    for (int phone = 0; phone < 4_000; phone++) {
      GatewayFailover call =
          new GatewayFailover(TestGateways.createSelector(SITES, random), random);
      call.selectGateway(0);
      counts[call.selectGateway(0)]++;
    }

    assertThat(List.of(counts[0], counts[1])).containsOnly(0);
    assertThat(List.of(counts[2], counts[3], counts[4], counts[5]))
        .allSatisfy(count -> assertThat(count).isBetween(900, 1_100));
  }

  @Test
  void selectGateway_afterSilenceInOneSiteAndAnErrorInAnother_prefersTheThird() {
    failover.recordSilence(failover.selectGateway(0), 0);
    int secondIndex = failover.selectGateway(0);
    failover.finishRound(secondIndex, 503, 1_000, null, 0);

    assertThat(SITES.charAt(failover.selectGateway(0))).isNotIn('a', SITES.charAt(secondIndex));
  }

  @Test
  void getHedgeDelayNanos_silentConnection_growsWithTheRoundTrip() {
    List<SilentAttempt> running = List.of(new SilentAttempt(failover.selectGateway(0), null, 0));
    assertThat(NANOSECONDS.toMillis(failover.getHedgeDelayNanos(running, 0))).isEqualTo(150);

    selector.recordRoundTrip(MILLISECONDS.toNanos(600));
    assertThat(NANOSECONDS.toMillis(failover.getHedgeDelayNanos(running, 0))).isEqualTo(1_350);
  }

  @Test
  void recordProbe_gatewayIsReportedDown_hedgesAtOnceOnTheProbedGateway() {
    List<SilentAttempt> running = List.of(new SilentAttempt(failover.selectGateway(0), CALL, 0));
    long nowNanos = failover.getProbeDelayNanos(running, 0);
    int probedIndex = failover.startProbe(nowNanos);

    failover.recordProbe(probedIndex, TestGateways.createList(SITES, 0, 1), nowNanos);

    assertThat(NANOSECONDS.toMillis(nowNanos)).isEqualTo(350);
    assertThat(failover.getHedgeDelayNanos(running, nowNanos)).isZero();
    assertThat(failover.selectGateway(nowNanos)).isEqualTo(probedIndex).isGreaterThan(1);
  }

  @Test
  void recordProbe_allGatewaysAreEquallySlow_addsNoRequestBeforeTheTimeout() {
    List<SilentAttempt> running = List.of(new SilentAttempt(failover.selectGateway(0), CALL, 0));
    long nowNanos = failover.getProbeDelayNanos(running, 0);

    failover.recordProbe(failover.startProbe(nowNanos), TestGateways.createList(SITES), nowNanos);

    assertThat(nowNanos + failover.getHedgeDelayNanos(running, nowNanos))
        .isEqualTo(SECONDS.toNanos(1));
    assertThat(nowNanos + failover.getProbeDelayNanos(running, nowNanos))
        .isGreaterThan(SECONDS.toNanos(1));
  }

  @Test
  void getProbeDelayNanos_everyCallIsSlow_probesOneCallInTenAfterTheFirstThree() {
    int probeCount = 0;
    for (int count = 0; count < 1_000; count++) {
      GatewayFailover call = new GatewayFailover(selector, random);
      int index = call.selectGateway(0);
      if (call.getProbeDelayNanos(List.of(new SilentAttempt(index, CALL, 0)), SECONDS.toNanos(1))
          == 0) {
        call.startProbe(0);
        probeCount++;
      }
      call.recordAnswer(index, /* isPartial= */ false, 0);
    }

    assertThat(probeCount).isBetween(100, 103);
  }

  @Test
  void finishRound_gatewaysRefuseForThemselves_triesThreeAndThenWaitsForTheFirst() {
    List<Integer> indexes = new ArrayList<>();
    List<Long> delaysSeconds = new ArrayList<>();
    for (long retryAfterMillis : new long[] {5_000, 25_000, 25_000}) {
      int index = failover.selectGateway(0);
      indexes.add(index);
      delaysSeconds.add(
          failover.finishRound(index, 429, retryAfterMillis, RefusalScope.GATEWAY, 0) / 1_000);
    }

    assertThat(indexes).doesNotHaveDuplicates();
    assertThat(delaysSeconds).containsExactly(0L, 0L, 5L);
    assertThat(failover.selectGateway(SECONDS.toNanos(6))).isNotIn(indexes.subList(1, 3));
  }

  @Test
  void finishRound_shardRefuses_waitsAndReturnsToTheSameGatewayWithoutProbes() {
    int index = failover.selectGateway(0);

    assertThat(failover.finishRound(index, 429, 7_000, RefusalScope.SHARD, 0)).isGreaterThan(7_000);

    assertThat(failover.selectGateway(0)).isEqualTo(index);
    assertThat(failover.getProbeDelayNanos(List.of(new SilentAttempt(index, CALL, 0)), 0))
        .isEqualTo(GatewayFailover.UNLIMITED_NANOS);
  }

  @Test
  void selectFirst_loadBalancerOfTwoGateways_isLeftOnlyIfBothAreAvoided() {
    List<URI> urls = List.of(URI.create("https://A.test:443/"), URI.create("https://b.test"));
    GatewaySelector balanced = new GatewaySelector(new GatewayDirectory(urls), 0, random);
    for (boolean isSecondAvoided : new boolean[] {false, true}) {
      balanced.recordList(
          new GatewayList(
              List.of(
                  new GatewayList.Entry(0, "https://a.test", "a", true),
                  new GatewayList.Entry(1, "https://a.test", "a", isSecondAvoided),
                  new GatewayList.Entry(2, "https://b.test", "b", false),
                  new GatewayList.Entry(3, "https://unknown.test", "c", false))),
          0);

      assertThat(balanced.selectFirst(0)).isEqualTo(isSecondAvoided ? 1 : 0);
    }
    assertThat(balanced.getDirectory().getUrls()).isEqualTo(urls);
  }
}
