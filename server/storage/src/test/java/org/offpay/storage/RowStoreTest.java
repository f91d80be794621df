package org.offpay.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.store.RowReader;
import org.offpay.storage.engine.StorageException;

class RowStoreTest extends StoreFixture {
  private static final int KEY_COUNT = 300;
  private static final int FIRST_DEFERRED_KEY = 1000;

  private static final HexFormat HEX = HexFormat.of();

  private final NavigableMap<Integer, Integer> model = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void getAndScan_randomWritesAcrossGenerations_matchModel(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 1500; step++) {
      writeRandomRows(random, 1);
      int key = random.nextInt(KEY_COUNT);
      int toKey = key + random.nextInt(40);
      int limit = 1 + random.nextInt(30);

      assertThat(store.getRows().get(encode(key)))
          .isEqualTo(model.containsKey(key) ? encode(model.get(key)) : null);
      assertThat(scanRows(store.getRows(), key, toKey, limit))
          .isEqualTo(model.subMap(key, toKey).entrySet().stream().limit(limit).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void scan_keysThatArePrefixesOfOthers_matchesModel(long seed) {
    Random random = new Random(seed);
    NavigableMap<String, String> expectedRows = new TreeMap<>();
    for (int step = 0; step < 600; step++) {
      String key = drawHexKey(random);
      store.getRows().put(HEX.parseHex(key), encode(step));
      expectedRows.put(key, HEX.toHexDigits(step));
      List<String> bounds = Stream.of(drawHexKey(random), drawHexKey(random)).sorted().toList();

      List<Map.Entry<String, String>> visited = new ArrayList<>();
      store
          .getRows()
          .scan(
              HEX.parseHex(bounds.get(0)),
              HEX.parseHex(bounds.get(1)),
              (rowKey, value) ->
                  visited.add(Map.entry(HEX.formatHex(rowKey), HEX.formatHex(value))));

      assertThat(visited)
          .isEqualTo(List.copyOf(expectedRows.subMap(bounds.get(0), bounds.get(1)).entrySet()));
    }
  }

  @Test
  void get_keysWithEqualFnvHash_returnsEachValue() {
    byte[] firstKey = "costarring".getBytes(StandardCharsets.UTF_8);
    byte[] secondKey = "liquid".getBytes(StandardCharsets.UTF_8);

    store.getRows().put(firstKey, encode(1));
    assertThat(store.getRows().get(secondKey)).isNull();
    store.getRows().put(secondKey, encode(2));
    store.getRows().put(firstKey, encode(3));

    assertThat(store.getRows().get(firstKey)).isEqualTo(encode(3));
    assertThat(store.getRows().get(secondKey)).isEqualTo(encode(2));
  }

  @Test
  void readCut_afterLaterWrites_returnsRowsAsOfCut() throws IOException {
    Random random = new Random(4);
    writeRandomRows(random, 500);
    store.getRows().cut(7);
    var expected = copyModel();
    writeRandomRows(random, 500);
    saveSnapshot();

    assertThat(store.getRows().readCut(7, RowStoreTest::scanAllRows)).isEqualTo(expected);
    assertThat(store.getRows().readCut(8, RowStoreTest::scanAllRows)).isNull();
  }

  @Test
  void readCut_droppedDuringRead_staysReadableUntilReadEnds() {
    Random random = new Random(5);
    writeRandomRows(random, 50);
    store.getRows().cut(1);
    var expected = copyModel();

    var actual =
        store
            .getRows()
            .readCut(
                1,
                cut -> {
                  for (long epoch = 2; epoch < 8; epoch++) {
                    writeRandomRows(random, 50);
                    store.getRows().cut(epoch);
                  }
                  return scanAllRows(cut);
                });

    assertThat(actual).isEqualTo(expected);
    assertThat(store.getRows().readCut(1, RowStoreTest::scanAllRows)).isNull();
  }

  @Test
  void restoreSnapshot_writesDuringAndAfterSave_returnsRowsAsOfSave() throws IOException {
    Random random = new Random(6);
    writeRandomRows(random, 400);
    Path snapshot = createSnapshotDirectory();
    CompletableFuture<?> saved = store.saveSnapshot(snapshot);
    var expected = copyModel();

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      writeRandomRows(random, 400);
      saved.join();
      restoreSnapshot(snapshot);
      assertThat(scanAllRows(store.getRows())).isEqualTo(expected);
    }
  }

  @Test
  void saveSnapshotAtCut_epochIsCut_savesRowsAsOfCut() throws IOException {
    Random random = new Random(7);
    Path snapshot = createSnapshotDirectory();
    CompletableFuture<Void> saved = store.saveSnapshotAtCut(2, snapshot, () -> {});
    store.getRows().cut(1);
    writeRandomRows(random, 100);
    store.getRows().cut(2);
    var expected = copyModel();
    writeRandomRows(random, 100);

    saved.join();
    restoreSnapshot(snapshot);

    assertThat(scanAllRows(store.getRows())).isEqualTo(expected);
  }

  @Test
  void saveSnapshotAtCut_epochSkippedOrPassed_failsAndStoreStaysHealthy() throws IOException {
    CompletableFuture<Void> skipped =
        store.saveSnapshotAtCut(2, createSnapshotDirectory(), () -> {});
    store.getRows().cut(3);

    assertThatThrownBy(skipped::join).hasMessageContaining("epoch 3");
    assertThatThrownBy(store.saveSnapshotAtCut(3, createSnapshotDirectory(), () -> {})::join)
        .hasMessageContaining("epoch 3");
    store.requireHealthy();
  }

  @Test
  void get_corruptTableFile_failsStore() throws IOException {
    store.getRows().put(encode(1), encode(1));
    Path snapshot = saveSnapshot();
    flipBit(listFiles(snapshot, ".sst").get(0), 5);
    restoreSnapshot(snapshot);

    assertThatThrownBy(() -> store.getRows().get(encode(1)))
        .hasMessageContaining("checksum mismatch");
    assertThatThrownBy(store::requireHealthy).isInstanceOf(StorageException.class);
  }

  @Test
  void saveSnapshot_backgroundWriteFails_failsSnapshotAndStore() throws IOException {
    store.getRows().put(encode(1), encode(1));
    FileUtils.deleteDirectory(getWorkingDirectory().toFile());

    // The exception is wrapped unless the write has failed before saveSnapshot returns.
    assertThatThrownBy(this::saveSnapshot)
        .hasStackTraceContaining(StorageException.class.getName() + ": cannot ");
    assertThatThrownBy(store::requireHealthy)
        .hasMessageContaining(getWorkingDirectory().toString());
  }

  @Test
  void restoreSnapshot_unknownFormatVersion_namesBothVersions() throws IOException {
    Path snapshot = saveSnapshot();
    Path manifest = snapshot.resolve("store.manifest");
    Files.write(manifest, ByteBuffer.wrap(Files.readAllBytes(manifest)).putInt(3).array());

    assertThatThrownBy(() -> restoreSnapshot(snapshot))
        .hasMessageContaining("format version 3, but this release reads versions 1 to 2");
  }

  @Test
  void getAndReadCut_afterClose_throw() {
    store.getRows().cut(1);
    store.close();

    assertThatThrownBy(() -> store.getRows().get(encode(1))).hasMessage("the store is closed");
    assertThatThrownBy(() -> store.getRows().readCut(1, RowStoreTest::scanAllRows))
        .hasMessageContaining("the store is closed");
  }

  private void writeRandomRows(Random random, int count) {
    for (int index = 0; index < count; index++) {
      int key = random.nextInt(KEY_COUNT);
      int deferredKey = FIRST_DEFERRED_KEY + random.nextInt(KEY_COUNT);
      int value = random.nextInt();
      if (random.nextInt(3) == 0) {
        store.getRows().delete(encode(key));
        store.getRows().writeDeferred(encode(deferredKey), null);
        model.keySet().removeAll(Set.of(key, deferredKey));
      } else {
        store.getRows().put(encode(key), encode(value));
        store.getRows().writeDeferred(encode(deferredKey), encode(value));
        model.putAll(Map.of(key, value, deferredKey, value));
      }
    }
  }

  private List<Map.Entry<Integer, Integer>> copyModel() {
    return List.copyOf(new TreeMap<>(model).entrySet());
  }

  private static List<Map.Entry<Integer, Integer>> scanAllRows(RowReader rows) {
    return scanRows(rows, 0, FIRST_DEFERRED_KEY + KEY_COUNT, Integer.MAX_VALUE);
  }

  private static List<Map.Entry<Integer, Integer>> scanRows(
      RowReader rows, int fromKey, int toKey, int limit) {
    List<Map.Entry<Integer, Integer>> visited = new ArrayList<>();
    rows.scan(
        encode(fromKey),
        encode(toKey),
        (key, value) -> {
          visited.add(Map.entry(ByteBuffer.wrap(key).getInt(), ByteBuffer.wrap(value).getInt()));
          return visited.size() < limit;
        });
    return visited;
  }

  private static String drawHexKey(Random random) {
    List<String> hexBytes = List.of("00", "00", "00", "00", "01", "80", "ff");
    return random
        .ints(1 + random.nextInt(10), 0, hexBytes.size())
        .mapToObj(hexBytes::get)
        .collect(Collectors.joining());
  }

  private static byte[] encode(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
