package org.offpay.admin.backup.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.backup.PacketCopyFile;
import org.offpay.ledgerclient.admin.PacketCopyListing;

class SavedPacketCopiesTest {
  private static final String NAME = "0_1.copy";

  @TempDir private Path directory;
  private long nowNanos;

  @Test
  void saveFiles_fileGrowsAndIsDeletedDuringADownload_keepsItsLongestContent() throws IOException {
    SavedPacketCopies copies = new SavedPacketCopies(directory, () -> nowNanos);

    saveFile(copies, 1, new byte[] {1});
    saveFile(copies, 2, new byte[] {1, 2});
    saveFile(copies, 3, new byte[0]);

    assertThat(PacketCopyFile.decode(Files.readAllBytes(directory.resolve(NAME))).content())
        .containsExactly(1, 2);
  }

  @Test
  void deleteDecidedFiles_outageOrListedFile_keepsItUntilTheLogHasBeenCurrent() throws IOException {
    saveFile(new SavedPacketCopies(directory, () -> nowNanos), 1, new byte[1]);
    SavedPacketCopies restarted = new SavedPacketCopies(directory, () -> nowNanos);

    advanceMinutes(restarted, 60, false);
    advanceMinutes(restarted, 4, true);
    assertThat(directory.resolve(NAME)).exists();
    saveFile(restarted, 1, new byte[1]);
    advanceMinutes(restarted, 4, true);
    assertThat(directory.resolve(NAME)).exists();
    advanceMinutes(restarted, 1, true);
    assertThat(directory).isEmptyDirectory();
  }

  private void advanceMinutes(SavedPacketCopies copies, int minuteCount, boolean isLogCurrent)
      throws IOException {
    nowNanos += TimeUnit.MINUTES.toNanos(minuteCount);
    copies.deleteDecidedFiles(isLogCurrent);
  }

  private static void saveFile(SavedPacketCopies copies, long listedByteCount, byte[] content)
      throws IOException {
    copies.saveFiles(
        new PacketCopyListing(List.of(new PacketCopyListing.Entry(NAME, listedByteCount))),
        name -> completedFuture(content));
  }
}
