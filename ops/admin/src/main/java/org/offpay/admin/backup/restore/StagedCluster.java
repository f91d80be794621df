package org.offpay.admin.backup.restore;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.FileNames;
import org.offpay.io.DirectoryLock;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;

/**
 * A cluster directory whose files appear in the target directory only once all are complete. It is
 * inside the target, which may be a mount point.
 */
final class StagedCluster implements Closeable {
  private static final String STAGING_NAME = ".incomplete";

  private final Path targetDirectory;
  private final DirectoryLock lock;
  private final ClusterDirectory directory;

  /** Deletes what an interrupted restore has left. */
  StagedCluster(Path targetDirectory) throws IOException {
    this.targetDirectory = targetDirectory;
    requireUnused(targetDirectory);
    Path stagingDirectory = targetDirectory.resolve(STAGING_NAME);
    lock =
        DirectoryLock.acquire(stagingDirectory, "another restore is writing to " + targetDirectory);
    directory = ClusterDirectory.of(stagingDirectory.resolve("cluster"));
    FileUtils.deleteDirectory(directory.getPath().toFile());
  }

  /** Throws if {@code targetDirectory} holds more than the staging directory. */
  static void requireUnused(Path targetDirectory) throws IOException {
    Path stagingDirectory = targetDirectory.resolve(STAGING_NAME);
    if (!Files.exists(stagingDirectory)
        || Files.exists(ClusterDirectory.of(targetDirectory).configFile())) {
      ClusterProvisioner.requireEmpty(targetDirectory);
    } else if (!FileIo.listContent(targetDirectory).equals(List.of(stagingDirectory))) {
      throw new IOException(
          targetDirectory
              + " is not empty, and holds a part of an interrupted restore: start none of its servers, and use an empty directory");
    }
  }

  /** Returns a directory on the target's volume for temporary files. */
  Path getWorkDirectory() {
    return targetDirectory.resolve(STAGING_NAME);
  }

  ClusterDirectory getDirectory() {
    return directory;
  }

  /** Moves each complete subdirectory to the target, and then {@code cluster.json}. */
  void publishFiles() throws IOException {
    requireUnused(targetDirectory);
    for (Path child : FileIo.listDirectory(directory.getPath())) {
      if (!child.equals(directory.configFile())) {
        Files.move(child, targetDirectory.resolve(child.getFileName()));
      }
    }
    DurableFiles.rename(directory.configFile(), targetDirectory.resolve(FileNames.CLUSTER_CONFIG));
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      FileUtils.deleteDirectory(directory.getPath().toFile());
    }
    FileUtils.deleteDirectory(targetDirectory.resolve(STAGING_NAME).toFile());
  }
}
