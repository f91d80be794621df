package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.network.GroupChannel;

/**
 * Presents a {@link SnapshotStore} to the library, which decides when a snapshot is saved, sent and
 * loaded. The library's own storage neither syncs nor verifies the files.
 */
public final class JraftSnapshotStorage implements SnapshotStorage {
  /** Receives the last entry of each snapshot once it is durable. */
  public interface TailListener {
    void setSnapshotTail(EntryId lastEntryId) throws IOException;
  }

  private final VerifiedFiles verifiedFiles = new VerifiedFiles();
  private final SnapshotStore store;
  private final SnapshotIntegrity integrity;
  private final GroupChannel channel;
  private final Executor workers;
  private final BooleanSupplier isLogEmpty;
  private final TailListener tailListener;
  private final FailureHandler failureHandler;

  public JraftSnapshotStorage(
      SnapshotStore store,
      SnapshotIntegrity integrity,
      GroupChannel channel,
      Executor workers,
      BooleanSupplier isLogEmpty,
      TailListener tailListener,
      FailureHandler failureHandler) {
    this.store = store;
    this.integrity = integrity;
    this.channel = channel;
    this.workers = workers;
    this.isLogEmpty = isLogEmpty;
    this.tailListener = tailListener;
    this.failureHandler = failureHandler;
  }

  @Override
  public @Nullable SnapshotWriter create() {
    try {
      Path filesDirectory = store.prepareSave();
      return new JraftSnapshotWriter(
          filesDirectory, (meta, checksums) -> finishSave(filesDirectory, meta, checksums));
    } catch (IOException e) {
      failureHandler.failReplica(e);
      return null;
    }
  }

  @Override
  public @Nullable SnapshotReader open() {
    StoredSnapshot snapshot = store.retainLatest();
    return snapshot == null ? null : createReader(snapshot, () -> store.releaseSnapshot(snapshot));
  }

  /** Starts a download from {@code uri}, which is {@code leader_id/snapshot_index}. */
  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    String[] parts = uri.split("/", 2);
    Copier copier = new Copier(Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
    copier.start();
    return copier;
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("the library calls only startToCopyFrom");
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return true;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {
    throw new UnsupportedOperationException("a download bounds its own outstanding chunks");
  }

  @Override
  public void shutdown() {}

  private void finishSave(Path filesDirectory, SnapshotMeta meta, Map<Path, Long> knownChecksums)
      throws IOException {
    EntryId lastEntryId = new EntryId(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    boolean isSaved =
        failureHandler.runOrFail(
            () -> {
              store.finishSave(filesDirectory, lastEntryId, Members.from(meta), knownChecksums);
              tailListener.setSnapshotTail(lastEntryId);
            });
    if (!isSaved) {
      throw new IOException("cannot save the snapshot at " + lastEntryId);
    }
  }

  private SnapshotReader createReader(StoredSnapshot snapshot, Runnable onClose) {
    String uri = channel.getNodeId() + "/" + snapshot.getIndex();
    return new JraftSnapshotReader(snapshot, uri, onClose);
  }

  private final class Copier extends SnapshotCopier {
    private final RemoteSnapshot source;
    private final CountDownLatch completion = new CountDownLatch(1);

    Copier(int leaderId, long snapshotIndex) {
      source = new RemoteSnapshot(channel, leaderId, snapshotIndex, new CompletableFuture<>());
    }

    @Override
    public void start() {
      workers.execute(this::runDownload);
    }

    private void runDownload() {
      try {
        if (store.getLastEntryId().index() != source.index()) {
          downloadSnapshot();
          tailListener.setSnapshotTail(store.getLastEntryId());
        }
      } catch (IOException e) {
        failureHandler.failReplica(e);
        setError(RaftError.EIO, "%s", e);
      } catch (RuntimeException e) {
        setError(RaftError.EAGAIN, "%s", e);
      } finally {
        completion.countDown();
      }
    }

    /**
     * A replica that has acknowledged entries may be one of the two that hold them, so it replaces
     * them only with files that it has. An empty one gives nothing up by deferring all shared
     * files.
     */
    private void downloadSnapshot() throws IOException {
      boolean isEmpty = store.getLatest() == null && isLogEmpty.getAsBoolean();
      Path filesDirectory = store.prepareDownload();
      SnapshotOffer offer = source.readOffer();
      new SnapshotDownload(store, source)
          .downloadFiles(
              offer.manifest(),
              file -> isEmpty || !offer.hasFile(file),
              filesDirectory,
              verifiedFiles,
              (local, file) ->
                  !integrity.isDamaged(file)
                      || (store.isShared(file)
                          && Files.exists(local.getFilesDirectory().resolve(file.name()))));
      integrity.findMissingFiles(filesDirectory, offer.manifest());
      store.publishSnapshot(filesDirectory, offer.manifest());
    }

    @Override
    public void join() throws InterruptedException {
      completion.await();
    }

    /** The library never closes this reader, and saves no snapshot until it has been loaded. */
    @Override
    public @Nullable SnapshotReader getReader() {
      return isOk() ? createReader(requireNonNull(store.getLatest()), () -> {}) : null;
    }

    @Override
    public void cancel() {
      source.cancellation().completeExceptionally(new IOException("the download was cancelled"));
    }

    @Override
    public void close() {}
  }
}
