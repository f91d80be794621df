package org.offpay.consensus.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Reads committed entries for a reader outside the group, for which the log retains nothing. */
public final class CommittedEntries {
  private CommittedEntries() {}

  /** See {@code RaftGroup.readCommittedEntry}. */
  public static Optional<ByteBuffer> readData(JraftLogStorage log, long index) {
    LogEntry entry = log.getEntry(index);
    if (entry == null || entry.getType() == EntryType.ENTRY_TYPE_UNKNOWN) {
      return Optional.empty();
    }
    return Optional.of(
        entry.getType() == EntryType.ENTRY_TYPE_DATA ? entry.sliceData() : ByteBuffer.allocate(0));
  }
}
