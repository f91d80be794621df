package org.offpay.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.log.SegmentedLog;

class SyncTimerTest {
  private static final long WRITE_MILLIS = 50;

  @Test
  void getSustainedMillis_appendsAreSlowBeforeTheirSync_includesTheDelay(@TempDir Path directory)
      throws IOException {
    SyncTimer timer = new SyncTimer(Disk.VOLATILE);
    try (SegmentedLog log = new SegmentedLog(directory, 1 << 20, timer)) {
      log.load(0, entry -> {});
      log.appendEntries(List.of(createSlowEntry(1)));
      log.appendEntries(List.of(createSlowEntry(2)));
    }

    assertThat(timer.getSustainedMillis()).isGreaterThanOrEqualTo(WRITE_MILLIS);
  }

  private static LogEntry createSlowEntry(long index) {
    LogEntry entry =
        new LogEntry(EntryType.ENTRY_TYPE_DATA) {
          @Override
          public ByteBuffer sliceData() {
            return new CompletableFuture<ByteBuffer>()
                .completeOnTimeout(ByteBuffer.allocate(1), WRITE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
          }
        };
    entry.setId(new LogId(index, 1));
    return entry;
  }
}
