package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.spool.SpoolDriver.CAPACITY_BYTES;
import static org.offpay.gateway.spool.SpoolDriver.createPackets;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.gateway.simulation.VirtualScheduler;

class SpoolTest {
  private static final Partition SHARD = new Partition(3);
  private static final Partition REFUSED_SHARD = new Partition(3, true);
  private static final int LONG_PACKET_BYTES = 65_535;
  private static final long START_MILLIS = new VirtualScheduler().getWallClockTime().toEpochMilli();

  @TempDir Path directory;

  @Test
  void replay_randomFailuresAndCrashes_decidesEveryDurablePacket() throws IOException {
    Random random = new Random(1);
    Set<Integer> decidedNumbers = new HashSet<>();
    int packetCount = 0;
    for (int restart = 0; restart < 12; restart++) {
      SpoolDriver driver = new SpoolDriver(directory);
      for (Partition partition :
          List.of(SHARD, Partition.UNCONFIRMED, Partition.UNOPENED, REFUSED_SHARD, SHARD)) {
        int count = restart % 4 == 0 ? 1_025 : restart;
        assertThat(driver.appendPackets(partition, createPackets(packetCount, count, 600)))
            .isTrue();
        packetCount += count;
        driver.replayPackets(random.nextInt(2), number -> random.nextInt(30) > 0);
      }
      decidedNumbers.addAll(driver.decidedNumbers);
    }
    decidedNumbers.addAll(drainSpool().decidedNumbers);

    assertThat(decidedNumbers).hasSize(packetCount);
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void appendPackets_overflowDiskIsBlocked_journalDoesNotWaitAndOverflowReplaysFromMemory()
      throws IOException {
    SpoolDriver driver = new SpoolDriver(directory, /* isOverflowDiskBlocked= */ true);

    assertThat(driver.appendPackets(Partition.REFUSED, createPackets(0, 1))).isFalse();
    assertThat(driver.appendPackets(Partition.UNOPENED, createPackets(1, 1))).isTrue();

    driver.replayPackets(2, number -> true);
    assertThat(driver.decidedNumbers).containsExactlyInAnyOrder(0, 1);
    assertThat(driver.spool.getUnwrittenBytes()).isZero();
  }

  @Test
  void appendPackets_diskFailsAndRecovers_writesThePacketsLater() throws IOException {
    Path spoolDirectory = Files.createDirectory(directory.resolve("spool"));
    SpoolDriver driver = new SpoolDriver(spoolDirectory);
    Files.delete(spoolDirectory);
    Files.createFile(spoolDirectory);

    assertThat(driver.appendPackets(SHARD, createPackets(0, 2))).isFalse();
    assertThat(driver.appendPackets(SHARD, createPackets(1, 2))).isFalse();
    Files.delete(spoolDirectory);
    driver.scheduler.runForSeconds(2);

    directory = spoolDirectory;
    assertThat(drainSpool().decidedNumbers).containsExactly(0, 1, 2);
  }

  @Test
  void appendPackets_longOutage_sharesOneFileAndStoresCopiesOnce() throws IOException {
    SpoolDriver driver = new SpoolDriver(directory);
    for (int number = 0; number < 4; number++) {
      driver.appendPackets(SHARD, createPackets(number, 2));
    }
    assertThat(driver.getAgeSeconds()).isEqualTo(4);
    assertThat(listFiles()).hasSize(1);

    assertThat(drainSpool().decidedNumbers).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void replay_manyFilesAfterRestart_startsWithOldestAndLoadsOnlyTwo() throws IOException {
    for (int sequence = 0; sequence < 50; sequence++) {
      new SpoolFile(directory, SHARD, sequence, START_MILLIS - 61_000 + sequence, 0)
          .appendPackets(createPackets(2 * sequence, 2));
    }
    SpoolDriver driver = new SpoolDriver(directory);
    SpoolPartition partition = driver.spool.listNonEmptyPartitions().get(0);
    List<String> loads = new ArrayList<>();

    for (int call = 0; call < 10; call++) {
      partition.takeBatch(0, () -> loads.add("load"));
      driver.scheduler.runForSeconds(0);
    }

    assertThat(loads).hasSize(2);
    assertThat(driver.getAgeSeconds()).isGreaterThan(60);
    driver.replayPackets(1, number -> true);
    assertThat(driver.decidedNumbers).isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void replay_damagedFile_losesOnePacketAndCountsOneError() throws IOException {
    SpoolFile file = new SpoolFile(directory, SHARD, 1, 1, 0);
    file.appendPackets(createPackets(0, 1_500));
    byte[] content = Files.readAllBytes(Path.of(file.toString()));
    content[4] ^= 2;
    Files.write(Path.of(file.toString()), content);

    SpoolDriver driver = new SpoolDriver(directory);
    driver.replayPackets(1, number -> false);
    driver.replayPackets(5, number -> true);

    assertThat(driver.decidedNumbers).isEqualTo(IntStream.range(1, 1_500).boxed().toList());
    assertThat(driver.getErrorCount()).isEqualTo(1);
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
    assertThat(listFiles().get(0).readContent().isDamaged()).isTrue();
  }

  @Test
  void appendPackets_repeatedAfterItsRecordWasDamaged_isWrittenAgainOnce() throws IOException {
    SpoolDriver driver = new SpoolDriver(directory);
    driver.appendPackets(SHARD, createPackets(7, 1));
    Path path = Path.of(listFiles().get(0).toString());
    Files.write(path, new byte[(int) Files.size(path)]);

    assertThat(driver.appendPackets(SHARD, createPackets(7, 1))).isTrue();
    assertThat(driver.appendPackets(SHARD, createPackets(7, 1))).isTrue();

    assertThat(drainSpool().decidedNumbers).containsExactly(7);
  }

  @Test
  void replay_decidesOnlyPart_keepsTheFileWithItsAge() throws IOException {
    new SpoolFile(directory, SHARD, 1, START_MILLIS - 61_000, 0).appendPackets(createPackets(0, 5));
    SpoolDriver driver = new SpoolDriver(directory);

    driver.replayPackets(3, number -> number == 0);

    assertThat(driver.decidedNumbers).hasSizeGreaterThan(1);
    assertThat(driver.getAgeSeconds()).isGreaterThan(60);
    assertThat(drainSpool().decidedNumbers).contains(1, 2, 3, 4);
  }

  @Test
  void appendPackets_burstOfLongPackets_isDurableInBoundedFiles() throws IOException {
    SpoolDriver driver = new SpoolDriver(directory);

    assertThat(driver.appendPackets(SHARD, createPackets(0, 270, LONG_PACKET_BYTES))).isTrue();

    assertThat(listFiles()).isNotEmpty().allMatch(file -> file.byteCount < 1 << 20);
  }

  @Test
  void replay_oversizedFileOfAnEarlierRelease_decidesItAndLaterFiles() throws IOException {
    new SpoolFile(directory, SHARD, 1, 1, 0).appendPackets(createPackets(0, 50, LONG_PACKET_BYTES));
    new SpoolFile(directory, SHARD, 2, 1, 0).appendPackets(createPackets(50, 1));

    assertThat(drainSpool().decidedNumbers).hasSize(51);
  }

  @Test
  void hasRoom_manyPartitions_shareOneCapacityButKeepReservedShares() throws IOException {
    SpoolDriver driver = new SpoolDriver(directory);
    int packetCount = CAPACITY_BYTES / LONG_PACKET_BYTES / 2;

    for (int shard = 0; shard < 2; shard++) {
      assertThat(driver.spool.hasRoom(new Partition(0))).isTrue();
      driver.appendPackets(new Partition(shard), createPackets(0, packetCount, LONG_PACKET_BYTES));
    }

    assertThat(driver.spool.hasRoom(new Partition(0))).isFalse();
    assertThat(driver.spool.hasRoom(new Partition(1))).isFalse();
    assertThat(driver.spool.hasRoom(SHARD)).isTrue();
    driver.appendPackets(SHARD, createPackets(99, 1, LONG_PACKET_BYTES));
    assertThat(driver.spool.hasRoom(SHARD)).isFalse();
    driver.appendPackets(REFUSED_SHARD, createPackets(0, 15 * packetCount, LONG_PACKET_BYTES));
    assertThat(driver.spool.hasRoom(REFUSED_SHARD)).isTrue();
    driver.appendPackets(REFUSED_SHARD, createPackets(0, packetCount, LONG_PACKET_BYTES));
    assertThat(driver.spool.hasRoom(REFUSED_SHARD)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasRoom_diskIsBlocked_isFalseFromASixteenthOfTheHeapUntilAReplay(boolean isOverflow)
      throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    SpoolDriver driver = new SpoolDriver(directory, heapBytes, !isOverflow, isOverflow);
    Partition partition = new Partition(3, isOverflow);
    // The packets share one array, so that the test needs little memory.
    KeyedPacket longPacket = createPackets(0, 1, LONG_PACKET_BYTES).get(0);
    int maxCount = (int) ((heapBytes / 16 - 1) / longPacket.getRecordBytes()) + 1;
    List<KeyedPacket> packets =
        createPackets(0, maxCount).stream()
            .map(packet -> new KeyedPacket(packet.key(), longPacket.bytes()))
            .toList();

    driver.appendPackets(partition, packets.subList(1, maxCount));
    assertThat(driver.spool.hasRoom(partition)).isTrue();
    driver.appendPackets(partition, packets.subList(0, 1));
    assertThat(driver.spool.hasRoom(partition)).isFalse();
    assertThat(driver.spool.hasRoom(new Partition(4, isOverflow))).isFalse();
    assertThat(driver.spool.hasRoom(new Partition(3, !isOverflow))).isTrue();

    driver.replayPackets(2, number -> true);
    assertThat(driver.decidedNumbers).hasSize(maxCount);
    assertThat(driver.spool.hasRoom(partition)).isTrue();
  }

  @Test
  void replay_filesCannotBeDeleted_decidesEachOnce() throws IOException {
    int fileCount = 16;
    List<Path> paths = new ArrayList<>();
    while (paths.size() < fileCount) {
      SpoolFile file = new SpoolFile(directory, SHARD, paths.size(), 1, 0);
      file.appendPackets(createPackets(paths.size(), 1));
      paths.add(Path.of(file.toString()));
    }
    SpoolDriver driver = new SpoolDriver(directory);

    // A directory with an entry takes each file's name, so that its deletion fails.
    driver.replayPackets(
        10,
        number ->
            paths.get(number).toFile().delete()
                && paths.get(number).resolve("entry").toFile().mkdirs());

    assertThat(driver.spool.isEmpty()).isTrue();
    assertThat(driver.decidedNumbers).hasSize(fileCount);
    assertThat(driver.getErrorCount()).isGreaterThanOrEqualTo(fileCount);
  }

  @Test
  void replay_oldestFilesAlwaysFail_decidesLaterFile() throws IOException {
    int lastNumber = 24;
    for (int number = 0; number <= lastNumber; number++) {
      new SpoolFile(directory, SHARD, number, 1, 0).appendPackets(createPackets(number, 1));
    }
    SpoolDriver driver = new SpoolDriver(directory);

    driver.replayPackets(1, number -> number == lastNumber);

    assertThat(driver.decidedNumbers).containsExactly(lastNumber);
  }

  private List<SpoolFile> listFiles() throws IOException {
    return SpoolFile.recoverFiles(directory, 0, 0);
  }

  private SpoolDriver drainSpool() throws IOException {
    SpoolDriver driver = new SpoolDriver(directory);
    driver.replayPackets(2, number -> true);
    assertThat(driver.spool.isEmpty()).isTrue();
    return driver;
  }
}
