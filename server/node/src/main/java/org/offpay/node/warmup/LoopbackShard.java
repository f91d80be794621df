package org.offpay.node.warmup;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.consensus.RaftHost;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.node.replica.ReplicaDirectory;
import org.offpay.node.replica.ReplicaResources;
import org.offpay.node.replica.ShardReplica;
import org.offpay.node.replica.TimeLowerBound;
import org.offpay.node.verdict.VerdictResources;
import org.offpay.protocol.Allowance;
import org.offpay.storage.StoreLimits;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Transport;

/**
 * A throwaway shard whose leader and follower both run in this process. They replicate over private
 * TLS connections that accept only this node's own identity.
 */
public final class LoopbackShard implements Closeable {
  private static final List<Integer> MEMBER_IDS = List.of(0, 1);

  /** Closed in reverse order of opening. */
  private final Deque<Closeable> components = new ArrayDeque<>();

  private final List<ShardReplica> replicas = new ArrayList<>();

  public void startReplicas(
      TlsCredentials credentials,
      Identity self,
      ReplicaResources resources,
      VerdictResources verdictResources,
      Path directory)
      throws IOException {
    Transport transport = Transport.createLoopback(credentials, self);
    components.push(transport::close);
    List<RpcServer> servers = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int memberId : MEMBER_IDS) {
      RpcServer server =
          transport.listen(new Address(InetAddress.getLoopbackAddress().getHostAddress(), 0));
      components.push(server::close);
      servers.add(server);
      nodes.add(
          new Topology.Node(memberId, server.getAddress(), "loopback", server.getAddress().port()));
    }
    Topology.Shard shard = new Topology.Shard(0, MEMBER_IDS, 0, Topology.ShardState.ACTIVE);
    Topology topology = new Topology(1, nodes, List.of(), List.of(shard), List.of());
    ShardClient client = new ShardClient(transport, topology, Map.of());
    components.push(client::close);
    NodeLinks links = new NodeLinks(transport, topology, Map.of());
    components.push(links::close);
    for (int memberId : MEMBER_IDS) {
      RaftHost host = RaftHost.createLoopback(memberId, servers.get(memberId), links, self);
      Path path = Files.createDirectories(directory.resolve("member-" + memberId));
      ShardReplica replica =
          new ShardReplica(
              0,
              topology,
              new ReplicaDirectory(path),
              host,
              client,
              resources,
              verdictResources,
              new TimeLowerBound(),
              () -> new SetExpiryMargin(0, Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS),
              StoreLimits.DEFAULT);
      components.push(replica::close);
      replicas.add(replica);
    }
  }

  /** Returns the preferred leader once it leads, after which leadership stays with it. */
  public Optional<ShardReplica> findLeader() {
    return Optional.of(replicas.get(0)).filter(replica -> replica.getGroup().isLeader());
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(components.toArray(Closeable[]::new));
  }
}
