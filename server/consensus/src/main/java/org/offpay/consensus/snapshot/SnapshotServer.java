package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.Collectors;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.MessageType;

/**
 * Answers the requests of another member's {@link SnapshotDownload}. That member checks each file
 * against the checksum from the time of its writing, and reports a mismatch with {@code
 * VERIFY_FILE}.
 */
public final class SnapshotServer {
  private final SnapshotStore store;
  private final SnapshotIntegrity integrity;

  public SnapshotServer(SnapshotStore store, SnapshotIntegrity integrity) {
    this.store = store;
    this.integrity = integrity;
  }

  /** Blocks on the disk. {@code saveSnapshot} saves a new snapshot if the replica is running. */
  public ByteBuffer answerRequest(MessageType type, ByteBuffer body, Runnable saveSnapshot) {
    SnapshotRequest request = Encoding.decode(body, SnapshotRequest::readFrom);
    if (type == MessageType.FIND_SNAPSHOT) {
      if (store.getLastEntryId().index() < request.snapshotIndex()) {
        saveSnapshot.run();
      }
      return ByteBuffer.allocate(Long.BYTES).putLong(0, store.getLastEntryId().index());
    }
    StoredSnapshot snapshot = store.retainSnapshot(request.snapshotIndex());
    try {
      store.renewLease(snapshot);
      return switch (type) {
        case READ_MANIFEST -> ByteBuffer.wrap(Encoding.encode(createOffer(snapshot)::writeTo));
        case READ_CHUNK -> readChunk(snapshot, request);
        case VERIFY_FILE -> {
          integrity.verifyFile(snapshot, request.fileName());
          yield ByteBuffer.allocate(0);
        }
        default -> throw new IllegalArgumentException(type + " is not a snapshot message");
      };
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }

  private SnapshotOffer createOffer(StoredSnapshot snapshot) {
    return new SnapshotOffer(
        snapshot.manifest(),
        snapshot.manifest().files().values().stream()
            .filter(
                file ->
                    integrity.isMissing(file)
                        || (store.isShared(file) && integrity.isDamaged(file)))
            .map(SnapshotFile::name)
            .collect(Collectors.toSet()));
  }

  private ByteBuffer readChunk(StoredSnapshot snapshot, SnapshotRequest request) {
    String name = request.fileName();
    SnapshotFile file = snapshot.getFile(name);
    if (integrity.isDamaged(file) || integrity.isMissing(file)) {
      throw new IllegalStateException("snapshot file " + name + " is damaged or missing");
    }
    try {
      return snapshot.readChunk(name, request.offset(), SnapshotRequest.CHUNK_BYTES);
    } catch (IOException e) {
      integrity.verifyFile(snapshot, name);
      throw new UncheckedIOException(e);
    }
  }
}
