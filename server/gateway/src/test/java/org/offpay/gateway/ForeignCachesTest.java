package org.offpay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForeignCachesTest {
  @TempDir Path directory;
  @TempDir Path dataDirectory;

  @Test
  void renameFiles_anotherInitialKeyRing_setsAsideOnlyTheEarlierCaches() throws IOException {
    Path ringFile = Files.writeString(directory.resolve("key-ring.json"), "old cluster");
    ForeignCaches.renameFiles(directory, dataDirectory, false);
    Path cache = Files.writeString(dataDirectory.resolve("topology.cache.json"), "version 3");
    ForeignCaches.renameFiles(directory, dataDirectory, false);
    assertThat(cache).exists();

    Files.writeString(ringFile, "restored cluster");
    ForeignCaches.renameFiles(directory, dataDirectory, true);
    assertThat(cache).doesNotExist();

    Files.writeString(cache, "version 1");
    ForeignCaches.renameFiles(directory, dataDirectory, true);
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

    ForeignCaches.renameFiles(directory, dataDirectory, isRestored);

    assertThat(Files.exists(cache)).isEqualTo(isKept);
  }
}
