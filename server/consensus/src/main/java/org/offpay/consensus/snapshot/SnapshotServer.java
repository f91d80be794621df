package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.network.MessageType;

/** Answers the requests of a follower's {@link SnapshotDownload}. */
public final class SnapshotServer {
  private final SnapshotStore store;
  private final FailureHandler failureHandler;

  public SnapshotServer(SnapshotStore store, FailureHandler failureHandler) {
    this.store = store;
    this.failureHandler = failureHandler;
  }

  /** Blocks on the disk. A damaged file stops this replica, so that another one leads. */
  public ByteBuffer answerRequest(MessageType type, ByteBuffer body) {
    SnapshotRequest request = Encoding.decode(body, SnapshotRequest::readFrom);
    StoredSnapshot snapshot = store.retainSnapshot(request.snapshotIndex());
    try {
      return switch (type) {
        case READ_MANIFEST -> ByteBuffer.wrap(Encoding.encode(snapshot.manifest()::writeTo));
        case READ_CHUNK ->
            snapshot.readChunk(request.fileName(), request.offset(), SnapshotRequest.CHUNK_BYTES);
        case VERIFY_FILE -> {
          snapshot.verifyFile(request.fileName());
          yield ByteBuffer.allocate(0);
        }
        default -> throw new IllegalArgumentException(type + " is not a snapshot message");
      };
    } catch (IOException e) {
      failureHandler.failReplica(e);
      throw new UncheckedIOException(e);
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }
}
