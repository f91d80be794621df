package org.offpay.consensus.snapshot;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The library's handle on a stored snapshot. */
final class JraftSnapshotReader extends SnapshotReader {
  private final StoredSnapshot snapshot;
  private final String uri;
  private final Runnable onClose;

  JraftSnapshotReader(StoredSnapshot snapshot, String uri, Runnable onClose) {
    this.snapshot = snapshot;
    this.uri = uri;
    this.onClose = onClose;
  }

  @Override
  public SnapshotMeta load() {
    return snapshot.manifest().toMeta();
  }

  @Override
  public String generateURIForCopy() {
    return uri;
  }

  @Override
  public String getPath() {
    return snapshot.getFilesDirectory().toString();
  }

  @Override
  public Set<String> listFiles() {
    return snapshot.manifest().files().keySet();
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

  @Override
  public void close() {
    onClose.run();
  }
}
