package org.offpay.ledgerclient.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.DocumentType;

class DocumentCacheTest {
  @Test
  void readDocument_unreadableFile_isSetAside(@TempDir Path directory) throws IOException {
    // A directory opens like a file, and then fails every read.
    DocumentCache cache = new DocumentCache(Files.createDirectory(directory.resolve("cache")));

    assertThat(cache.readDocument(DocumentType.TOPOLOGY)).isEmpty();
    assertThat(directory.resolve("cache.corrupt")).exists();
  }
}
