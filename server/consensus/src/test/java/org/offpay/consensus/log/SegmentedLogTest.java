package org.offpay.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.format.Disk;
import org.offpay.io.CorruptStorageException;

class SegmentedLogTest {
  private static final int SEGMENT_BYTES = 400;
  private static final Disk UNSYNCED_DISK = channel -> {};

  @Property(tries = 30, seed = "1")
  void operations_randomSequence_matchAListModel(@ForAll long seed) throws IOException {
    Path directory = Files.createTempDirectory("segmented-log");
    Random random = new Random(seed);
    List<LogEntry> model = new ArrayList<>();
    int snapshotIndex = 0;
    SegmentedLog log = loadLog(directory, 0);
    for (int step = 1; step <= 60; step++) {
      int index = random.nextInt(snapshotIndex, model.size() + 1);
      switch (random.nextInt(10)) {
        case 0 -> {
          log.truncateAfter(index);
          model.subList(index, model.size()).clear();
        }
        case 1, 2 -> {
          snapshotIndex = index;
          log.discardBefore(index + 1L);
        }
        case 3 -> {
          log.close();
          log = loadLog(directory, snapshotIndex);
        }
        default -> model.addAll(appendEntries(log, model.size() + 1, step, random));
      }
      for (LogEntry expected : model.subList(snapshotIndex, model.size())) {
        assertThat(log.readEntry(expected.getId().getIndex())).isEqualTo(expected);
      }
      assertThat(log.readEntry(model.size() + 1L)).isNull();
    }
    log.close();
    PathUtils.deleteDirectory(directory);
  }

  @Property(tries = 100, seed = "2")
  void load_anyByteDamaged_failsOrYieldsAnIntactPrefix(@ForAll long seed) throws IOException {
    Path directory = Files.createTempDirectory("segmented-log");
    Random random = new Random(seed);
    List<LogEntry> written = writeLog(directory, random);
    List<Path> files = Segment.listFiles(directory);
    int fileIndex = random.nextInt(files.size());
    byte[] bytes = Files.readAllBytes(files.get(fileIndex));
    int offset = random.nextInt(bytes.length);
    bytes[offset] = (byte) ~bytes[offset];
    Files.write(files.get(fileIndex), random.nextBoolean() ? bytes : Arrays.copyOf(bytes, offset));

    List<LogEntry> loaded = new ArrayList<>();
    try (SegmentedLog log = new SegmentedLog(directory, SEGMENT_BYTES, UNSYNCED_DISK)) {
      if (fileIndex < files.size() - 1) {
        assertThatThrownBy(() -> log.load(0, loaded::add))
            .isInstanceOf(CorruptStorageException.class);
      } else {
        log.load(0, loaded::add);
        assertThat(loaded)
            .hasSizeLessThan(written.size())
            .isEqualTo(written.subList(0, loaded.size()));
        assertThat(log.getLastIndex() + 1)
            .isGreaterThanOrEqualTo(Segment.parseFirstIndex(files.get(fileIndex)));
      }
    }
    PathUtils.deleteDirectory(directory);
  }

  @Test
  void load_tornWriteFollowedByAnIntactRecord_neverRevivesThatRecord(@TempDir Path directory)
      throws IOException {
    try (SegmentedLog log = loadLog(directory, 0)) {
      log.appendEntries(List.of(createEntry(1, 1, 8), createEntry(2, 1, 8), createEntry(3, 1, 8)));
    }
    Path file = Segment.listFiles(directory).get(0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - LogRecord.HEADER_BYTES - 9]++;
    Files.write(file, bytes);

    try (SegmentedLog log = loadLog(directory, 0)) {
      log.appendEntries(List.of(createEntry(2, 2, 8)));
    }

    try (SegmentedLog log = loadLog(directory, 0)) {
      assertThat(log.getLastIndex()).isEqualTo(2);
    }
  }

  @Test
  void load_firstSegmentMissing_isCorruption(@TempDir Path directory) throws IOException {
    writeLog(directory, new Random(1));
    Files.delete(Segment.listFiles(directory).get(0));

    assertThatThrownBy(() -> loadLog(directory, 0)).hasMessageContaining("follows valid index 0");
  }

  @Test
  void appendEntries_afterCompaction_reusesTheObsoleteFile(@TempDir Path directory)
      throws IOException {
    try (SegmentedLog log = loadLog(directory, 0)) {
      log.appendEntries(List.of(createEntry(1, 1, 2 << 20)));
      log.appendEntries(List.of(createEntry(2, 1, SEGMENT_BYTES)));
      assertThat(log.readEntry(1)).isEqualTo(createEntry(1, 1, 2 << 20));
      Path link = Files.createLink(directory.resolve("link"), Segment.listFiles(directory).get(0));

      log.discardBefore(2);
      log.appendEntries(List.of(createEntry(3, 1, 8)));

      assertThat(Files.isSameFile(link, Segment.listFiles(directory).get(1))).isTrue();
      assertThat(log.readEntry(1)).isNull();
    }
  }

  private static List<LogEntry> writeLog(Path directory, Random random) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    try (SegmentedLog log = loadLog(directory, 0)) {
      for (int batch = 0; batch < 8; batch++) {
        entries.addAll(appendEntries(log, entries.size() + 1, 1, random));
      }
    }
    return entries;
  }

  private static SegmentedLog loadLog(Path directory, long snapshotIndex) throws IOException {
    SegmentedLog log = new SegmentedLog(directory, SEGMENT_BYTES, UNSYNCED_DISK);
    log.load(snapshotIndex, entry -> {});
    return log;
  }

  private static List<LogEntry> appendEntries(
      SegmentedLog log, int firstIndex, long term, Random random) throws IOException {
    List<LogEntry> entries =
        IntStream.range(firstIndex, firstIndex + random.nextInt(1, 4))
            .mapToObj(index -> createEntry(index, term, random.nextInt(150)))
            .toList();
    log.appendEntries(entries);
    return entries;
  }

  static LogEntry createEntry(long index, long term, int sizeBytes) {
    byte[] data = new byte[sizeBytes];
    new Random(31 * index + term).nextBytes(data);
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(data));
    return entry;
  }

  @Test
  void load_lastSegmentIsUnreadable_reportsDamageAndKeepsIt(@TempDir Path logDirectory)
      throws IOException {
    // A directory opens like a file, and then fails every read.
    Path segment = Files.createDirectory(logDirectory.resolve("0000000000000000001.log"));

    try (SegmentedLog unreadable = new SegmentedLog(logDirectory, 1 << 20, Disk.VOLATILE)) {
      assertThatThrownBy(() -> unreadable.load(0, entry -> {}))
          .isInstanceOf(CorruptStorageException.class)
          .hasMessageContaining(segment.toString());
    }
    assertThat(segment).exists();
  }
}
