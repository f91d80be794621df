package org.offpay.ledgerclient.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.offpay.transport.Scheduler;

class ReferenceClockTest implements Scheduler {
  private final List<CompletableFuture<NodeStatus>> probes = new ArrayList<>();
  private long nowNanos = MILLISECONDS.toNanos(5_000);
  private final ReferenceClock clock =
      new ReferenceClock(
          this,
          () -> {
            probes.add(new CompletableFuture<>());
            return probes.get(probes.size() - 1);
          });

  @Test
  void getNowNanos_symmetricRoundTrip_isTheNodesTime() {
    answerProbe(37, 5, 5);

    assertThat(getOffsetMillis()).isEqualTo(37);
  }

  @Test
  void getNowNanos_oneSlowResponse_keepsTheEstimate() {
    answerProbe(37, 1, 1);
    answerProbe(37, 40, 1);

    assertThat(getOffsetMillis()).isEqualTo(37);
  }

  @Test
  void getNowNanos_moreDistantNodeTakesOver_followsItsClock() {
    answerProbe(37, 1, 1);
    for (int count = 0; count < 10; count++) {
      answerProbe(-20, 5, 5);
    }

    assertThat(getOffsetMillis()).isEqualTo(-20);
  }

  @Test
  void getNowNanos_nodeReportsNoTime_isTheLocalTime() {
    clock.probeIfDue(0);
    clock.probeIfDue(0);

    assertThat(probes).hasSize(1);
    probes.get(0).complete(new NodeStatus(0, 0, List.of(), 0));
    assertThat(getOffsetMillis()).isZero();
  }

  private void answerProbe(long offsetMillis, long requestMillis, long responseMillis) {
    clock.probeIfDue(0);
    long nodeNanos = nowNanos + MILLISECONDS.toNanos(requestMillis + offsetMillis);
    nowNanos += MILLISECONDS.toNanos(requestMillis + responseMillis);
    probes.remove(0).complete(new NodeStatus(0, 0, List.of(), nodeNanos));
    nowNanos += MILLISECONDS.toNanos(1_000);
  }

  private long getOffsetMillis() {
    return (clock.getNowNanos() - nowNanos) / 1_000_000;
  }

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public Instant getWallClockTime() {
    return Instant.EPOCH.plusNanos(nowNanos);
  }

  @Override
  public void scheduleTask(Runnable task, long delayNanos) {
    task.run();
  }
}
