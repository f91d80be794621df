package org.offpay.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.recovery.RecoveryRecords;
import org.offpay.consensus.replica.HostEnvironment;
import org.offpay.ledgerclient.shard.ReplicaRole;

/** One node with one replica, an adjustable clock and a disk that can be slow, stall or fail. */
final class TestNode {
  static final int GROUP_ID = 7;

  final int id;
  final Path directory;
  final Gate diskGate = new Gate();
  volatile boolean isDiskFull;
  volatile long syncDelayMillis;
  volatile double relayedGatewayShare;
  volatile long gatewayRoundTripMillis;
  volatile LeaderLoad load = LeaderLoad.IDLE;
  volatile Duration clockOffset = Duration.ZERO;
  volatile NodeProcess process;

  /** Takes effect at the next start. */
  volatile int latestEntryFormat = RaftGroup.FIRST_ENTRY_FORMAT;

  /** The tmpfs of the host on which the node starts next. */
  volatile Path recordDirectory;

  /** What one start of the node creates. */
  record NodeProcess(
      RaftHost host,
      RaftGroup<ValueListStateMachine.Write> group,
      ValueListStateMachine stateMachine) {}

  private final TestReplicaGroup cluster;

  TestNode(TestReplicaGroup cluster, int id, Path directory) {
    this.cluster = cluster;
    this.id = id;
    this.directory = directory;
    recordDirectory = cluster.recordDirectory;
  }

  void start() {
    RaftHost host =
        new RaftHost(
            new HostEnvironment(
                id,
                cluster.network.createEndpoint(id),
                new MemberClocks(id, () -> Instant.now().plus(clockOffset)),
                this::syncData,
                () -> recordDirectory,
                () -> relayedGatewayShare,
                () -> OptionalLong.of(gatewayRoundTripMillis)));
    host.setLoadSource(() -> load);
    cluster.network.attachHost(id, host);
    ValueListStateMachine stateMachine =
        new ValueListStateMachine(latestEntryFormat, directory.resolve("shared"));
    GroupOptions options =
        new GroupOptions(
            GROUP_ID,
            directory,
            cluster.membership,
            /* isNewGroup= */ process == null,
            cluster.snapshotLogBytes,
            cluster.snapshotInterval);
    process = new NodeProcess(host, host.startGroup(options, stateMachine), stateMachine);
  }

  /** Stops the node without letting it send another message. */
  void kill() {
    cluster.network.detachHost(id);
    diskGate.open();
    syncDelayMillis = 0;
    process.stateMachine().applyGate.open();
    process.host().close();
  }

  /** Removes what a reboot removes. */
  void deleteRecoveryRecord() throws IOException {
    for (String suffix : List.of("", ".incarnations", ".shutdown")) {
      Files.deleteIfExists(Path.of(getRecordFile() + suffix));
    }
  }

  Path getRecordFile() {
    return RecoveryRecords.getRecordFile(recordDirectory, id, GROUP_ID);
  }

  /** Stops the node as SIGTERM does. */
  void shutDown() {
    getGroup().startShutdown();
    getGroup().close();
    kill();
  }

  void wipeDisk() throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }

  void saveDiskCopy() throws IOException {
    kill();
    FileUtils.deleteDirectory(getCopyDirectory().toFile());
    PathUtils.copyDirectory(directory, getCopyDirectory());
    start();
  }

  void restoreDiskCopy() throws IOException {
    wipeDisk();
    PathUtils.copyDirectory(getCopyDirectory(), directory);
  }

  List<Path> listFiles(String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("current").resolve(subdirectory))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  CompletableFuture<Void> proposeValue(long value, int entryBytes) {
    ValueListStateMachine.Write write = new ValueListStateMachine.Write();
    getGroup().proposeEntry(ByteBuffer.allocate(entryBytes).putLong(0, value), write);
    return write;
  }

  CompletableFuture<List<Long>> readValues() {
    NodeProcess reader = process;
    return reader.group().awaitReadIndex().thenApply(index -> reader.stateMachine().getValues());
  }

  RaftGroup<ValueListStateMachine.Write> getGroup() {
    return process.group();
  }

  RepairCounters getRepairCounters() {
    return process.host().getRepairCounters(GROUP_ID);
  }

  GroupStatus getStatus() {
    return getGroup().getStatus();
  }

  boolean hasRole(ReplicaRole role) {
    return getStatus().role() == role;
  }

  List<Long> getValues() {
    return process.stateMachine().getValues();
  }

  private Path getCopyDirectory() {
    return directory.resolveSibling("copy-" + id);
  }

  /** No test here loses the page cache, so the real fdatasync would only add time. */
  private void syncData(FileChannel unused) throws IOException {
    diskGate.awaitOpen();
    if (syncDelayMillis > 0) {
      new CompletableFuture<>()
          .completeOnTimeout(this, syncDelayMillis, TimeUnit.MILLISECONDS)
          .join();
    }
    if (isDiskFull) {
      throw new IOException("No space left on device");
    }
  }
}
