package org.offpay.ledgerclient.document;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.io.FileIo;

class ForeignCachesTest {
  @TempDir Path directory;
  @TempDir Path dataDirectory;

  @Test
  void renameFiles_anotherInitialKeyRing_setsAsideOnlyTheEarlierCaches() throws IOException {
    Path ringFile = Files.writeString(directory.resolve("key-ring.json"), "old cluster");
    renameFiles(dataDirectory, false);
    Path cache = Files.writeString(dataDirectory.resolve("topology.cache.json"), "version 3");
    renameFiles(dataDirectory, false);
    assertThat(cache).exists();

    Files.writeString(ringFile, "restored cluster");
    renameFiles(dataDirectory, true);
    assertThat(cache).doesNotExist();

    Files.writeString(cache, "version 1");
    renameFiles(dataDirectory, true);
    assertThat(cache).exists();
  }

  @ParameterizedTest
  @CsvSource({"false, 1000, true", "true, 1000, false", "true, 3000, true"})
  void renameFiles_directoryOfAnEarlierRelease_keepsCachesUnlessTheyPrecedeARestore(
      boolean isRestored, long cacheMillis, boolean isKept) throws IOException {
    Files.setLastModifiedTime(
        Files.writeString(directory.resolve("key-ring.json"), "ring"), FileTime.fromMillis(2_000));
    Path cache = Files.writeString(dataDirectory.resolve("policy.cache.json"), "version 3");
    Files.setLastModifiedTime(cache, FileTime.fromMillis(cacheMillis));

    renameFiles(dataDirectory, isRestored);

    assertThat(Files.exists(cache)).isEqualTo(isKept);
  }

  @Test
  void renameFiles_restoredDirectoryCopiedOverTheOldOne_setsAsideTheCache(
      @TempDir Path restoredDirectory) throws IOException {
    Path ringFile = Files.writeString(directory.resolve("key-ring.json"), "old cluster");
    renameFiles(dataDirectory, false);
    Files.writeString(ringFile, "restored cluster");
    renameFiles(restoredDirectory, true);
    Path cache = Files.writeString(dataDirectory.resolve("topology.cache.json"), "version 3");
    for (Path file : FileIo.listDirectory(restoredDirectory)) {
      Files.copy(file, dataDirectory.resolve(file.getFileName()), REPLACE_EXISTING);
    }

    renameFiles(dataDirectory, true);

    assertThat(cache).doesNotExist();
  }

  private void renameFiles(Path cacheDirectory, boolean isRestored) throws IOException {
    byte[] owner = Files.readAllBytes(directory.resolve("key-ring.json"));
    ForeignCaches.renameFiles(directory, cacheDirectory, owner, () -> isRestored);
  }
}
