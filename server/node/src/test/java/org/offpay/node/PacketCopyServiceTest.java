package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;

class PacketCopyServiceTest {
  private final AtomicLong clockNanos = new AtomicLong();

  @Test
  void fetch_fileIsUnreadable_listsItFor30SecondsAndOffersItOnceReadable(@TempDir Path directory)
      throws IOException {
    // Every read of a directory fails.
    Path file = Files.createDirectory(directory.resolve("3_7.copy"));
    try (PacketCopyService service = new PacketCopyService(directory, clockNanos::get)) {
      assertThat(fetchAt(service, 10, null).partitions()).containsExactly(3);
      assertThat(fetchAt(service, 39, 7L).partitions()).containsExactly(3);
      assertThat(fetchAt(service, 40, null).partitions()).isEmpty();

      Files.delete(file);
      Files.write(file, new byte[] {1, 2});

      assertThat(fetchAt(service, 50, null).file().records()).containsExactly(1, 2);
      assertThat(fetchAt(service, 51, 7L).partitions()).isEmpty();
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void fetch_backlogFiles_offersOnlyThoseThatAreNeitherRenewedNorDeleted(@TempDir Path directory)
      throws IOException {
    try (PacketCopyService service = new PacketCopyService(directory, clockNanos::get)) {
      for (long id = 1; id <= 3; id++) {
        var store = new PacketCopyCall.Store(PacketCopyCall.Backlog.PARTITION, new byte[1], id);
        executeCall(service, new PacketCopyCall(store, null, null));
      }
      clockNanos.set(TimeUnit.SECONDS.toNanos(2));
      var backlog = new PacketCopyCall.Backlog(List.of(1L), List.of(2L));
      executeCall(service, new PacketCopyCall(null, null, null, backlog));

      assertThat(fetchAt(service, 4, null).file().id()).isEqualTo(3);
      assertThat(fetchAt(service, 4, null).file()).isNull();
      assertThat(fetchAt(service, 4, 3L).backlogFileIds()).containsExactly(1L);
      assertThat(fetchAt(service, 5, null).file().id()).isEqualTo(1);
    }
  }

  @Test
  void fetch_earlierFilesAreNeverDeleted_offersEachFileInTurn(@TempDir Path directory)
      throws IOException {
    try (PacketCopyService service = new PacketCopyService(directory, clockNanos::get)) {
      for (long id = 1; id <= 3; id++) {
        var store = new PacketCopyCall.Store(0, new byte[1], id);
        executeCall(service, new PacketCopyCall(store, null, null));
      }

      assertThat(List.of(10, 20, 30, 40))
          .map(seconds -> fetchAt(service, seconds, null).file().id())
          .containsExactly(1L, 2L, 3L, 1L);
    }
  }

  private PacketCopyCall.Result fetchAt(
      PacketCopyService service, int seconds, Long deletedFileId) {
    clockNanos.set(TimeUnit.SECONDS.toNanos(seconds));
    var call = new PacketCopyCall(null, deletedFileId, new PacketCopyCall.Fetch(List.of()));
    return executeCall(service, call);
  }

  private static PacketCopyCall.Result executeCall(PacketCopyService service, PacketCopyCall call) {
    return Cbor.decode(
        service.handleCall(Identity.ofGateway(0), Unpooled.wrappedBuffer(Cbor.encode(call))).join(),
        PacketCopyCall.Result.class);
  }
}
