package org.offpay.gateway;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.crypto.Sha256;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside the document caches that another cluster left in a gateway's data directory. A restore
 * restarts the versions, so they would hide the restored cluster's documents. The spool stays.
 */
final class ForeignCaches {
  private static final Logger logger = LoggerFactory.getLogger(ForeignCaches.class);
  private static final String OWNER_FILE = "cache-owner";

  private ForeignCaches() {}

  /**
   * Call it before any cache is read. A cluster is identified by its initial key ring in {@code
   * directory}, because each restore generates new keys.
   */
  static void renameFiles(Path directory, Path dataDirectory, boolean isRestored)
      throws IOException {
    Path ringFile =
        FileNames.getInitialDocumentFile(directory, DocumentType.OPAQUE_KEY_RING.name());
    byte[] owner = Sha256.computeDigest(Files.readAllBytes(ringFile));
    Path ownerFile = dataDirectory.resolve(OWNER_FILE);
    boolean hasOwner = Files.exists(ownerFile);
    if (hasOwner && Arrays.equals(Files.readAllBytes(ownerFile), owner)) {
      return;
    }
    DurableFiles.createDirectories(dataDirectory);
    String pattern = FileNames.getDocumentCacheFile(Path.of(""), "*").toString();
    try (DirectoryStream<Path> caches = Files.newDirectoryStream(dataDirectory, pattern)) {
      for (Path cache : caches) {
        // Releases before 0.7.0 recorded no owner.
        boolean precedesRestore =
            isRestored
                && Files.getLastModifiedTime(cache).compareTo(Files.getLastModifiedTime(ringFile))
                    < 0;
        if (hasOwner || precedesRestore) {
          logger.warn("Ignoring {}, which is not known to belong to this cluster", cache);
          DurableFiles.rename(cache, cache.resolveSibling(cache.getFileName() + ".foreign"));
        }
      }
    }
    try {
      DurableFiles.write(ownerFile, owner);
    } catch (IOException e) {
      logger.error("Cannot write {}: {}", ownerFile, e.toString());
    }
  }
}
