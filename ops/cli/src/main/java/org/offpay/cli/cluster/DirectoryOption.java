package org.offpay.cli.cluster;

import java.nio.file.Path;
import org.offpay.admin.ClusterDirectory;
import org.offpay.cli.common.ClusterOption;
import picocli.CommandLine.Option;

/** The {@code --directory} option of the commands that may create a cluster directory. */
final class DirectoryOption {
  @Option(
      names = "--directory",
      paramLabel = "DIR",
      defaultValue = ClusterOption.DEFAULT_DIRECTORY,
      description = "The cluster directory (default: ./${DEFAULT-VALUE}).")
  private Path path;

  ClusterDirectory getDirectory() {
    return ClusterDirectory.of(path);
  }
}
