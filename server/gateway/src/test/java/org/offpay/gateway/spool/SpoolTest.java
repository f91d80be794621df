package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.packets.PipelineFixture.waitUntil;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.gateway.budget.ByteBudget;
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
        spool.startReplay(
            ByteBudget.createForHeap(),
            partition -> true,
            createReplayer(number -> random.nextInt(3) == 0));
        for (Partition partition :
            List.of(SHARD, Partition.UNCONFIRMED, Partition.UNOPENED, SHARD)) {
          int count = restart % 4 == 0 ? PartitionSpool.MAX_FILE_PACKETS + 1 : restart;
          assertThat(
                  spool
                      .appendPackets(
                          partition, createPackets(packetCount, count), Spool.Limit.CAPACITY)
                      .join())
              .isTrue();
          packetCount += count;
        }
      }
    }
    drainSpool();
    assertThat(new HashSet<>(decidedNumbers)).hasSize(packetCount);
    assertThat(SpoolFile.recoverFiles(directory, 0, 0)).isEmpty();
  }

  @Test
  void appendPackets_refusedPartitionIsBusy_doesNotWaitForIt() throws IOException {
    CompletableFuture<Void> busyStart = new CompletableFuture<>();
    CompletableFuture<Void> busyEnd = new CompletableFuture<>();
    try (Spool spool = openSpool()) {
      spool.startReplay(
          ByteBudget.createForHeap(),
          Partition.REFUSED::equals,
          (partition, packets) -> {
            busyStart.complete(null);
            busyEnd.join();
            return CompletableFuture.completedFuture(List.of());
          });
      spool.appendPackets(Partition.REFUSED, createPackets(0, 1), Spool.Limit.DISK);
      busyStart.join();

      boolean isDurable =
          spool.appendPackets(Partition.UNOPENED, createPackets(1, 1), Spool.Limit.DISK).join();
      busyEnd.complete(null);

      assertThat(isDurable).isTrue();
    }
  }

  @Test
  void appendPackets_longOutage_sharesOneFileAndStoresCopiesOnce() throws IOException {
    try (Spool spool = openSpool()) {
      for (int number = 0; number < 4; number++) {
        spool.appendPackets(SHARD, createPackets(number, 2), Spool.Limit.CAPACITY).join();
      }
      assertThat(spool.getAgeNanos(SHARD)).isPositive();
      assertThat(spool.getAgeNanos(Partition.UNOPENED)).isZero();
    }
    assertThat(SpoolFile.recoverFiles(directory, 0, 0)).hasSize(1);

    drainSpool();

    assertThat(decidedNumbers).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void appendPackets_largeRequestsUntilRefused_leaveRoomForSmallOnes() throws IOException {
    try (Spool spool = openSpool()) {
      int number = 0;
      while (spool
          .appendPackets(Partition.UNOPENED, createPackets(number, 20_000), Spool.Limit.CAPACITY)
          .join()) {
        number += 20_000;
      }
      List<CompletableFuture<Boolean>> small =
          IntStream.range(0, 1_000)
              .mapToObj(
                  index ->
                      spool.appendPackets(
                          Partition.UNOPENED, createPackets(-30 * index, 30), Spool.Limit.CAPACITY))
              .toList();

      assertThat(small).allMatch(CompletableFuture::join);
    }
  }

  @Test
  void replay_manyFilesAfterRestart_startsWithOldestUpToLimit() throws IOException {
    long spooledAtMillis = System.currentTimeMillis() - 61_000;
    for (int sequence = 0; sequence < 50; sequence++) {
      new SpoolFile(directory, SHARD, sequence, spooledAtMillis + sequence, 0)
          .appendPackets(createPackets(sequence, 1));
    }
    try (Spool spool = openSpool()) {
      spool.startReplay(
          ByteBudget.createForHeap(),
          partition -> true,
          (partition, packets) ->
              createReplayer(number -> true)
                  .replayPackets(partition, packets)
                  .newIncompleteFuture());
      // The spool's thread runs the append after it has started the replays.
      spool.appendPackets(SHARD, createPackets(99, 1), Spool.Limit.CAPACITY).join();

      assertThat(decidedNumbers)
          .containsExactlyElementsOf(
              IntStream.range(0, PartitionSpool.MAX_REPLAYING_FILES).boxed().toList());
      assertThat(registry.get("offpay.gateway.spool.age").gauge().value()).isGreaterThan(60);
    }
  }

  @Test
  void replay_damagedFile_losesOnePacketAndCountsError() throws IOException {
    SpoolFile file = new SpoolFile(directory, SHARD, 1, 1, 0);
    file.appendPackets(createPackets(0, 1_500));
    byte[] content = Files.readAllBytes(Path.of(file.toString()));
    content[4] ^= 2;
    Files.write(Path.of(file.toString()), content);

    drainSpool();

    assertThat(decidedNumbers)
        .containsExactlyElementsOf(IntStream.range(1, 1_500).boxed().toList());
    assertThat(registry.counter("offpay.gateway.spool.errors").count()).isEqualTo(1);
  }

  @Test
  void readContent_emptiedOrCutBetweenRecords_isDamaged() throws IOException {
    SpoolFile file = new SpoolFile(directory, SHARD, 1, 1, 0);
    file.appendPackets(createPackets(0, 2));
    Path path = Path.of(file.toString());
    byte[] content = Files.readAllBytes(path);

    Files.write(path, Arrays.copyOf(content, content.length / 2));
    assertThat(file.readContent().isDamaged()).isTrue();
    file.appendPackets(createPackets(2, 2));
    assertThat(file.readContent().isDamaged()).as("after a further append").isTrue();

    Files.write(path, new byte[0]);
    assertThat(SpoolFile.recoverFiles(directory, 0, 0).get(0).readContent().isDamaged()).isTrue();
  }

  @Test
  void appendPackets_repeatedAfterItsRecordWasDamaged_isWrittenAgain() throws IOException {
    try (Spool spool = openSpool()) {
      spool.appendPackets(SHARD, createPackets(7, 1), Spool.Limit.CAPACITY).join();
      Path path = Path.of(SpoolFile.recoverFiles(directory, 0, 0).get(0).toString());
      Files.write(path, new byte[(int) Files.size(path)]);

      spool.appendPackets(SHARD, createPackets(7, 1), Spool.Limit.CAPACITY).join();
    }
    drainSpool();

    assertThat(decidedNumbers).containsExactly(7);
  }

  @Test
  void replay_failsAndThenDecidesPart_keepsRestWithItsAge() throws IOException {
    new SpoolFile(directory, SHARD, 1, System.currentTimeMillis() - 61_000, 0)
        .appendPackets(createPackets(0, 5));
    AtomicInteger attemptCount = new AtomicInteger();
    try (Spool spool = openSpool()) {
      spool.startReplay(
          ByteBudget.createForHeap(),
          partition -> true,
          (partition, packets) ->
              attemptCount.incrementAndGet() == 1
                  ? CompletableFuture.failedFuture(new IOException("the shard is down"))
                  : createReplayer(number -> number == 0).replayPackets(partition, packets));
      waitUntil(() -> attemptCount.get() > 2);

      assertThat(registry.get("offpay.gateway.spool.age").gauge().value()).isGreaterThan(60);
    }
    drainSpool();

    assertThat(decidedNumbers).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void appendPackets_burstOfLongPackets_isDurableInBoundedFiles() throws IOException {
    try (Spool spool = Spool.open(directory, 64 << 20, new SimpleMeterRegistry())) {
      CompletableFuture<Boolean> append =
          spool.appendPackets(SHARD, createLongPackets(270), Spool.Limit.CAPACITY);

      assertThat(append.getNow(true)).isTrue();
      assertThat(spool.isEmpty()).isFalse();
      assertThat(append.join()).isTrue();
    }
    assertThat(SpoolFile.recoverFiles(directory, 0, 0))
        .isNotEmpty()
        .allMatch(file -> file.byteCount < 1 << 20);
  }

  @Test
  void replay_fileExceedsReplayShare_decidesItAndLaterFiles() throws IOException {
    new SpoolFile(directory, SHARD, 1, 1, 0).appendPackets(createLongPackets(50));
    new SpoolFile(directory, SHARD, 2, 1, 0).appendPackets(createPackets(50, 1));

    try (Spool spool = openSpool()) {
      spool.startReplay(
          new ByteBudget(16 << 20, () -> 0), partition -> true, createReplayer(number -> true));
      waitUntil(spool::isEmpty);
    }

    assertThat(decidedNumbers).hasSize(51);
  }

  @Test
  void appendPackets_manyPartitions_shareOneCapacityButKeepReservedShares() throws IOException {
    try (Spool spool = openSpool()) {
      int durableCount = 0;
      for (int shard = 0; shard < 12; shard++) {
        durableCount +=
            spool
                    .appendPackets(new Partition(shard), createLongPackets(3), Spool.Limit.CAPACITY)
                    .join()
                ? 1
                : 0;
      }
      assertThat(durableCount).isEqualTo(2);

      spool.appendPackets(new Partition(0), createLongPackets(20), Spool.Limit.NONE).join();
      assertThat(spool.appendPackets(SHARD, createPackets(0, 9), Spool.Limit.CAPACITY).join())
          .isTrue();
    }
  }

  @Test
  void replay_filesCannotBeDeleted_decidesEachOnce() throws IOException {
    int fileCount = 2 * PartitionSpool.MAX_REPLAYING_FILES;
    List<Path> paths = new ArrayList<>();
    while (paths.size() < fileCount) {
      SpoolFile file = new SpoolFile(directory, SHARD, paths.size(), 1, 0);
      file.appendPackets(createPackets(paths.size(), 1));
      paths.add(Path.of(file.toString()));
    }
    // A directory with an entry takes each file's name, so that its deletion fails.
    IntPredicate replaceFile =
        number ->
            paths.get(number).toFile().delete()
                && paths.get(number).resolve("entry").toFile().mkdirs();

    try (Spool spool = openSpool()) {
      spool.startReplay(ByteBudget.createForHeap(), partition -> true, createReplayer(replaceFile));
      waitUntil(spool::isEmpty);
    }

    assertThat(decidedNumbers).hasSize(fileCount);
    assertThat(registry.counter("offpay.gateway.spool.errors").count())
        .isGreaterThanOrEqualTo(fileCount);
  }

  @Test
  void replay_oldestFilesAlwaysFail_decidesLaterFile() throws IOException {
    int lastNumber = 3 * PartitionSpool.MAX_REPLAYING_FILES;
    for (int number = 0; number <= lastNumber; number++) {
      new SpoolFile(directory, SHARD, number, 1, 0).appendPackets(createPackets(number, 1));
    }

    try (Spool spool = openSpool()) {
      spool.startReplay(
          ByteBudget.createForHeap(),
          partition -> true,
          createReplayer(number -> number == lastNumber));
      waitUntil(() -> !decidedNumbers.isEmpty());
    }

    assertThat(decidedNumbers).containsExactly(lastNumber);
  }

  private static List<byte[]> createLongPackets(int count) {
    return createPackets(0, count).stream().map(packet -> Arrays.copyOf(packet, 65_535)).toList();
  }

  private Spool openSpool() throws IOException {
    registry = new SimpleMeterRegistry();
    return Spool.open(directory, 1 << 20, registry);
  }

  private void drainSpool() throws IOException {
    try (Spool spool = openSpool()) {
      spool.startReplay(
          ByteBudget.createForHeap(), partition -> true, createReplayer(number -> true));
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
