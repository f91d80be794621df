package org.offpay.cli.common;

import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import picocli.CommandLine.Option;

/** The {@code --cluster} option of the commands that act on an existing cluster. */
public final class ClusterOption {
  /** Where {@code init} and {@code cluster up} write, and other commands look, by default. */
  public static final String DEFAULT_DIRECTORY = "offpay-cluster";

  @Option(
      names = "--cluster",
      paramLabel = "CONFIG",
      defaultValue = "${env:OFFPAY_CLUSTER:-" + DEFAULT_DIRECTORY + "}",
      description =
          "The cluster.json file, or its directory (default: the OFFPAY_CLUSTER variable, or ./"
              + DEFAULT_DIRECTORY
              + ").")
  private Path path = Path.of(DEFAULT_DIRECTORY);

  /** Returns the absolute path of an existing {@code cluster.json}. */
  public Path getConfigFile() {
    return resolveConfigFile(path);
  }

  /** Returns the existing {@code cluster.json} that {@code path} names or contains. */
  public static Path resolveConfigFile(Path path) {
    Path file = Files.isDirectory(path) ? path.resolve("cluster.json") : path;
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "no cluster configuration at "
              + file
              + ": pass --cluster, or create a cluster with 'offpay cluster up' or 'offpay init'");
    }
    return file.toAbsolutePath().normalize();
  }

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(getConfigFile());
  }

  /** Connects to the nodes with the operator's credentials. */
  public ClusterAdmin connectAdmin() {
    return ClusterAdmin.connect(getDirectory());
  }
}
