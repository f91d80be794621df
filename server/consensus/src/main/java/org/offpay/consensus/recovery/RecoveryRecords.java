package org.offpay.consensus.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates recovery records. They are in tmpfs and are named after the cluster, node and group, so
 * they survive a process crash and any change to the data directory, but never a reboot.
 */
public final class RecoveryRecords {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryRecords.class);
  private static final Path TMPFS = Path.of("/dev/shm");
  private static final Pattern CLUSTER_ID = Pattern.compile("[\\w-]{1,128}");

  private RecoveryRecords() {}

  /** Returns null if the machine has no usable tmpfs; its replicas then recover at every start. */
  public static @Nullable Path createClusterDirectory(String clusterId) {
    Path directory = getClusterDirectory(clusterId);
    try {
      String type = Files.getFileStore(TMPFS).type();
      if (!type.equals("tmpfs")) {
        throw new IOException(TMPFS + " has file system type " + type + "; expected tmpfs");
      }
      DurableFiles.createDirectories(directory);
      // Any user can create a directory in /dev/shm, and could then replace the records.
      if (!Files.getOwner(getUserDirectory(), LinkOption.NOFOLLOW_LINKS)
          .equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException(getUserDirectory() + " belongs to another user");
      }
      return directory;
    } catch (IOException e) {
      logger.warn(
          "Cannot keep recovery records, so every restart waits for all other members: {}",
          e.toString());
      return null;
    }
  }

  public static void deleteClusterDirectory(String clusterId) throws IOException {
    FileUtils.deleteDirectory(getClusterDirectory(clusterId).toFile());
  }

  public static Path getRecordFile(Path clusterDirectory, int nodeId, int groupId) {
    return clusterDirectory.resolve("node-" + nodeId + "-group-" + groupId);
  }

  private static Path getClusterDirectory(String clusterId) {
    if (!CLUSTER_ID.matcher(clusterId).matches()) {
      throw new IllegalArgumentException(
          "clusterId \"" + clusterId + "\" must match " + CLUSTER_ID);
    }
    return getUserDirectory().resolve(clusterId);
  }

  private static Path getUserDirectory() {
    return TMPFS.resolve("offpay-" + System.getProperty("user.name"));
  }
}
