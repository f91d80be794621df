package org.offpay.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.admin.ClusterDirectory;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cluster.config.FileNames;
import picocli.CommandLine.Option;

/** The {@code --directory} option of the commands that may create a cluster directory. */
final class DirectoryOption {
  @Option(
      names = {"--directory", "--cluster"},
      paramLabel = "DIR",
      description = "The cluster directory" + ClusterOption.DEFAULT_DESCRIPTION)
  private Path path = ClusterOption.getDefaultPath();

  /** As for the other commands, the path may also be that of the configuration file. */
  ClusterDirectory getDirectory() {
    return Files.isRegularFile(path) || path.endsWith(FileNames.CLUSTER_CONFIG)
        ? new ClusterDirectory(path)
        : ClusterDirectory.of(path);
  }
}
