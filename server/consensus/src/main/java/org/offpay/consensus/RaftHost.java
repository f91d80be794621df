package org.offpay.consensus;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.network.LinkNetwork;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.consensus.recovery.RecoveryRecords;
import org.offpay.consensus.replica.HostEnvironment;
import org.offpay.consensus.replica.Replica;
import org.offpay.consensus.replica.ReplicaStorage;
import org.offpay.consensus.replica.ScrubRateLimiter;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Service;

/** Runs the Raft replicas of one node and routes the messages of other nodes to them. */
public final class RaftHost implements AutoCloseable {
  /** No shard has this id, so the log lines of a warm-up cannot be mistaken for a shard's. */
  private static final int LOOPBACK_GROUP_ID = -1;

  private final HostEnvironment environment;
  private final IntFunction<Identity> nodeIdentities;
  private final UnaryOperator<GroupOptions> optionsMapper;
  private final Map<Integer, Replica<?>> replicas = new ConcurrentHashMap<>();
  private final Map<Integer, RepairCounters> repairCounters = new ConcurrentHashMap<>();
  private final ScrubRateLimiter scrubRateLimiter = new ScrubRateLimiter(System.nanoTime());
  private volatile CompletableFuture<?> readiness = CompletableFuture.completedFuture(null);

  /** Registers the Raft and recovery services, which only nodes may call, on {@code server}. */
  public RaftHost(HostOptions options, RpcServer server, NodeLinks links) {
    this(
        new HostEnvironment(
            options.nodeId(),
            new LinkNetwork(links),
            new MemberClocks(options.nodeId(), options.clock()),
            Disk.SYSTEM,
            () -> RecoveryRecords.createClusterDirectory(options.clusterId()),
            server::getRelayedGatewayShare,
            server::findGatewayRoundTripMillis));
    registerServices(server);
  }

  RaftHost(HostEnvironment environment) {
    this(environment, Identity::ofNode, UnaryOperator.identity());
  }

  private RaftHost(
      HostEnvironment environment,
      IntFunction<Identity> nodeIdentities,
      UnaryOperator<GroupOptions> optionsMapper) {
    this.environment = environment;
    this.nodeIdentities = nodeIdentities;
    this.optionsMapper = optionsMapper;
  }

  /**
   * Returns a host for one member of a warm-up's group. It accepts only {@code self} as a caller,
   * and its log is not durable.
   */
  public static RaftHost createLoopback(
      int memberId, RpcServer server, NodeLinks links, Identity self) {
    RaftHost host =
        new RaftHost(
            new HostEnvironment(
                memberId,
                new LinkNetwork(links),
                new MemberClocks(memberId, InstantSource.system()),
                Disk.VOLATILE,
                () -> null,
                () -> 0,
                OptionalLong::empty),
            senderId -> self,
            options ->
                new GroupOptions(
                    LOOPBACK_GROUP_ID,
                    options.directory(),
                    options.membership(),
                    /* isNewGroup= */ true));
    host.registerServices(server);
    return host;
  }

  private void registerServices(RpcServer server) {
    server.register(Service.RAFT, this::handleCall);
    server.register(Service.RECOVERY, this::handleCall);
    server.addDisconnectListener(this::handleDisconnect);
  }

  /**
   * Deletes this machine's recovery records of a cluster whose nodes are stopped. Its replicas then
   * start as after a reboot.
   */
  public static void deleteRecoveryRecords(String clusterId) throws IOException {
    RecoveryRecords.deleteClusterDirectory(clusterId);
  }

  /**
   * Creates the files of a replica of a new group, whose state is the snapshot in {@code
   * filesDirectory}. Call it with the same files for every member before the group first starts.
   *
   * @param directory the later {@link GroupOptions#directory}; it must not hold a replica
   */
  public static void restoreReplica(Path directory, Membership membership, Path filesDirectory)
      throws IOException {
    ReplicaStorage.restoreFiles(directory, Members.of(membership.nodeIds()), filesDirectory);
  }

  /** Starts a replica. It verifies its disk, recovers and loads its snapshot in the background. */
  public synchronized <P extends Proposal> RaftGroup<P> startGroup(
      GroupOptions requestedOptions, ReplicatedStateMachine<P> stateMachine) {
    GroupOptions options = optionsMapper.apply(requestedOptions);
    Replica<?> previous = replicas.get(options.groupId());
    if (previous != null && !previous.isTerminated()) {
      throw new IllegalStateException("group " + options.groupId() + " is already running");
    }
    Replica<P> replica =
        new Replica<>(
            environment,
            options,
            stateMachine,
            scrubRateLimiter,
            getRepairCounters(options.groupId()),
            () -> readiness.isDone() && stateMachine.acceptsLeadership());
    replicas.put(options.groupId(), replica);
    replica.start();
    return replica;
  }

  public RepairCounters getRepairCounters(int groupId) {
    return repairCounters.computeIfAbsent(groupId, unused -> new RepairCounters());
  }

  /** Until then the replicas lead only if they win an election, not by a transfer. */
  public void declineLeadershipUntil(CompletableFuture<?> readiness) {
    this.readiness = readiness;
  }

  /** Makes leadership follow the capacity that {@code loadSource} gives. It must not block. */
  public void setLoadSource(Supplier<LeaderLoad> loadSource) {
    environment.loadExchange().setLoadSource(loadSource);
  }

  /** Closes every replica. */
  @Override
  public synchronized void close() {
    replicas.values().forEach(Replica::close);
  }

  void handleDisconnect(Identity caller) {
    replicas.values().forEach(replica -> replica.handleDisconnect(caller));
  }

  CompletableFuture<byte[]> handleCall(Identity caller, ByteBuf request) {
    RequestHeader header = RequestHeader.readFrom(request);
    if (!caller.equals(nodeIdentities.apply(header.senderId()))) {
      throw new RpcException(
          RpcException.Reason.FORBIDDEN, caller + " may not send as node " + header.senderId());
    }
    if (header.type() == MessageType.REPORT_LOAD) {
      return CompletableFuture.completedFuture(environment.loadExchange().answerPoll());
    }
    Replica<?> replica = replicas.get(header.groupId());
    if (replica == null) {
      throw new RpcException(
          RpcException.Reason.UNREACHABLE,
          "node " + environment.nodeId() + " has no replica of group " + header.groupId());
    }
    return replica.handleRequest(header, request);
  }
}
