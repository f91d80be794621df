package org.offpay.consensus.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.SnapshotFormat;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.network.PeerNetwork;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.io.CorruptStorageException;

class SnapshotDownloadTest {
  @TempDir Path directory;
  private final List<String> verifiedNames = new ArrayList<>();
  private SnapshotStore source;
  private SnapshotStore target;
  private JraftSnapshotStorage storage;

  /** The first attempt fails after it has received files a and b, and has verified a. */
  @BeforeEach
  void interruptDownload() throws IOException {
    source = createStore("source", new SnapshotFormat() {});
    Path filesDirectory = source.prepareSave();
    for (String name : List.of("a", "b")) {
      Files.writeString(filesDirectory.resolve(name), name);
    }
    source.finishSave(filesDirectory, new EntryId(1, 1), Members.NONE, Map.of());
    target =
        createStore(
            "target",
            new SnapshotFormat() {
              @Override
              public void verifySnapshotFile(Path parent, String name) throws IOException {
                verifiedNames.add(name);
                if (verifiedNames.size() == 2) {
                  throw new CorruptStorageException(parent.resolve(name), "injected damage");
                }
              }
            });
    PeerNetwork network =
        (nodeId, service, request, timeoutMillis) ->
            CompletableFuture.completedFuture(answerRequest(request));
    GroupChannel channel =
        new GroupChannel(network, new MemberClocks(2, InstantSource.system()), 0, 2);
    storage =
        new JraftSnapshotStorage(
            target,
            new SnapshotIntegrity(target),
            channel,
            Runnable::run,
            () -> true,
            tail -> {},
            Assertions::fail);
    assertThat(downloadSnapshot()).isFalse();
  }

  @Test
  void download_secondAttempt_readsNoVerifiedFileAgain() {
    assertThat(downloadSnapshot()).isTrue();

    assertThat(verifiedNames).containsExactly("a", "b", "b");
  }

  @Test
  void download_remainderExceedsFreeSpace_reportsThatAndFreesItsFiles() {
    source.getLatest().manifest().files().put("c", new SnapshotFile("c", 1L << 60, 0));

    assertThat(downloadSnapshot()).isFalse();

    assertThat(directory.resolve("target")).isEmptyDirectory();
    assertThat(target.getDownloadState()).contains("needs " + ((1L << 60) + 1) + " more bytes");
  }

  @Test
  void tryReserve_eachDownloadFitsOnlyAlone_admitsThemInTurn() {
    try (SpaceReservation second = new SpaceReservation(directory)) {
      try (SpaceReservation first = new SpaceReservation(directory)) {
        assertThat(first.tryReserve(600, 1_000)).isTrue();
        assertThat(second.tryReserve(600, 1_000)).isFalse();
      }
      assertThat(second.tryReserve(600, 1_000)).isTrue();
    }
  }

  private boolean downloadSnapshot() {
    return storage.startToCopyFrom("1/1", null).isOk();
  }

  private SnapshotStore createStore(String name, SnapshotFormat format) throws IOException {
    SnapshotStore store =
        new SnapshotStore(directory.resolve(name), format, Runnable::run, Assertions::fail);
    store.load();
    return store;
  }

  private byte[] answerRequest(ByteBuf request) {
    MessageType type = RequestHeader.readFrom(request).type();
    ByteBuffer body =
        new SnapshotServer(source, new SnapshotIntegrity(source))
            .answerRequest(type, request.nioBuffer(), () -> {});
    request.release();
    byte[] response = new byte[Long.BYTES + body.remaining()];
    body.get(response, Long.BYTES, body.remaining());
    return response;
  }
}
