package org.offpay.consensus.log;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.EntryId;

class LogTailFileTest {
  @Test
  void setTail_powerLossRightAfterAnIncrease_keepsTheId(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("tail");
    Path syncedCopy = directory.resolve("synced");
    Disk disk = channel -> Files.copy(file, syncedCopy, REPLACE_EXISTING);
    try (LogTailFile tailFile = new LogTailFile(file, disk)) {
      tailFile.setTail(new EntryId(1, 1));
      tailFile.setTail(new EntryId(2, 2));
    }

    try (LogTailFile afterPowerLoss = new LogTailFile(syncedCopy, Disk.VOLATILE)) {
      assertThat(afterPowerLoss.findTail()).contains(new EntryId(2, 2));
    }
  }
}
