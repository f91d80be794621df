package org.offpay.ledgerclient.document;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.crypto.Sha256;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside the document caches that another cluster left in a directory. A restore restarts the
 * versions, so they would hide the restored cluster's documents.
 */
public final class ForeignCaches {
  private static final Logger logger = LoggerFactory.getLogger(ForeignCaches.class);

  /** The owner is in the file's name, so that copying another directory over it hides nothing. */
  private static final String OWNER_PREFIX = "cache-owner-";

  private static final int OWNER_DIGEST_BYTES = 8;

  private ForeignCaches() {}

  /**
   * Call it before any cache is read. Several processes may do so at once.
   *
   * @param directory has the initial key ring if {@code isRestored} returns true
   * @param owner identifies the cluster, and differs after a restore
   */
  public static void renameFiles(
      Path directory, Path cacheDirectory, byte[] owner, BooleanSupplier isRestored)
      throws IOException {
    DurableFiles.createDirectories(cacheDirectory);
    Path ownerFile =
        cacheDirectory.resolve(
            OWNER_PREFIX
                + HexFormat.of().formatHex(Sha256.computeDigest(owner), 0, OWNER_DIGEST_BYTES));
    List<Path> foreignOwnerFiles = listFiles(cacheDirectory, OWNER_PREFIX + "*");
    if (foreignOwnerFiles.remove(ownerFile) && foreignOwnerFiles.isEmpty()) {
      return;
    }
    Path ringFile =
        FileNames.getInitialDocumentFile(directory, DocumentType.OPAQUE_KEY_RING.name());
    String pattern = FileNames.getDocumentCacheFile(Path.of(""), "*").toString();
    for (Path cache : listFiles(cacheDirectory, pattern)) {
      try {
        // Releases before 0.7.0 recorded no owner.
        if (!foreignOwnerFiles.isEmpty()
            || (isRestored.getAsBoolean() && isOlder(cache, ringFile))) {
          logger.warn("Ignoring {}, which is not known to belong to this cluster", cache);
          DurableFiles.rename(cache, cache.resolveSibling(cache.getFileName() + ".foreign"));
        }
      } catch (NoSuchFileException e) {
        logger.debug("Another process has renamed {}", cache);
      }
    }
    if (Files.isWritable(cacheDirectory)) {
      replaceOwner(ownerFile, foreignOwnerFiles);
    }
  }

  private static void replaceOwner(Path ownerFile, List<Path> foreignOwnerFiles) {
    try {
      Files.write(ownerFile, new byte[0]);
      for (Path file : foreignOwnerFiles) {
        Files.deleteIfExists(file);
      }
      DurableFiles.syncParent(ownerFile);
    } catch (IOException e) {
      logger.error("Cannot write {}: {}", ownerFile, e.toString());
    }
  }

  private static boolean isOlder(Path file, Path otherFile) throws IOException {
    return Files.getLastModifiedTime(file).compareTo(Files.getLastModifiedTime(otherFile)) < 0;
  }

  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> matches = Files.newDirectoryStream(directory, pattern)) {
      matches.forEach(files::add);
    }
    return files;
  }
}
