package org.offpay.gateway.simulation;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.CopyFile;

/** The packet copies of one node, in memory and in virtual time, with the real one's timing. */
final class SimulatedCopyStore {
  private static final int MAX_FILE_BYTES = 512 << 10;
  private static final long COLLECTION_MILLIS = 3_000;
  private static final long LEASE_MILLIS = 8_000;

  private record StoredFile(long id, int partition, ByteArrayOutputStream records) {}

  /** The node is unreachable, and keeps its files. */
  boolean isDown;

  /** Oldest first. */
  private final Map<StoredFile, Long> nextFetchMillisByFile = new LinkedHashMap<>();

  private final Map<Integer, StoredFile> openFilesByPartition = new HashMap<>();
  private long nextFileId;

  boolean isEmpty() {
    return nextFetchMillisByFile.isEmpty();
  }

  PacketCopyCall.Result executeCall(PacketCopyCall call, long nowMillis) {
    if (call.store() != null) {
      StoredFile file = openFilesByPartition.get(call.store().partition());
      if (call.store().fileId() != null) {
        file =
            new StoredFile(
                call.store().fileId(), call.store().partition(), new ByteArrayOutputStream());
        nextFetchMillisByFile.put(file, nowMillis + COLLECTION_MILLIS);
      } else if (file == null || file.records().size() >= MAX_FILE_BYTES) {
        file = new StoredFile(nextFileId++, call.store().partition(), new ByteArrayOutputStream());
        openFilesByPartition.put(file.partition(), file);
        nextFetchMillisByFile.put(file, nowMillis + COLLECTION_MILLIS);
      }
      file.records().writeBytes(call.store().records());
    }
    if (call.deletedFileId() != null) {
      nextFetchMillisByFile.keySet().removeIf(file -> file.id() == call.deletedFileId());
    }
    PacketCopyCall.Backlog backlog = call.backlog();
    if (backlog != null) {
      nextFetchMillisByFile.keySet().removeIf(file -> backlog.deletedFileIds().contains(file.id()));
      nextFetchMillisByFile.replaceAll(
          (file, millis) ->
              backlog.renewedFileIds().contains(file.id())
                  ? nowMillis + COLLECTION_MILLIS
                  : millis);
    }
    CopyFile fetched =
        call.fetch() == null ? null : fetchFile(call.fetch().excludedPartitions(), nowMillis);
    return new PacketCopyCall.Result(
        nextFetchMillisByFile.keySet().stream().map(StoredFile::partition).distinct().toList(),
        fetched,
        0,
        nextFetchMillisByFile.keySet().stream()
            .filter(file -> file.partition() == PacketCopyCall.Backlog.PARTITION)
            .map(StoredFile::id)
            .toList());
  }

  private CopyFile fetchFile(List<Integer> excludedPartitions, long nowMillis) {
    for (Map.Entry<StoredFile, Long> entry : nextFetchMillisByFile.entrySet()) {
      StoredFile file = entry.getKey();
      if (entry.getValue() <= nowMillis && !excludedPartitions.contains(file.partition())) {
        entry.setValue(nowMillis + LEASE_MILLIS);
        openFilesByPartition.remove(file.partition(), file);
        return new CopyFile(file.id(), file.partition(), file.records().toByteArray());
      }
    }
    return null;
  }
}
