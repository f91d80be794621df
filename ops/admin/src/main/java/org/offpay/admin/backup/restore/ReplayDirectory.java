package org.offpay.admin.backup.restore;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.offpay.io.DirectoryLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A locked temporary directory. If its process is killed, the next one beside it deletes it. */
final class ReplayDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayDirectory.class);
  private static final String PREFIX = "offpay-replay-";

  /** Created after the lock is held, and never by the releases that took none. */
  private static final String CONTENT_NAME = "shards";

  private final Path path;
  private final DirectoryLock lock;

  ReplayDirectory(Path parentDirectory) throws IOException {
    path = Files.createTempDirectory(parentDirectory, PREFIX);
    lock = DirectoryLock.acquire(path, path + " is in use");
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parentDirectory, PREFIX + "*")) {
      siblings.forEach(this::deleteIfAbandoned);
    }
    Files.createDirectory(path.resolve(CONTENT_NAME));
  }

  Path getShardDirectory(int shard) {
    return path.resolve(CONTENT_NAME).resolve("shard-" + shard);
  }

  private void deleteIfAbandoned(Path sibling) {
    try {
      if (Files.isDirectory(sibling.resolve(CONTENT_NAME))
          && !Files.isSymbolicLink(sibling)
          && Files.getOwner(sibling, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        DirectoryLock.acquire(sibling, "it is in use").close();
        FileUtils.deleteDirectory(sibling.toFile());
      }
    } catch (IOException e) {
      LOGGER.debug("Keeping {}: {}", sibling, e.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      FileUtils.deleteDirectory(path.resolve(CONTENT_NAME).toFile());
    }
    FileUtils.deleteDirectory(path.toFile());
  }
}
