package org.offpay.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.io.FileChecksum;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.store.Archive;
import org.offpay.protocol.PaymentLayout;
import org.offpay.storage.engine.StorageException;

/** The record at position p is serial p / 7 of payer p % 7, and credits payee p % 3. */
class ArchiveTest extends StoreFixture {
  private static final int PAYER_COUNT = 7;
  private static final int PAYEE_COUNT = 3;

  @Test
  void readAndIndexes_recordsInMemoryAndOnDisk_returnEveryRecord() {
    for (int endPosition = 0; endPosition < 1500; endPosition += 131) {
      appendRecords(endPosition, endPosition + 131);
      verifyRecords(0, endPosition + 131);
    }
  }

  @Test
  void setArchiveCached_changedWithinSegments_keepsEveryRecord() throws IOException {
    int stepCount = 12;
    // More than the ring holds, so that each step reaches the files.
    long stepRecordCount = 185;
    for (int step = 0; step < stepCount; step++) {
      store.setArchiveCached(step % 2 == 0);
      appendRecords(step * stepRecordCount, (step + 1) * stepRecordCount);
    }
    restoreSnapshot(saveSnapshot());

    verifyRecords(0, stepCount * stepRecordCount);
  }

  @Test
  void readAndIndexes_concurrentWithWriter_seeEveryEarlierWrite() {
    AtomicLong endPosition = new AtomicLong(1);
    appendRecords(0, 1);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (long position = 1; position < 10_000; position = endPosition.incrementAndGet()) {
                appendRecords(position, position + 1);
              }
            });
    while (!writer.isDone()) {
      long end = endPosition.get();
      verifyRecords(Math.max(0, end - 700), end);
    }
    writer.join();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 8, 500})
  void restoreSnapshot_appendsAfterSave_continuesAtSavedPosition(int savedCount)
      throws IOException {
    appendRecords(0, savedCount);
    Path snapshot = saveSnapshot();
    long snapshotBytes = sumSizes(snapshot, ".segment");

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      appendRecords(savedCount, savedCount + 300);
      saveSnapshot();
      verifyRecords(0, savedCount + 300);
      restoreSnapshot(snapshot);

      assertThat(store.getArchive().findSerial(savedCount % PAYER_COUNT, savedCount / PAYER_COUNT))
          .isEqualTo(Archive.NO_POSITION);
      assertThat(store.getArchive().listPostings(0, savedCount, 10)).isEmpty();
      assertThat(sumSizes(snapshot, ".segment")).isEqualTo(snapshotBytes);
    }
  }

  @Test
  void findSerial_shuffledSerialsAcrossBlocksAndGenerations_matchesAMap() throws IOException {
    List<Long> serials = new ArrayList<>(LongStream.range(0, 900).boxed().toList());
    Collections.shuffle(serials, new Random(1));
    NavigableMap<Long, Long> expected = new TreeMap<>();
    for (long serial : serials.subList(0, 700)) {
      long position = store.getArchive().append(createRecord(serial));
      store.getArchive().indexSerial(5, serial, position);
      expected.put(serial, position);
    }
    restoreSnapshot(saveSnapshot());

    Archive archive = store.getArchive();
    for (long serial : serials) {
      assertThat(archive.findSerial(5, serial))
          .isEqualTo(expected.getOrDefault(serial, Archive.NO_POSITION));
      assertThat(archive.findSerial(4, serial)).isEqualTo(Archive.NO_POSITION);
      assertThat(LongStream.of(archive.listSerials(5, serial, serial + 40)).boxed().toList())
          .isEqualTo(List.copyOf(expected.subMap(serial, serial + 40).values()));
    }
  }

  @Test
  void saveSnapshot_sealedSegments_returnsTheChecksumsOfTheirFiles() throws IOException {
    appendRecords(0, 500);
    Path snapshot = createSnapshotDirectory();
    Map<Path, Long> checksums = store.saveSnapshot(snapshot).join();

    assertThat(checksums).hasSizeGreaterThan(1);
    for (Path segment : listFiles(snapshot, ".segment")) {
      assertThat(checksums).containsEntry(segment, FileChecksum.computeValue(segment));
    }
  }

  /**
   * 400 groups are open at a time, and the archive is truncated up to the first payment of the
   * oldest.
   */
  @Test
  void appendPayment_overlappingGroupsAndTruncation_keepsSharedFieldsOfRetainedRecords()
      throws IOException {
    record Group(long number, int firstPosition) {}
    Random random = new Random(1);
    List<Group> groups = new ArrayList<>();
    List<byte[]> expected = new ArrayList<>();
    Archive archive = store.getArchive();
    for (int position = 0; position < 20_000; position++) {
      byte[] record = createRecord(position);
      if (position % 5 == 1) {
        record[0] = FeedCodec.PAYMENT_TAG + 1;
        Arrays.fill(record, random.nextInt(150, 160), record.length, (byte) 0);
        archive.append(record);
      } else {
        if (position % 10 == 0) {
          groups.add(new Group(archive.allocateGroup(), position));
        }
        Group group =
            groups.get(position % 10 == 0 ? groups.size() - 1 : random.nextInt(groups.size()));
        int payerOffset = FeedCodec.PAYMENT_OFFSET + PaymentLayout.PAYER_OFFSET;
        ByteBuffer.wrap(record)
            .put(0, (byte) FeedCodec.PAYMENT_TAG)
            .put(
                payerOffset,
                createRecord(group.firstPosition()),
                payerOffset,
                PaymentLayout.PAYEE_OFFSET - PaymentLayout.PAYER_OFFSET)
            .putLong(FeedCodec.PAYMENT_OFFSET + PaymentLayout.SERIAL_OFFSET, position);
        archive.appendPayment(record, group.number());
      }
      expected.add(record);
      if (groups.size() > 400) {
        groups.remove(0);
        archive.truncateBefore(groups.get(0).firstPosition());
      }
    }
    Path snapshot = saveSnapshot();
    restoreSnapshot(snapshot);

    for (int position = groups.get(0).firstPosition(); position < expected.size(); position++) {
      assertThat(store.getArchive().read(position)).isEqualTo(expected.get(position));
    }
    // A fifth of the records is retained, and they refer back over at most another fifth.
    assertThat(sumSizes(snapshot.resolve("archive-bodies"), ".segment")).isLessThan(5_000 * 166);
    assertThat(sumSizes(snapshot.resolve("archive-extensions"), ".segment")).isLessThan(1_600 * 93);
  }

  @Test
  void findRecentDecision_recordLeftMemory_isNull() {
    Archive archive = store.getArchive();
    archive.indexSerial(5, 7, archive.append(createRecord(0)));
    assertThat(archive.findRecentDecision(5, 7)).isEqualTo(createRecord(0));
    assertThat(archive.findRecentDecision(5, 8)).isNull();

    for (int position = 1; position < 20_000; position++) {
      archive.append(createRecord(position));
    }

    assertThat(archive.findRecentDecision(5, 7)).isNull();
    assertThat(archive.read(archive.findSerial(5, 7))).isEqualTo(createRecord(0));
  }

  @Test
  void listPostings_twoEntriesPerPositionAcrossGenerations_startsAtAnyPosition() {
    Archive archive = store.getArchive();
    archive.indexWallet(1, archive.append(createRecord(0)));
    for (int position = 1; position < 1_050; position++) {
      archive.append(createRecord(position));
      archive.indexWallet(1, position);
      archive.indexWallet(2, position);
    }

    for (long position = 1; position < 1_050; position++) {
      assertThat(archive.listPostings(1, position, 1)).containsExactly(position);
      assertThat(archive.listPostings(2, position, 1)).containsExactly(position);
    }
  }

  @Test
  void read_corruptRecord_failsStore() throws IOException {
    appendRecords(0, 100);
    restoreSnapshot(saveSnapshot());
    flipBit(listFiles(getWorkingDirectory(), ".segment").get(0), 300);

    assertThat(store.getArchive().read(0)).isEqualTo(createRecord(0));
    assertThatThrownBy(() -> store.getArchive().read(1))
        .hasMessageContainingAll("record 1", "checksum mismatch");
    assertThatThrownBy(store::requireHealthy).isInstanceOf(StorageException.class);
  }

  @Test
  @Timeout(120)
  void truncateBefore_severalGenerations_keepsDiskFlat() throws IOException {
    int generationSize = 2000;
    appendRecords(0, generationSize);
    Path first = saveSnapshot();

    for (long start = generationSize; start <= 4L * generationSize; start += generationSize) {
      appendRecords(start, start + generationSize);
      store.getArchive().truncateBefore(start);
      // The sweep runs in the background after a snapshot.
      Path latest = saveSnapshot();
      while (store.getArchive().listSerials(0, 0, start / PAYER_COUNT).length > 0
          || sumSizes(latest, ".sst") > sumSizes(first, ".sst") * 3 / 2) {
        latest = saveSnapshot();
      }

      verifyRecords(start, start + generationSize);
      assertThat(store.getArchive().read(start - generationSize)).isNull();
      assertThat(sumSizes(latest, ".segment"))
          .isLessThan(sumSizes(first, ".segment") + 2 * (16 << 10));
    }
  }

  @Test
  void append_afterWholeArchiveIsTruncated_startsNewSegment() throws IOException {
    appendRecords(0, 2);
    saveSnapshot();
    store.getArchive().truncateBefore(2);
    appendRecords(2, 50);
    restoreSnapshot(saveSnapshot());

    assertThat(store.getArchive().read(1)).isNull();
    verifyRecords(2, 50);
  }

  @Test
  void read_retainedSegmentIsMissing_failsTheStore() throws IOException {
    appendRecords(0, 2000);
    Path snapshot = saveSnapshot();
    Files.delete(snapshot.resolve("archive-bodies/0000000000000000000.segment"));
    restoreSnapshot(snapshot);
    store.getArchive().truncateBefore(1);

    assertThat(store.getArchive().read(0)).isNull();
    assertThatThrownBy(() -> store.getArchive().read(1)).hasMessageContaining("segment is missing");
    assertThatThrownBy(store::requireHealthy).isInstanceOf(StorageException.class);
  }

  @Test
  void saveSnapshot_differentSnapshotsAndRestarts_giveTheSameSegments() throws IOException {
    store.getArchive().startSharedGroups();
    appendRecords(0, 1_050);
    Path expected = saveSnapshot();
    closeStore();
    createStore();

    store.getArchive().startSharedGroups();
    for (int position = 0; position < 1_050; position += 50) {
      appendRecords(position, position + 20);
      saveSnapshot();
      appendRecords(position + 20, position + 50);
      restoreSnapshot(saveSnapshot());
    }

    Path actual = saveSnapshot();
    assertThat(listFiles(actual, ".segment")).hasSameSizeAs(listFiles(expected, ".segment"));
    for (Path segment : listFiles(expected, ".segment")) {
      assertThat(actual.resolve(expected.relativize(segment))).hasSameBinaryContentAs(segment);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 130})
  void startSharedGroups_afterOtherRecords_keepsBothKinds(int laterCount) throws IOException {
    appendRecords(0, 150);
    store.getArchive().startSharedGroups();
    appendRecords(150, 150 + laterCount);
    Path snapshot = saveSnapshot();
    SnapshotVerifier.verifySnapshot(snapshot);
    restoreSnapshot(snapshot);

    appendRecords(150 + laterCount, 600);
    snapshot = saveSnapshot();
    SnapshotVerifier.verifySnapshot(snapshot);
    restoreSnapshot(snapshot);

    verifyRecords(0, 600);
    assertThat(store.getArchive().allocateGroup()).isEqualTo(Archive.FIRST_SHARED_GROUP + 450);
  }

  @ParameterizedTest
  @ValueSource(strings = {"archive-bodies", "archive-extensions"})
  void read_segmentIsNotFetchedYet_neverAnswersWithoutIt(String directoryName) throws IOException {
    appendRecords(0, 250);
    Path snapshot = saveSnapshot();
    String name = directoryName + "/0000000000000000100.segment";
    byte[] content = Files.readAllBytes(snapshot.resolve(name));
    assertThat(SnapshotVerifier.isSharedFile(name, content.length, LIMITS)).isTrue();
    Files.write(snapshot.resolve(name), new byte[0]);
    SnapshotVerifier.verifyFile(snapshot, SnapshotManifest.FILE_NAME, LIMITS);
    assertThatThrownBy(() -> SnapshotVerifier.verifySnapshot(snapshot)).hasMessageContaining(name);
    restoreSnapshot(snapshot);
    CompletableFuture<String> urgentName = new CompletableFuture<>();
    store.setSegmentSource(
        (requested, file, isUrgent) -> {
          if (isUrgent) {
            urgentName.complete(requested);
          }
          return true;
        });

    assertThatThrownBy(() -> store.getArchive().read(150))
        .isInstanceOf(Archive.UnavailableException.class);
    appendRecords(250, 500);
    verifyRecords(200, 500);
    CompletableFuture<byte[]> awaited =
        CompletableFuture.supplyAsync(() -> store.getArchive().awaitRecord(150));
    assertThat(urgentName.join()).isEqualTo(name);
    Files.write(snapshot.resolve(name), content);

    assertThat(awaited.join()).isEqualTo(createRecord(150));
    verifyRecords(0, 500);
    store.requireHealthy();
  }

  private void appendRecords(long fromPosition, long toPosition) {
    Archive archive = store.getArchive();
    for (long position = fromPosition; position < toPosition; position++) {
      assertThat(archive.append(createRecord(position))).isEqualTo(position);
      archive.indexSerial(position % PAYER_COUNT, position / PAYER_COUNT, position);
      archive.indexWallet(position % PAYEE_COUNT, position);
    }
  }

  private void verifyRecords(long fromPosition, long toPosition) {
    Archive archive = store.getArchive();
    long[] postings =
        LongStream.range(fromPosition, toPosition)
            .filter(position -> position % PAYEE_COUNT == 0)
            .toArray();
    assertThat(archive.listPostings(0, fromPosition, postings.length)).isEqualTo(postings);
    long[] payments =
        LongStream.range(fromPosition, toPosition)
            .filter(position -> position % PAYER_COUNT == 0)
            .toArray();
    long fromSerial = payments[0] / PAYER_COUNT;
    assertThat(archive.listSerials(0, fromSerial, fromSerial + payments.length))
        .isEqualTo(payments);
    for (long position = toPosition - 1; position >= fromPosition; position--) {
      assertThat(archive.read(position)).isEqualTo(createRecord(position));
      assertThat(archive.findSerial(position % PAYER_COUNT, position / PAYER_COUNT))
          .isEqualTo(position);
    }
  }

  static byte[] createRecord(long position) {
    byte[] record = new byte[FeedCodec.RECORD_LENGTH];
    new SplittableRandom(position).nextBytes(record);
    return record;
  }

  private static long sumSizes(Path snapshot, String suffix) throws IOException {
    return listFiles(snapshot, suffix).stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
