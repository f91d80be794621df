package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.simulation.VirtualScheduler;

class SpoolReceiptTimeTest {
  @Test
  void replay_packetsOfOneFileWereReceivedSecondsApart_passesNoTimeLaterThanItsOwn(
      @TempDir Path directory) throws IOException {
    VirtualScheduler scheduler = new VirtualScheduler();
    Spool spool = new Spool(directory, 0, new SimpleMeterRegistry(), scheduler, () -> {});
    for (byte seconds : new byte[] {2, 3, 10, 8, 20}) {
      spool.appendPackets(
          new Partition(0),
          List.of(new byte[] {seconds}),
          TimeUnit.SECONDS.toNanos(seconds),
          0,
          Spool.Limit.NONE);
      scheduler.runForSeconds(1);
    }
    assertThat(directory.toFile().list()).hasSize(1);
    Map<Integer, Long> replayedSecondsByReceiptSeconds = new HashMap<>();

    spool.startReplay(
        ByteBudget.createForHeap(),
        partition -> true,
        (partition, packets, receivedAtNanos, minReceivedAtMillis) -> {
          for (byte[] packet : packets) {
            replayedSecondsByReceiptSeconds.put(
                (int) packet[0], TimeUnit.NANOSECONDS.toSeconds(receivedAtNanos));
          }
          return CompletableFuture.completedFuture(List.of());
        });
    scheduler.runForSeconds(1);

    assertThat(replayedSecondsByReceiptSeconds)
        .isEqualTo(Map.of(2, 2L, 3, 2L, 10, 8L, 8, 8L, 20, 20L));
    assertThat(spool.isEmpty()).isTrue();
  }

  @Test
  void replay_afterRestartAndPartialReplay_passesTheShardTimeOfEachPacket(@TempDir Path directory)
      throws IOException {
    VirtualScheduler scheduler = new VirtualScheduler();
    Spool stopped = new Spool(directory, 0, new SimpleMeterRegistry(), scheduler, () -> {});
    for (byte seconds : new byte[] {9, 2, 0, 5}) {
      stopped.appendPackets(
          Partition.REFUSED, List.of(new byte[] {seconds}), 0, seconds * 1000L, Spool.Limit.NONE);
    }
    stopped.appendPackets(Partition.REFUSED, List.of(new byte[] {5}), 0, 4000, Spool.Limit.NONE);
    scheduler.runForSeconds(1);
    Files.write(
        directory.resolve("shard-0_7_1_v2.spool"),
        SpoolCodec.encodeRecords(List.of(new byte[] {7})));
    scheduler = new VirtualScheduler();
    Spool spool = new Spool(directory, 0, new SimpleMeterRegistry(), scheduler, () -> {});
    List<String> replays = new ArrayList<>();

    spool.startReplay(
        ByteBudget.createForHeap(),
        partition -> true,
        (partition, packets, receivedAtNanos, minReceivedAtMillis) -> {
          boolean isRepeated = replays.contains("9 at 9000");
          packets.forEach(
              packet -> replays.add(packet[0] + " at " + minReceivedAtMillis.applyAsLong(packet)));
          return CompletableFuture.completedFuture(
              packets.stream().filter(packet -> packet[0] == 9 && !isRepeated).toList());
        });
    scheduler.runForSeconds(2);

    assertThat(replays)
        .containsExactlyInAnyOrder(
            "9 at 9000", "9 at 9000", "2 at 2000", "0 at 0", "5 at 5000", "5 at 4000", "7 at 0");
  }
}
