package org.offpay.consensus.snapshot;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.function.IOBiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The library's handle on a snapshot that is being saved. The snapshot consists of whatever the
 * directory holds on close, so files are not registered one by one.
 */
public final class JraftSnapshotWriter extends SnapshotWriter {
  private final Path filesDirectory;
  private final IOBiConsumer<SnapshotMeta, Map<Path, Long>> publisher;
  private volatile Map<Path, Long> knownChecksums = Map.of();

  JraftSnapshotWriter(Path filesDirectory, IOBiConsumer<SnapshotMeta, Map<Path, Long>> publisher) {
    this.filesDirectory = filesDirectory;
    this.publisher = publisher;
  }

  /** Sets the checksums that the state machine computed while it wrote the files. */
  public void setKnownChecksums(Map<Path, Long> checksums) {
    knownChecksums = checksums;
  }

  @Override
  public String getPath() {
    return filesDirectory.toString();
  }

  @Override
  public void close() throws IOException {
    if (isOk()) {
      publisher.accept(getCurrentMeta(), knownChecksums);
    }
  }

  @Override
  public void close(boolean keepDataOnError) throws IOException {
    close();
  }

  /** The library has already passed the same value to {@code setCurrentMeta}. */
  @Override
  public boolean saveMeta(SnapshotMeta meta) {
    return true;
  }

  @Override
  public boolean addFile(String fileName, Message fileMeta) {
    return false;
  }

  @Override
  public boolean removeFile(String fileName) {
    return false;
  }

  @Override
  public Set<String> listFiles() {
    return Set.of();
  }

  @Override
  public @Nullable Message getFileMeta(String fileName) {
    return null;
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
