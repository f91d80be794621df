package org.offpay.consensus.log;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;

/** Presents a {@link SegmentedLog} to the library, and reports its last entry and its errors. */
public final class JraftLogStorage implements LogStorage {
  /** Receives the last durable entry after the log has grown, and before it shrinks. */
  public interface TailListener {
    void setLogTail(EntryId lastEntryId) throws IOException;
  }

  private final SegmentedLog log;
  private final TailListener tailListener;
  private final FailureHandler failureHandler;
  private final List<ConfigurationEntry> loadedConfigurations;
  private final RecentEntries recentEntries = new RecentEntries();

  public JraftLogStorage(
      SegmentedLog log,
      List<ConfigurationEntry> loadedConfigurations,
      TailListener tailListener,
      FailureHandler failureHandler) {
    this.log = log;
    this.loadedConfigurations = loadedConfigurations;
    this.tailListener = tailListener;
    this.failureHandler = failureHandler;
  }

  /** Returns whether the entries from {@code index} on can be read without disk access. */
  public boolean isInMemory(long index) {
    return index > log.getLastIndex() || recentEntries.findEntry(index) != null;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    loadedConfigurations.forEach(options.getConfigurationManager()::add);
    return true;
  }

  /** The log's owner closes it. */
  @Override
  public void shutdown() {
    recentEntries.clear();
  }

  @Override
  public long getFirstLogIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastIndex();
  }

  /**
   * Returns a placeholder of type {@code ENTRY_TYPE_UNKNOWN} and term 0 for a compacted index. The
   * library checks the index and reads it without a lock in between, and treats null as fatal.
   */
  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry entry = recentEntries.findEntry(index);
    try {
      entry = entry != null ? entry : log.readEntry(index);
    } catch (IOException e) {
      failureHandler.failReplica(e);
      return null;
    }
    return entry != null ? entry : new LogEntry(EntryType.ENTRY_TYPE_UNKNOWN);
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still requires this method.
  public long getTerm(long index) {
    return getEntryId(index).term();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    boolean isDurable =
        failureHandler.runOrFail(
            () -> {
              recentEntries.addEntries(entries);
              EntryId tail = EntryId.from(entries.get(entries.size() - 1).getId());
              log.appendEntries(entries, () -> tailListener.setLogTail(tail));
            });
    return isDurable ? entries.size() : 0;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > log.getLastIndex() + 1) {
      return truncateSuffix(0); // An installed snapshot is ahead of the whole log.
    }
    return failureHandler.runOrFail(() -> log.discardBefore(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return failureHandler.runOrFail(
        () -> {
          tailListener.setLogTail(getEntryId(lastIndexKept));
          recentEntries.clear();
          log.truncateAfter(lastIndexKept);
        });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return truncateSuffix(0);
  }

  private EntryId getEntryId(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? EntryId.NONE : EntryId.from(entry.getId());
  }
}
