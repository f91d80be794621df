package org.offpay.localcluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.FileNames;
import org.offpay.consensus.recovery.RecoveryRecords;
import org.offpay.localcluster.network.ClusterNetwork;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.ParentExitHook;
import org.offpay.localcluster.process.ResourceUsage;
import org.offpay.localcluster.process.ServerProcess;
import org.offpay.localcluster.process.SlowDiskAgent;

/**
 * A cluster of separate processes in a temporary directory, with fault injection that needs no root
 * privileges. Closing it, or the end of this JVM for any reason, kills the processes and deletes
 * the directory. Thread-safe.
 */
public final class LocalCluster implements Closeable {
  /** Writes the files of a new cluster. */
  public interface Provisioning {
    void writeCluster(ClusterDirectory directory, ClusterLayout layout) throws IOException;
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Relative to a server's directory, which is its working directory. */
  private static final Path SYNC_DELAY_FILE = Path.of("fsync-delay");

  private final Deque<Closeable> resources;
  private final LocalClusterOptions options;
  private final ClusterDirectory directory;
  private final LocalServers servers;
  private final Optional<ClusterNetwork> network;
  private final ClusterAdmin admin;

  private LocalCluster(
      LocalClusterOptions options, Provisioning provisioning, Deque<Closeable> resources)
      throws IOException {
    this.resources = resources;
    this.options = options;
    Path path = Files.createTempDirectory("offpay-");
    directory = ClusterDirectory.of(path);
    List<String> cleanUp = List.of("cluster", "down", "--delete", "--directory", path.toString());
    resources.push(ParentExitHook.install(cleanUp)::cancel);
    resources.push(() -> FileUtils.deleteDirectory(path.toFile()));
    PortAllocator ports = new PortAllocator();
    resources.push(ports);
    provisioning.writeCluster(directory, options.createLayout(ports));
    network =
        options.partitionable()
            ? Optional.of(ClusterNetwork.installProxies(directory, ports))
            : Optional.empty();
    network.ifPresent(resources::push);
    servers = new LocalServers(directory, options.capacity(), options.warmedUp());
    resources.push(servers::deleteCluster);
    if (options.slowDisks()) {
      servers.addJavaOption(SlowDiskAgent.createJavaOption(SYNC_DELAY_FILE));
    }
    servers.startAll();
    admin = ClusterAdmin.connect(directory);
    resources.push(admin::close);
  }

  /** Starts a cluster with new keys and an empty ledger, and waits until it is ready. */
  public static LocalCluster start(LocalClusterOptions options) throws IOException {
    return start(options, ClusterProvisioner::createCluster);
  }

  /** Starts the cluster that {@code provisioning} writes, and waits until it is ready. */
  public static LocalCluster start(LocalClusterOptions options, Provisioning provisioning)
      throws IOException {
    Deque<Closeable> resources = new ArrayDeque<>();
    try {
      return new LocalCluster(options, provisioning, resources);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeQuietly(resources);
      throw e;
    }
  }

  /** Returns the directory with {@code cluster.json} and the operator's credentials. */
  public ClusterDirectory getDirectory() {
    return directory;
  }

  /** Returns the operator's connection, which no partition affects. */
  public ClusterAdmin getAdmin() {
    return admin;
  }

  /** Returns the index of the zone of {@code server}. */
  public int getSite(ServerId server) {
    return options.getSite(server);
  }

  public LocalServers getServers() {
    return servers;
  }

  /** Returns the means to partition servers, if the options asked for them. */
  public ClusterNetwork getNetwork() {
    return network.orElseThrow(
        () ->
            new IllegalStateException("partitions need LocalClusterOptions.withPartitionSupport"));
  }

  public Path getDataDirectory(ServerId server) {
    return directory.getServerDirectory(server).resolve(FileNames.DATA_DIRECTORY);
  }

  /** Returns the server's CPU time and peak memory, its killed processes included. */
  public ResourceUsage getResourceUsage(ServerId server) {
    return servers.getProcess(server).getResourceUsage();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killServer(ServerId server) throws IOException {
    servers.getProcess(server).kill();
  }

  /** Starts a killed server again, and does not wait for it. */
  public void startServer(ServerId server) throws IOException {
    servers.startServer(server, List.of());
  }

  public void pauseServer(ServerId server) throws IOException {
    servers.getProcess(server).setPaused(true);
  }

  public void resumeServer(ServerId server) throws IOException {
    servers.getProcess(server).setPaused(false);
  }

  /** Pauses the server for {@code pause} of every {@code period}, until the result is closed. */
  public Closeable startStutter(ServerId server, Duration pause, Duration period)
      throws IOException {
    return servers.getProcess(server).startStutter(pause, period);
  }

  /** Adds {@code delay} to each later fsync of the server, also after a restart. */
  public void setSyncDelay(ServerId server, Duration delay) throws IOException {
    if (!options.slowDisks()) {
      throw new IllegalStateException("a sync delay needs LocalClusterOptions.withSlowDiskSupport");
    }
    SlowDiskAgent.setSyncDelay(
        directory.getServerDirectory(server).resolve(SYNC_DELAY_FILE), delay);
  }

  /** Kills the node and deletes its recovery records, as a power loss does. */
  public void powerOffNode(ServerId node) throws IOException {
    killServer(node);
    Path records = RecoveryRecords.createClusterDirectory(directory.readConfig().clusterId());
    for (int shard = 0;
        records != null && shard < directory.readTopology().shards().size();
        shard++) {
      Files.deleteIfExists(RecoveryRecords.getRecordFile(records, node.index(), shard));
    }
  }

  /** Kills the server and deletes its data. */
  public void wipeDisk(ServerId server) throws IOException {
    killServer(server);
    FileUtils.deleteDirectory(getDataDirectory(server).toFile());
  }

  /**
   * Saves the server's data for {@link #rollBackDisk}. The server is paused meanwhile, so the copy
   * is what a volume snapshot would hold.
   */
  public void saveDiskCopy(ServerId server) throws IOException {
    ServerProcess process = servers.getProcess(server);
    boolean isActive = process.isActive();
    if (isActive) {
      process.setPaused(true);
    }
    try {
      FileUtils.deleteDirectory(getDiskCopy(server).toFile());
      FileUtils.copyDirectory(getDataDirectory(server).toFile(), getDiskCopy(server).toFile());
    } finally {
      if (isActive) {
        process.setPaused(false);
      }
    }
  }

  /** Kills the server and replaces its data with the last {@link #saveDiskCopy}. */
  public void rollBackDisk(ServerId server) throws IOException {
    wipeDisk(server);
    FileUtils.copyDirectory(getDiskCopy(server).toFile(), getDataDirectory(server).toFile());
  }

  /** Waits until the shard has a leader, and returns it. */
  public ServerId waitForLeader(int shardId) {
    return ServerId.ofNode(admin.waitForLeader(shardId, TIMEOUT));
  }

  /**
   * Waits until a gateway is ready, or until a node is ready and each of its replicas has applied
   * what its leader had committed when the node became ready.
   */
  public void waitUntilCaughtUp(ServerId server) {
    servers.waitUntilReady(server);
    if (server.isNode()) {
      admin.waitUntilCaughtUp(server.index(), TIMEOUT);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    Closeable[] newestFirst = resources.toArray(Closeable[]::new);
    resources.clear();
    IOUtils.close(newestFirst);
  }

  private Path getDiskCopy(ServerId server) {
    return directory.getServerDirectory(server).resolve("data-copy");
  }
}
