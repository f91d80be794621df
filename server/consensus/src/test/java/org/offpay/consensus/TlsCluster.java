package org.offpay.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.testsupport.TestAuthority;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Transport;

/** Three hosts as in production: mutual TLS on the loopback interface, fsync and tmpfs records. */
final class TlsCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;

  final List<RaftHost> hosts = new ArrayList<>();
  private final List<Transport> transports = new ArrayList<>();
  private final String clusterId = UUID.randomUUID().toString();
  private final Path directory;

  TlsCluster(Path directory) throws IOException {
    this.directory = directory;
    TestAuthority authority = new TestAuthority();
    List<RpcServer> servers = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int id = 0; id < NODE_COUNT; id++) {
      Path credentials = directory.resolve("credentials-" + id);
      authority.writeCredentials(credentials, Identity.ofNode(id).toSubject());
      transports.add(new Transport(TlsCredentials.load(credentials), 1));
      servers.add(transports.get(id).listen(new Address("127.0.0.1", 0)));
      nodes.add(new Topology.Node(id, servers.get(id).getAddress(), "zone", 1));
    }
    Topology.Shard shard = new Topology.Shard(0, List.of(0, 1, 2), 0, Topology.ShardState.ACTIVE);
    Topology topology = new Topology(1, nodes, List.of(), List.of(shard), List.of());
    for (int id = 0; id < NODE_COUNT; id++) {
      NodeLinks links = new NodeLinks(transports.get(id), topology, Map.of());
      hosts.add(
          new RaftHost(
              new HostOptions(clusterId, id, InstantSource.system()), servers.get(id), links));
    }
  }

  /** The preferred leader of a group is {@code groupId % NODE_COUNT}. */
  GroupOptions createOptions(int nodeId, int groupId) {
    List<Integer> nodeIds =
        IntStream.range(0, NODE_COUNT).mapToObj(i -> (groupId + i) % NODE_COUNT).toList();
    Path groupDirectory = directory.resolve("node-" + nodeId).resolve("group-" + groupId);
    return new GroupOptions(
        groupId, groupDirectory, new Membership(nodeIds), /* isNewGroup= */ true);
  }

  void deleteRecoveryRecords() throws IOException {
    RaftHost.deleteRecoveryRecords(clusterId);
  }

  @Override
  public void close() throws IOException {
    hosts.forEach(RaftHost::close);
    transports.forEach(Transport::close);
    deleteRecoveryRecords();
  }
}
