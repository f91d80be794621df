package org.offpay.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileChecksum;

class SnapshotVerifierTest extends StoreFixture {
  private Path snapshot;

  @BeforeEach
  void saveRowsAndRecords() throws IOException {
    for (int round = 0; round < 2; round++) {
      store.getRows().put(new byte[] {(byte) round}, new byte[] {1});
      appendRecords(200 * round, 200 * round + 200);
      saveSnapshot();
    }
    appendRecords(400, 402);
    snapshot = saveSnapshot();
  }

  @Test
  void verifySnapshot_intactFiles_changesNothing() throws IOException {
    Map<Path, Long> checksums = computeChecksums();

    SnapshotVerifier.verifySnapshot(snapshot);

    assertThat(computeChecksums()).isEqualTo(checksums);
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".sst", "MANIFEST-", "CURRENT"})
  void verifySnapshot_randomBitFlipped_reportsCorruption(String namePart) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Path> files =
        computeChecksums().keySet().stream()
            .filter(file -> file.toString().contains(namePart))
            .toList();
    for (int trial = 0; trial < 100; trial++) {
      Path file = files.get(random.nextInt(files.size()));
      int offset = random.nextInt((int) Files.size(file));
      flipBit(file, offset);

      assertThatThrownBy(
              () -> SnapshotVerifier.verifySnapshot(snapshot), "offset %d of %s", offset, file)
          .isInstanceOf(CorruptStorageException.class);

      flipBit(file, offset);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".sst"})
  void verifySnapshot_fileMissing_reportsCorruption(String suffix) throws IOException {
    Files.delete(listFiles(snapshot, suffix).get(1));

    assertThatThrownBy(() -> SnapshotVerifier.verifySnapshot(snapshot))
        .isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void saveSnapshot_archiveTailDamaged_reportsChecksumOfTheWrittenBytes() throws IOException {
    String tailName = "archive-bodies/%019d.segment".formatted(400);
    flipBit(getWorkingDirectory().resolve(tailName), 10);
    Path next = createSnapshotDirectory();

    assertThat(store.saveSnapshot(next).join())
        .containsEntry(
            next.resolve(tailName), FileChecksum.computeValue(snapshot.resolve(tailName)));
  }

  @Test
  void scrubFiles_archiveTailDamaged_failsTheStore() throws IOException {
    store.scrubFiles(byteCount -> {});
    store.requireHealthy();
    flipBit(getWorkingDirectory().resolve("archive-bodies/%019d.segment".formatted(400)), 200);

    store.scrubFiles(byteCount -> {});

    assertThatThrownBy(store::requireHealthy).hasMessageContaining("mismatch in slot 401");
  }

  private void appendRecords(int fromPosition, int toPosition) {
    for (int position = fromPosition; position < toPosition; position++) {
      store.getArchive().append(ArchiveTest.createRecord(position));
    }
  }

  private Map<Path, Long> computeChecksums() throws IOException {
    Map<Path, Long> checksums = new TreeMap<>();
    for (Path file : listFiles(snapshot, "")) {
      if (Files.isRegularFile(file)) {
        checksums.put(file, FileChecksum.computeValue(file));
      }
    }
    return checksums;
  }
}
