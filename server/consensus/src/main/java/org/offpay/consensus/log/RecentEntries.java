package org.offpay.consensus.log;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last entries of the log. The library drops an entry from memory once it is applied, then
 * reads all of it back to learn its term or to send it to the slower follower. The log bypasses the
 * page cache, so that would be a read from the device.
 */
final class RecentEntries {
  private static final long MAX_BYTES = 16 << 20;

  /** The open logs of a process share this much of its heap. */
  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final Set<RecentEntries> OPEN_INSTANCES = ConcurrentHashMap.newKeySet();

  private final Map<Long, LogEntry> entries = new HashMap<>();
  private long firstIndex;
  private long sizeBytes;

  synchronized void addEntries(List<LogEntry> appended) {
    if (entries.isEmpty()) {
      firstIndex = appended.get(0).getId().getIndex();
      OPEN_INSTANCES.add(this);
    }
    for (LogEntry entry : appended) {
      entries.put(entry.getId().getIndex(), entry);
      sizeBytes += entry.estimatedSize();
    }
    long maxBytes = Math.min(MAX_BYTES, MAX_TOTAL_BYTES / Math.max(1, OPEN_INSTANCES.size()));
    while (sizeBytes > maxBytes && entries.size() > 1) {
      sizeBytes -= requireNonNull(entries.remove(firstIndex++)).estimatedSize();
    }
  }

  synchronized @Nullable LogEntry findEntry(long index) {
    return entries.get(index);
  }

  synchronized void clear() {
    OPEN_INSTANCES.remove(this);
    entries.clear();
    sizeBytes = 0;
  }
}
