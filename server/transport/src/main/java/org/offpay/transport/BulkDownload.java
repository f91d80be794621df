package org.offpay.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads a list of remote files in order. It requests chunks ahead of its caller, also of the
 * following files, as far as its {@link TransferWindow} allows. Only each chunk has a timeout, so a
 * transfer that progresses may take any time. Not thread-safe.
 */
public final class BulkDownload implements AutoCloseable {
  /** Fills 200 MiB/s at a round trip of 150 ms. */
  private static final int MAX_WINDOW_BYTES = 32 << 20;

  /** The memory for all downloads of the process, beyond the one chunk that each always has. */
  private static final Semaphore READ_AHEAD_BYTES =
      new Semaphore((int) Math.min(2L * MAX_WINDOW_BYTES, Runtime.getRuntime().maxMemory() / 16));

  /** A file on the source. */
  public record RemoteFile(String name, long sizeBytes) {}

  /** Requests a whole chunk, or the rest of the file if that is shorter. */
  public interface ChunkSource {
    CompletableFuture<ByteBuffer> requestChunk(String fileName, long offset);
  }

  /** Takes a file's chunks in order. */
  public interface ChunkConsumer {
    void acceptChunk(ByteBuffer chunk) throws IOException;
  }

  private record Response(ByteBuffer bytes, int inFlightCount, long roundTripNanos) {}

  private final List<RemoteFile> files;
  private final int chunkBytes;
  private final ChunkSource source;
  private final TransferWindow window;
  private final CompletableFuture<?> cancellation;
  private final Queue<CompletableFuture<Response>> unreadChunks = new ArrayDeque<>();
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private int reservedBytes;
  private int requestedFileIndex;
  private long requestedOffset;
  private int readFileIndex;

  /** A failure of {@code cancellation} ends the wait for a chunk. */
  public BulkDownload(
      List<RemoteFile> files,
      int chunkBytes,
      ChunkSource source,
      CompletableFuture<?> cancellation) {
    this.files = List.copyOf(files);
    this.chunkBytes = chunkBytes;
    this.source = source;
    this.cancellation = cancellation;
    window = new TransferWindow(MAX_WINDOW_BYTES / chunkBytes);
  }

  /**
   * Passes each chunk of the next file to {@code consumer}.
   *
   * @return the file's received length, which is less than its listed size if it is truncated
   * @throws java.util.concurrent.CompletionException if a request fails or is cancelled
   */
  public long readNextFile(ChunkConsumer consumer) throws IOException {
    RemoteFile file = files.get(readFileIndex++);
    long receivedBytes = 0;
    for (long offset = 0; offset < file.sizeBytes(); offset += chunkBytes) {
      requestChunks();
      CompletableFuture<Response> chunk = unreadChunks.element();
      CompletableFuture.anyOf(cancellation, chunk).join();
      Response response = unreadChunks.remove().join();
      window.recordResponse(response.inFlightCount(), response.roundTripNanos());
      releaseMemory(Math.min(reservedBytes, chunkBytes));
      requestChunks();
      receivedBytes += response.bytes().remaining();
      consumer.acceptChunk(response.bytes());
    }
    return receivedBytes;
  }

  @Override
  public void close() {
    releaseMemory(reservedBytes);
  }

  private void requestChunks() {
    while (requestedFileIndex < files.size() && unreadChunks.size() < window.getChunkCount()) {
      RemoteFile file = files.get(requestedFileIndex);
      if (requestedOffset >= file.sizeBytes()) {
        requestedFileIndex++;
        requestedOffset = 0;
        continue;
      }
      if (!unreadChunks.isEmpty()) {
        if (!READ_AHEAD_BYTES.tryAcquire(chunkBytes)) {
          return;
        }
        reservedBytes += chunkBytes;
      }
      unreadChunks.add(requestChunk(file.name(), requestedOffset));
      requestedOffset += chunkBytes;
    }
  }

  private CompletableFuture<Response> requestChunk(String fileName, long offset) {
    int count = inFlightCount.incrementAndGet();
    long startNanos = System.nanoTime();
    return source
        .requestChunk(fileName, offset)
        .thenApply(
            bytes -> {
              inFlightCount.decrementAndGet();
              return new Response(bytes, count, System.nanoTime() - startNanos);
            });
  }

  private void releaseMemory(int byteCount) {
    reservedBytes -= byteCount;
    READ_AHEAD_BYTES.release(byteCount);
  }
}
