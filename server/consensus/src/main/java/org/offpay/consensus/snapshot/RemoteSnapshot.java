package org.offpay.consensus.snapshot;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.transport.BulkDownload;

/**
 * A snapshot on another member, which keeps it while it is being read. Each method blocks, and
 * throws {@link CompletionException} if its request fails or {@code cancellation} does.
 */
record RemoteSnapshot(
    GroupChannel channel, int nodeId, long index, CompletableFuture<?> cancellation) {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final long FIND_TIMEOUT_MILLIS = 30_000;

  /** Returns the member's latest snapshot. It saves a new one if that is below {@code minIndex}. */
  static RemoteSnapshot findLatest(
      GroupChannel channel, int nodeId, long minIndex, CompletableFuture<?> cancellation) {
    RemoteSnapshot lowerBound = new RemoteSnapshot(channel, nodeId, minIndex, cancellation);
    long index =
        lowerBound.callMember(MessageType.FIND_SNAPSHOT, "", FIND_TIMEOUT_MILLIS).getLong();
    return new RemoteSnapshot(channel, nodeId, index, cancellation);
  }

  SnapshotOffer readOffer() {
    return Encoding.decode(
        callMember(MessageType.READ_MANIFEST, "", REQUEST_TIMEOUT_MILLIS), SnapshotOffer::readFrom);
  }

  /** Makes the member verify its copy of a file that has arrived damaged. */
  void reportDamage(SnapshotFile file) {
    callMember(MessageType.VERIFY_FILE, file.name(), REQUEST_TIMEOUT_MILLIS);
  }

  BulkDownload startDownload(List<SnapshotFile> files) {
    return new BulkDownload(
        files.stream()
            .map(file -> new BulkDownload.RemoteFile(file.name(), file.sizeBytes()))
            .toList(),
        SnapshotRequest.CHUNK_BYTES,
        (name, offset) -> sendRequest(MessageType.READ_CHUNK, name, offset, REQUEST_TIMEOUT_MILLIS),
        cancellation);
  }

  private ByteBuffer callMember(MessageType type, String name, long timeoutMillis) {
    CompletableFuture<ByteBuffer> response = sendRequest(type, name, 0, timeoutMillis);
    CompletableFuture.anyOf(cancellation, response).join();
    return response.join();
  }

  private CompletableFuture<ByteBuffer> sendRequest(
      MessageType type, String name, long offset, long timeoutMillis) {
    return channel.sendRequest(
        nodeId, type, new SnapshotRequest(index, name, offset)::writeTo, timeoutMillis);
  }
}
