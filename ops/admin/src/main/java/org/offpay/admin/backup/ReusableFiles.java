package org.offpay.admin.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.backup.BackupManifest.BackupFile;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of an earlier base that are still intact, to which a new one links instead of
 * downloading them. Reading them first keeps damage at rest from spreading to every later base.
 */
final class ReusableFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReusableFiles.class);

  private record Key(int shard, BackupFile file) {}

  private final Map<Key, Path> paths = new ConcurrentHashMap<>();

  ReusableFiles(@Nullable BaseBackup previous) throws IOException {
    if (previous != null) {
      ShardTasks.runAll(
          previous.manifest().shards().size(),
          Runtime.getRuntime().availableProcessors(),
          shard -> {
            addShard(previous, shard);
            return shard;
          });
    }
  }

  boolean contains(int shard, BackupFile file) {
    return paths.containsKey(new Key(shard, file));
  }

  /** Creates {@code target} as a hard link or, on a volume without those, as a copy. */
  void reuseFile(int shard, BackupFile file, Path target) throws IOException {
    Path source = requireNonNull(paths.get(new Key(shard, file)));
    DurableFiles.createDirectories(requireNonNull(target.getParent()));
    try {
      Files.createLink(target, source);
    } catch (FileSystemException | UnsupportedOperationException e) {
      DurableFiles.sync(Files.copy(source, target));
    }
  }

  private void addShard(BaseBackup previous, int shard) {
    Path directory = previous.getShardDirectory(shard);
    for (BackupFile expected : previous.manifest().shards().get(shard).files()) {
      try {
        BackupFile actual = BackupFile.readFile(directory, expected.name());
        if (!expected.matches(actual)) {
          throw new IOException("its size or checksum differs");
        }
        paths.put(new Key(shard, actual), directory.resolve(actual.name()));
      } catch (IOException e) {
        LOGGER.error(
            "{} is damaged, and is not reused: {}",
            directory.resolve(expected.name()),
            e.toString());
      }
    }
  }
}
