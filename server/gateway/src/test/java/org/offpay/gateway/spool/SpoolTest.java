package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.offpay.gateway.packets.PipelineFixture.waitUntil;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.encoding.ByteWriter;

class SpoolTest {
  private static final Partition SHARD = new Partition(3);

  @TempDir Path directory;
  private final Queue<Integer> decidedNumbers = new ConcurrentLinkedQueue<>();
  private MeterRegistry registry;

  @Test
  void replay_randomFailuresAndRestarts_decidesEveryDurablePacket() throws IOException {
    Random random = new Random(1);
    int packetCount = 0;
    for (int restart = 0; restart < 12; restart++) {
      try (Spool spool = openSpool()) {
        spool.startReplay(createReplayer(number -> random.nextInt(3) == 0));
        for (Partition partition :
            List.of(SHARD, Partition.UNCONFIRMED, Partition.UNOPENED, SHARD)) {
          int count = restart % 4 == 0 ? SpoolFile.MAX_PACKET_COUNT + 1 : restart;
          assertThat(spool.appendPackets(partition, createPackets(packetCount, count)).join())
              .isTrue();
          packetCount += count;
        }
      }
    }
    drainSpool();
    assertThat(new HashSet<>(decidedNumbers)).hasSize(packetCount);
    assertThat(SpoolFile.recoverFiles(directory)).isEmpty();
  }

  @Test
  void replay_longOutage_mergesFilesAndKeepsTheirAge() throws IOException {
    long spooledAtMillis = System.currentTimeMillis() - 60_000;
    for (int sequence = 0; sequence < 5; sequence++) {
      SpoolFile.write(
          directory, SHARD, sequence, spooledAtMillis + sequence, createPackets(sequence, 1));
    }
    AtomicInteger attemptCount = new AtomicInteger();
    try (Spool spool = openSpool()) {
      spool.startReplay(createReplayer(number -> attemptCount.incrementAndGet() < 0));
      waitUntil(() -> attemptCount.get() > 5);
      assertThat(registry.get("offpay.gateway.spool.age").gauge().value())
          .isGreaterThanOrEqualTo(60);
    }
    assertThat(SpoolFile.recoverFiles(directory)).hasSize(1);
    drainSpool();
    assertThat(decidedNumbers).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void replay_manyFilesAfterRestart_startsWithOldest() throws IOException {
    int fileCount = 200;
    for (int sequence = 0; sequence < fileCount; sequence++) {
      SpoolFile.write(directory, SHARD, sequence, sequence, createPackets(sequence, 1));
    }
    List<Integer> expectedNumbers = IntStream.range(0, fileCount).boxed().toList();

    for (int restart = 0; restart < 100; restart++) {
      CompletableFuture<List<byte[]>> firstWindow = new CompletableFuture<>();
      try (Spool spool = openSpool()) {
        spool.startReplay(
            (partition, packets) -> {
              firstWindow.complete(packets);
              return new CompletableFuture<>();
            });
        assertThat(firstWindow.join())
            .map(packet -> ByteBuffer.wrap(packet).getInt())
            .isEqualTo(expectedNumbers);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 12})
  void replay_damagedFile_keepsItAsideAndContinues(int damagedOffset) throws IOException {
    Path damaged = SpoolFile.write(directory, SHARD, 1, 1, createPackets(1, 1)).path();
    SpoolFile.write(directory, SHARD, 2, 2, createPackets(2, 1));
    byte[] content = Files.readAllBytes(damaged);
    content[damagedOffset] ^= 2;
    Files.write(damaged, content);
    drainSpool();
    assertThat(decidedNumbers).containsExactly(2);
    assertThat(Path.of(damaged + ".unreadable")).hasBinaryContent(content);
    assertThat(registry.counter("offpay.gateway.spool.errors").count()).isEqualTo(1);
  }

  @Test
  void replay_slowAnswersAfterSuccessfulProbe_overlapsWindowsUpToLimit() throws IOException {
    int windowCount = PartitionReplay.MAX_ACTIVE_WINDOWS + 3;
    for (int sequence = 0; sequence < windowCount; sequence++) {
      byte[] packet = new byte[(int) PartitionReplay.WINDOW_BYTES / 16];
      SpoolFile.write(directory, SHARD, sequence, sequence, Collections.nCopies(15, packet));
    }
    List<CompletableFuture<List<byte[]>>> replays = new CopyOnWriteArrayList<>();

    try (Spool spool = new Spool(directory, Long.MAX_VALUE, new SimpleMeterRegistry())) {
      spool.startReplay(
          (partition, packets) -> {
            CompletableFuture<List<byte[]>> replay = new CompletableFuture<>();
            replays.add(replay);
            return replay;
          });
      awaitStableSize(replays, 1);

      replays.get(0).complete(List.of());
      awaitStableSize(replays, 1 + PartitionReplay.MAX_ACTIVE_WINDOWS);

      // After a failure, no window starts while another is unanswered.
      replays.get(3).completeExceptionally(new IOException("the shard is down"));
      awaitStableSize(replays, 1 + PartitionReplay.MAX_ACTIVE_WINDOWS);
    }

    assertThat(SpoolFile.recoverFiles(directory)).hasSize(windowCount - 1);
  }

  private static void awaitStableSize(List<?> list, int expectedSize) {
    await()
        .atMost(Duration.ofMinutes(1))
        .during(Duration.ofMillis(300))
        .until(() -> list.size() == expectedSize);
  }

  private Spool openSpool() throws IOException {
    registry = new SimpleMeterRegistry();
    return new Spool(directory, 1 << 20, registry);
  }

  private void drainSpool() throws IOException {
    try (Spool spool = openSpool()) {
      spool.startReplay(createReplayer(number -> true));
      waitUntil(spool::isEmpty);
    }
  }

  private Replayer createReplayer(IntPredicate isDecided) {
    return (partition, packets) ->
        CompletableFuture.completedFuture(
            packets.stream()
                .filter(
                    packet -> {
                      int number = ByteBuffer.wrap(packet).getInt();
                      return !(isDecided.test(number) && decidedNumbers.add(number));
                    })
                .toList());
  }

  private static List<byte[]> createPackets(int firstNumber, int count) {
    return IntStream.range(firstNumber, firstNumber + count)
        .mapToObj(number -> new ByteWriter().writeInt32(number).toBytes())
        .toList();
  }
}
