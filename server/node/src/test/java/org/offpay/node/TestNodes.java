package org.offpay.node;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.NodeConfig;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.MonitoringAccess;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.consensus.RaftHost;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.admin.RecoveryWait;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.node.replica.MemoryBudget;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.WalletId;
import org.offpay.testsupport.TestAuthority;
import org.offpay.transport.Transport;

/**
 * Real nodes in this JVM, with a gateway's and an operator's client. Shards start on nodes 0 to 2.
 */
final class TestNodes implements AutoCloseable {
  static final long TIMEOUT_MILLIS = 90_000;
  private static final String METRICS_TOKEN = "metrics-token";
  private static final List<Integer> INITIAL_REPLICAS = List.of(0, 1, 2);

  final LedgerClient gateway;
  final LedgerClient operator;
  final Map<Integer, MemoryBudget> memoryBudgets = new ConcurrentHashMap<>();
  private final Path directory;
  private final String clusterId = UUID.randomUUID().toString();
  private final PortAllocator ports = new PortAllocator();
  private final List<Transport> transports = new ArrayList<>();
  private final Map<Integer, NodeServer> servers = new ConcurrentHashMap<>();
  private int walletCount;

  TestNodes(Path directory, int nodeCount, int shardCount) throws IOException {
    this.directory = directory;
    List<Topology.Node> nodes = new ArrayList<>();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      NodeConfig config =
          new NodeConfig(
              clusterId, nodeId, ports.allocatePorts(1), ports.allocatePorts(1), Map.of());
      ConfigCodec.write(getDirectory(nodeId).resolve(FileNames.NODE_CONFIG), config);
      MonitoringAccess.of(METRICS_TOKEN, "probe-token").write(getDirectory(nodeId));
      nodes.add(
          new Topology.Node(
              nodeId, config.listenAddress(), "zone", config.monitoringAddress().port()));
    }
    Topology topology =
        new Topology(
            shardCount,
            nodes,
            List.of(),
            IntStream.range(0, shardCount)
                .mapToObj(
                    shard ->
                        new Topology.Shard(
                            shard, INITIAL_REPLICAS, shard, Topology.ShardState.ACTIVE))
                .toList(),
            List.of());
    TestAuthority authority = new TestAuthority();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      authority.writeCredentials(getDirectory(nodeId), Identity.ofNode(nodeId).toSubject());
      ConfigCodec.write(
          FileNames.getInitialDocumentFile(getDirectory(nodeId), Topology.DOCUMENT_NAME), topology);
    }
    gateway = connectClient(authority, Identity.ofGateway(0), topology);
    operator = connectClient(authority, new Identity(Role.OPERATOR, "operator"), topology);
  }

  Path getDirectory(int nodeId) {
    return FileNames.getNodeDirectory(directory, nodeId);
  }

  Path getDataDirectory(int nodeId) {
    return getDirectory(nodeId).resolve("data");
  }

  void launchNodes(int... nodeIds) {
    IntStream.of(nodeIds)
        .parallel()
        .forEach(
            nodeId -> {
              try {
                servers.put(
                    nodeId,
                    NodeServer.start(
                        getDirectory(nodeId),
                        getDataDirectory(nodeId),
                        memoryBudgets.getOrDefault(nodeId, MemoryBudget.detect())));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  /** Gives every member the consent to found {@code shard}. */
  void foundShard(int shard) {
    for (int nodeId : operator.getTopology().getShard(shard).replicas()) {
      NodeAdminClient admin = new NodeAdminClient(operator.getShardClient(), nodeId);
      waitUntil(
          () -> {
            RecoveryWait wait = admin.getRecoveryWait(shard).join();
            if (wait.consent() == RecoveryConsent.FOUND) {
              admin.endRecoveryWait(shard, wait).join();
            }
            return getStatus(nodeId).findReplica(shard).orElseThrow().role()
                != ReplicaRole.RECOVERING;
          });
    }
  }

  void startNodes(int... nodeIds) {
    launchNodes(nodeIds);
    waitUntilReady(nodeIds);
  }

  void waitUntilReady(int... nodeIds) {
    for (int nodeId : nodeIds) {
      waitUntil(() -> fetchMonitoringPage(nodeId, "/ready").equals("ready\n"));
    }
  }

  void stopNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(nodeId -> servers.remove(nodeId).close());
  }

  String fetchMonitoringPage(int nodeId, String path) {
    URI uri =
        URI.create("http://" + NodeConfig.read(getDirectory(nodeId)).monitoringAddress() + path);
    return HttpClient.newHttpClient()
        .sendAsync(
            HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + METRICS_TOKEN).build(),
            HttpResponse.BodyHandlers.ofString())
        .join()
        .body();
  }

  NodeStatus getStatus(int nodeId) {
    return operator.getShardClient().getNodeStatus(nodeId).join();
  }

  <R> R callShard(int shard, ShardRequest<R> request) {
    return operator.callShard(shard, request, TIMEOUT_MILLIS).join();
  }

  WalletId registerWallet(int shard) {
    return callShard(shard, SyntheticPayer.createRegistration("wallet-" + walletCount++, shard))
        .wallet();
  }

  SyntheticPayer createPayer(int shard, long lifetimeMillis) {
    SyntheticPayer payer = new SyntheticPayer(registerWallet(shard));
    callShard(shard, payer.createDeposit());
    callShard(
        shard,
        payer.createAllowanceRequest(
            Limits.MAX_SERIAL_COUNT, lifetimeMillis, Limits.MAX_DURATION_MILLIS));
    return payer;
  }

  CompletableFuture<long[]> submitPayments(
      SyntheticPayer payer, WalletId payee, int fromSerial, int toSerial) {
    byte[] payments = new byte[(toSerial - fromSerial) * Decision.PAYMENT_LENGTH];
    ByteBuffer batch = ByteBuffer.wrap(payments);
    IntStream.range(fromSerial, toSerial)
        .forEach(serial -> payer.appendPayment(batch, serial, payee));
    return gateway
        .getShardClient()
        .submitPayments(payer.wallet().shard(), payments, PaymentSource.UPLOAD, TIMEOUT_MILLIS);
  }

  static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofMillis(TIMEOUT_MILLIS))
        .ignoreExceptions()
        .until(condition::getAsBoolean);
  }

  private LedgerClient connectClient(TestAuthority authority, Identity identity, Topology topology)
      throws IOException {
    Path clientDirectory = Files.createDirectories(directory.resolve(identity.name()));
    authority.writeCredentials(clientDirectory, identity.toSubject());
    Transport transport = new Transport(TlsCredentials.load(clientDirectory), 1);
    transports.add(transport);
    return new LedgerClient(transport, topology, Map.of(), clientDirectory);
  }

  @Override
  public void close() throws IOException {
    gateway.close();
    operator.close();
    transports.forEach(Transport::close);
    servers.values().parallelStream().forEach(NodeServer::close);
    RaftHost.deleteRecoveryRecords(clusterId);
    ports.close();
  }
}
