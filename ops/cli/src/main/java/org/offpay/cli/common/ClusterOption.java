package org.offpay.cli.common;

import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import picocli.CommandLine.Option;

/** The {@code --cluster} option of the commands that act on an existing cluster. */
public final class ClusterOption {
  /** The default of every option that names the cluster, for its description. */
  public static final String DEFAULT_DESCRIPTION =
      " (default: the OFFPAY_CLUSTER variable, or ./offpay-cluster).";

  @Option(
      names = "--cluster",
      paramLabel = "CONFIG",
      description = "The cluster.json file, or its directory" + DEFAULT_DESCRIPTION)
  private Path path = getDefaultPath();

  /** Returns where commands create and find the cluster if no option names it. */
  public static Path getDefaultPath() {
    String variable = System.getenv("OFFPAY_CLUSTER");
    return Path.of(variable == null || variable.isEmpty() ? "offpay-cluster" : variable);
  }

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
