package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.cluster.config.Address;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.Distribution;

/** A running {@code offpay backup follow}. Closing it sends SIGKILL. */
public final class FollowerProcess implements AutoCloseable {
  private final PortAllocator ports = new PortAllocator();
  private final MonitoringClient monitoring;
  private final BackupDirectory backup;
  private final Address address;
  private final Process process;

  public FollowerProcess(LocalCluster cluster, Path backupDirectory, String... options)
      throws IOException {
    this(cluster, backupDirectory, Map.of(), options);
  }

  public FollowerProcess(
      LocalCluster cluster,
      Path backupDirectory,
      Map<String, String> environment,
      String... options)
      throws IOException {
    monitoring = cluster.getAdmin().getMonitoring();
    backup = new BackupDirectory(backupDirectory);
    address = ports.allocatePorts(1);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "backup",
                "follow",
                backupDirectory.toString(),
                "--cluster=" + cluster.getDirectory().getPath(),
                "--monitoring-address=" + address));
    arguments.addAll(List.of(options));
    ProcessBuilder builder = Distribution.createProcessBuilder(arguments);
    builder.environment().putAll(environment);
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start();
  }

  /** Waits until the follower reports that it has saved every receipt issued before this call. */
  public void waitUntilSaved() {
    long nowMillis = System.currentTimeMillis();
    TestCluster.waitUntilAsserted(
        () -> assertThat(readSavedUntilMillis()).as("%s", readOutput()).isGreaterThan(nowMillis));
  }

  public long readSavedUntilMillis() throws IOException {
    return backup.findProgress().map(BackupDirectory.Progress::savedUntilMillis).orElse(0L);
  }

  public Address getAddress() {
    return address;
  }

  public String fetchMetrics() {
    return monitoring.fetchMetrics(address).join().orElseThrow();
  }

  public String readOutput() throws IOException {
    return Files.readString(getLogFile());
  }

  private Path getLogFile() {
    return Path.of(backup.path() + ".log");
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
