package org.offpay.consensus.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.SnapshotFormat;
import org.offpay.consensus.format.Members;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;

class StoredSnapshotTest {
  private StoredSnapshot snapshot;

  @BeforeEach
  void createSnapshot(@TempDir Path source, @TempDir Path directory) throws IOException {
    Files.writeString(source.resolve("old"), "1234");
    Files.writeString(source.resolve("recent"), "5678");
    SnapshotStore.importSnapshot(directory, Members.of(List.of(1)), source);
    snapshot = StoredSnapshot.open(FileIo.listDirectory(directory).get(0));
    writeOldFile("1234");
  }

  @Test
  void selectFilesToVerify_budgetCoversOneFile_leavesTheOlderOneForLater() throws IOException {
    writeOldFile("0000");

    assertThat(snapshot.selectFilesToVerify(4)).containsExactly("recent");
    assertThatThrownBy(() -> snapshot.getFile("old").verifyIn(snapshot.getFilesDirectory()))
        .isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void selectFilesToVerify_olderFileTruncated_selectsItBeyondTheBudget() throws IOException {
    writeOldFile("12");

    assertThat(snapshot.selectFilesToVerify(4)).containsExactly("recent", "old");
  }

  @Test
  void load_afterFailedSave_keepsOnlyTheLatestSnapshot() throws IOException {
    Path directory = snapshot.directory().getParent();
    SnapshotStore store =
        new SnapshotStore(directory, new SnapshotFormat() {}, Runnable::run, cause -> {});
    Files.writeString(store.prepareSave().resolve("damaged"), "0000");

    store.load();

    assertThat(FileIo.listDirectory(directory)).containsExactly(snapshot.directory());
  }

  private void writeOldFile(String content) throws IOException {
    Path file = Files.writeString(snapshot.getFilesDirectory().resolve("old"), content);
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
  }
}
