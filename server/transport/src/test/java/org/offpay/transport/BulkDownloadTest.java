package org.offpay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.transport.BulkDownload.RemoteFile;

class BulkDownloadTest {
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  @Test
  void readNextFile_emptyExactAndTruncatedFiles_returnsEachOnesBytes() throws IOException {
    Map<String, String> contents = Map.of("a", "12345", "b", "", "c", "abc", "d", "wxyz");
    List<RemoteFile> files =
        List.of(
            new RemoteFile("a", 5),
            new RemoteFile("b", 0),
            new RemoteFile("c", 8),
            new RemoteFile("d", 4));
    BulkDownload.ChunkSource source =
        (name, offset) -> {
          ByteBuffer bytes = UTF_8.encode(contents.getOrDefault(name, ""));
          bytes.limit((int) Math.min(bytes.limit(), offset + 2));
          return CompletableFuture.completedFuture(
              bytes.position((int) Math.min(bytes.limit(), offset)));
        };

    try (BulkDownload download = new BulkDownload(files, 2, source, cancellation)) {
      for (RemoteFile file : files) {
        StringBuilder received = new StringBuilder();
        long length = download.readNextFile(chunk -> received.append(UTF_8.decode(chunk)));
        assertThat(received.toString()).isEqualTo(contents.get(file.name())).hasSize((int) length);
      }
    }
  }

  @Test
  void readNextFile_manySmallFilesOverALongRoundTrip_requestsSeveralAtOnce() throws IOException {
    List<RemoteFile> files =
        IntStream.range(0, 100).mapToObj(id -> new RemoteFile("f" + id, 1)).toList();
    Executor delayed = CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS, Runnable::run);
    AtomicInteger inFlightCount = new AtomicInteger();
    AtomicInteger maxInFlightCount = new AtomicInteger();
    BulkDownload.ChunkSource source =
        (name, offset) -> {
          maxInFlightCount.accumulateAndGet(inFlightCount.incrementAndGet(), Math::max);
          return CompletableFuture.supplyAsync(
              () -> {
                inFlightCount.decrementAndGet();
                return ByteBuffer.allocate(1);
              },
              delayed);
        };

    try (BulkDownload download = new BulkDownload(files, 1024, source, cancellation)) {
      for (int index = 0; index < files.size(); index++) {
        assertThat(download.readNextFile(chunk -> {})).isOne();
      }
    }

    assertThat(maxInFlightCount).hasValueGreaterThan(4);
  }

  @Test
  void readNextFile_cancelledWhileTheSourceIsSilent_fails() {
    cancellation.completeExceptionally(new IOException("cancelled"));

    try (BulkDownload download =
        new BulkDownload(
            List.of(new RemoteFile("a", 1)),
            1,
            (name, offset) -> new CompletableFuture<>(),
            cancellation)) {
      assertThatThrownBy(() -> download.readNextFile(chunk -> {})).hasRootCauseMessage("cancelled");
    }
  }
}
