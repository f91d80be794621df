package org.offpay.admin.backup.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.ledgerclient.admin.LogChunk;

class SavedLogTest {
  private static final int SEGMENT_BYTES = 40;

  @TempDir private Path directory;

  @Test
  void append_crashAfterRandomTornWrites_resumesWithoutLossOrRepetition() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long lastIndex = 1;
    for (int crash = 0; crash < 30; crash++) {
      long nextLastIndex = lastIndex + random.nextInt(4);
      openWriter().appendChunk(createChunk(lastIndex, nextLastIndex));
      lastIndex = nextLastIndex;
      ByteBuffer record = ByteBuffer.allocate(SavedSegment.HEADER_BYTES + Long.BYTES);
      SavedSegment.writeEntry(record, lastIndex + 1, createEntry(lastIndex + 1));
      List<SavedSegment> segments = SavedSegment.listSegments(directory);
      SavedSegment torn =
          random.nextBoolean()
              ? segments.get(segments.size() - 1)
              : SavedSegment.create(directory, 1, lastIndex + 1);
      Files.write(
          torn.file(),
          Arrays.copyOf(record.array(), random.nextInt(record.limit())),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);

      long fromIndex = random.nextLong(1, lastIndex + 2);
      assertThat(readIndexes(fromIndex, lastIndex))
          .isEqualTo(LongStream.rangeClosed(fromIndex, lastIndex).boxed().toList());
    }
  }

  @Test
  void read_anyFlippedBitOrMissingFile_failsInsteadOfEndingEarly() throws IOException {
    writeRun(1, 10);
    for (SavedSegment segment : SavedSegment.listSegments(directory)) {
      byte[] content = Files.readAllBytes(segment.file());
      for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
        writeWithFlippedBit(segment.file(), content, bit);
        assertThatThrownBy(() -> readIndexes(1, 10))
            .hasMessageContaining(segment.file() + " is corrupt");
      }
      Files.delete(segment.file());
      assertThatThrownBy(() -> readIndexes(1, 10)).hasMessageContaining("missing");
      Files.write(segment.file(), content);
    }
    assertThat(readIndexes(1, 10)).hasSize(10);
  }

  @Test
  void read_anyFlippedBitBeforeFirstIndex_returnsTheLaterEntries() throws IOException {
    writeRun(1, 5);
    Path file = SavedSegment.listSegments(directory).get(0).file();
    byte[] content = Files.readAllBytes(file);
    for (int bit = 0; bit < 2 * (SavedSegment.HEADER_BYTES + Long.BYTES) * Byte.SIZE; bit++) {
      writeWithFlippedBit(file, content, bit);
      assertThat(readIndexes(3, 5)).containsExactly(3L, 4L, 5L);
    }
  }

  @Test
  void openWriter_damagedSegmentAndNoCluster_keepsTheEntriesAfterTheDamage() throws IOException {
    writeRun(1, 3);
    Path file = SavedSegment.listSegments(directory).get(0).file();
    writeWithFlippedBit(file, Files.readAllBytes(file), 0);

    openWriter();

    assertThat(readIndexes(2, 3)).containsExactly(2L, 3L);
  }

  @Test
  void append_afterCompactedEntries_startsANewRun() throws IOException {
    writeRun(1, 3);
    writeRun(8, 9);

    assertThat(openWriter().getRange()).isEqualTo(new SavedRange(8, 9));
    assertThat(readIndexes(2, 9)).containsExactly(2L, 3L);
    assertThat(readIndexes(5, 9)).isEmpty();
    assertThat(readIndexes(8, 9)).containsExactly(8L, 9L);
  }

  @Test
  void append_clusterLostASavedEntry_fails() throws IOException {
    writeRun(1, 3);
    LogChunk replaced = new LogChunk(3, List.of(createEntry(30), createEntry(4)), 4);

    assertThatThrownBy(() -> openWriter().appendChunk(replaced))
        .hasMessageContaining("no longer has entry 3");
    assertThatThrownBy(() -> writeRun(8, 9)).hasMessageContaining("no longer has entry 3");
    Files.delete(directory.resolve("forked"));
    assertThatThrownBy(() -> openWriter().appendChunk(createChunk(2, 2)))
        .hasMessageContaining("no longer has entry 3");
  }

  @Test
  void deleteBefore_keepsTheSegmentOfTheIndex() throws IOException {
    writeRun(1, 10);
    SavedLogWriter.deleteBefore(directory, 6);

    assertThat(readIndexes(6, 10)).hasSize(5);
    assertThat(SavedSegment.listSegments(directory).get(0).firstIndex()).isEqualTo(4);
  }

  private void writeRun(long firstIndex, long lastIndex) throws IOException {
    SavedLogWriter writer = openWriter();
    for (long index = firstIndex; index < lastIndex; index++) {
      writer.appendChunk(createChunk(index, index + 1));
    }
  }

  private List<Long> readIndexes(long fromIndex, long confirmedIndex) throws IOException {
    List<Long> indexes = new ArrayList<>();
    try (SavedLogReader reader = new SavedLogReader(directory, fromIndex, confirmedIndex)) {
      for (byte[] entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
        indexes.add(ByteBuffer.wrap(entry).getLong());
      }
    }
    return indexes;
  }

  private SavedLogWriter openWriter() throws IOException {
    return new SavedLogWriter(directory, SEGMENT_BYTES);
  }

  private static LogChunk createChunk(long firstIndex, long lastIndex) {
    return new LogChunk(
        firstIndex,
        LongStream.rangeClosed(firstIndex, lastIndex).mapToObj(SavedLogTest::createEntry).toList(),
        lastIndex);
  }

  private static byte[] createEntry(long index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }

  private static void writeWithFlippedBit(Path file, byte[] content, int bit) throws IOException {
    byte[] damaged = content.clone();
    damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    Files.write(file, damaged);
  }
}
