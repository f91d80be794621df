package org.offpay.node;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.NodeConfig;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.CertificateMetrics;
import org.offpay.cluster.monitoring.MonitoringServer;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.consensus.HostOptions;
import org.offpay.consensus.RaftHost;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureMetrics;
import org.offpay.io.CriticalThreads;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.admin.PacketCopyExport;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.document.TopologyAnnouncer;
import org.offpay.ledgerclient.shard.ShardServer;
import org.offpay.node.healing.Healer;
import org.offpay.node.replica.AllowanceLimit;
import org.offpay.node.replica.BootClock;
import org.offpay.node.replica.MemoryBudget;
import org.offpay.node.replica.ReplicaResources;
import org.offpay.node.replica.ReplicaRestore;
import org.offpay.node.replica.ShardReplica;
import org.offpay.node.verdict.VerdictResources;
import org.offpay.node.warmup.WarmUp;
import org.offpay.storage.StoreLimits;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Service;
import org.offpay.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its port, its replicas and its monitoring endpoints. */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);

  /** Set and explained in {@code node.options}. */
  private static final Duration MAX_WARM_UP_DURATION =
      Duration.ofSeconds(Long.getLong("offpay.warmUp.maxSeconds", 0));

  /** Leaves a quarter of the processors to consensus and the ledger. */
  private static final int CRYPTO_THREAD_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4);

  /** Closed in reverse order of opening. */
  private final Deque<AutoCloseable> components = new ArrayDeque<>();

  private NodeServer() {}

  /**
   * Starts a node. It is ready, as {@code /ready} reports, once its replicas are current and
   * complete.
   *
   * @param directory the node's configuration and credentials, as {@code offpay init} wrote them
   * @param dataDirectory the node's state; created if it is missing
   */
  public static NodeServer start(Path directory, Path dataDirectory) throws IOException {
    return start(directory, dataDirectory, MemoryBudget.detect());
  }

  static NodeServer start(Path directory, Path dataDirectory, MemoryBudget budget)
      throws IOException {
    NodeServer server = new NodeServer();
    try {
      server.startComponents(directory, dataDirectory, budget);
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /**
   * Installs a backup as a stopped node's replica of {@code shard}. Call it with the same files for
   * every node that the initial topology places the shard on, before any of them starts.
   *
   * @param filesDirectory holds the files that {@link NodeAdminClient#listBackupFiles} listed
   */
  public static void restoreReplica(
      Path directory, Path dataDirectory, int shard, Path filesDirectory) throws IOException {
    Topology topology = DocumentType.TOPOLOGY.readInitialValue(directory);
    try (DataDirectory locked = new DataDirectory(dataDirectory, NodeConfig.read(directory))) {
      ReplicaRestore.restoreBackup(
          topology.getShard(shard), locked.getReplicaDirectory(shard), filesDirectory);
    }
  }

  private void startComponents(Path directory, Path dataPath, MemoryBudget budget)
      throws IOException {
    NodeConfig config = NodeConfig.read(directory);
    int nodeId = config.nodeId();
    DataDirectory dataDirectory = addComponent(new DataDirectory(dataPath, config));
    ReplicaResources resources = addComponent(new ReplicaResources(budget));
    NodeKeys keys = new NodeKeys(directory);
    BatchVerifier batchVerifier =
        addComponent(
            MAX_WARM_UP_DURATION.isZero()
                ? BatchVerifier.startOnDemand(NativeCryptoProvider.INSTANCE)
                : BatchVerifier.start(NativeCryptoProvider.INSTANCE));
    CryptoWorkers cryptoWorkers = addComponent(new CryptoWorkers(CRYPTO_THREAD_COUNT));
    VerdictResources verdictResources =
        addComponent(
            new VerdictResources(
                keys::findKeys, batchVerifier, cryptoWorkers, budget.decisionBytes()));
    WarmUp warmUp =
        addComponent(
            WarmUp.startInBackground(
                directory,
                nodeId,
                resources,
                batchVerifier,
                cryptoWorkers,
                dataDirectory.getWarmUpDirectory(),
                MAX_WARM_UP_DURATION));

    Transport transport = addComponent(new Transport(TlsCredentials.load(directory)));
    RpcServer server = addComponent(transport.listen(config.listenAddress()));
    LedgerClient client =
        addComponent(
            new LedgerClient(
                transport,
                DocumentType.TOPOLOGY.readInitialValue(directory),
                config.peerAddresses(),
                dataPath));
    DocumentWatcher<Topology> topology = client.getTopologyWatcher();
    NodeLinks raftLinks =
        addComponent(new NodeLinks(transport, topology.getValue(), config.peerAddresses()));
    topology.addListener(raftLinks::updateTopology);
    server.enableRelay(raftLinks);
    NodeClock clock =
        new NodeClock(
            dataDirectory.getClockFile(),
            InstantSource.system(),
            BootClock.SYSTEM.getBootId(),
            BootClock.SYSTEM::getUptimeMillis);
    RaftHost host =
        addComponent(
            new RaftHost(new HostOptions(config.clusterId(), nodeId, clock), server, raftLinks));

    host.declineLeadershipUntil(warmUp.getCompletion());
    CapacityMeter capacityMeter =
        startCapacityMeter(cryptoWorkers, verdictResources, resources, transport);
    host.setLoadSource(capacityMeter::getLoad);
    PolicyMargin margin =
        new PolicyMargin(
            client.getDocuments().watchDocument(DocumentType.OPAQUE_POLICY, new byte[0])
                ::findConfirmed);
    HostedReplicas.ReplicaFactory replicaFactory =
        (shard, current, replicaDirectory) ->
            new ShardReplica(
                shard,
                current,
                replicaDirectory,
                host,
                client.getShardClient(),
                resources,
                verdictResources,
                clock.getLowerBound(),
                margin,
                selectStoreLimits(shard, current.getShardsOn(nodeId)));
    HostedReplicas replicas =
        addComponent(
            new HostedReplicas(
                nodeId, dataDirectory, topology, client.getShardClient(), replicaFactory));
    warmUp.stopUnderLoad(replicas::listStatuses);
    ScheduledExecutorService clockThread = CriticalThreads.createScheduler("clock");
    components.push(clockThread::shutdown);
    clockThread.scheduleWithFixedDelay(
        () -> clock.updateCap(replicas.getLatestTimeMillis()), 1, 1, TimeUnit.SECONDS);
    AllowanceLimit allowanceLimit = resources.getAllowanceLimit();
    server.register(Service.FREE_MEMORY, allowanceLimit.createService());
    clockThread.scheduleWithFixedDelay(
        () -> allowanceLimit.pollMembers(nodeId, client.getShardClient()),
        0,
        AllowanceLimit.POLL_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    ShardServer.registerServices(server, new ReplicaRouter(nodeId, replicas, topology));
    Path copyDirectory = dataPath.resolve(FileNames.PACKET_COPY_DIRECTORY);
    server.register(
        Service.PACKET_COPIES,
        addComponent(new PacketCopyService(copyDirectory, System::nanoTime)));
    server.register(Service.VERDICT_CACHE, new EmptyVerdictCache());
    client
        .getDocuments()
        .watchDocument(DocumentType.OPAQUE_KEY_RING, new byte[0])
        .addListener(keys::offerRing);
    ScheduledExecutorService keyThread = CriticalThreads.createScheduler("keys");
    components.push(keyThread::shutdown);
    keyThread.scheduleWithFixedDelay(keys::openOfferedRing, 2, 2, TimeUnit.SECONDS);

    server.register(
        Service.TOPOLOGY_OFFER,
        addComponent(new TopologyAnnouncer(nodeId, client.getShardClient(), topology))
            .createService());
    server.register(
        Service.TOPOLOGY,
        client
            .getDocuments()
            .createService(
                query ->
                    replicas.findReplica(0).map(replica -> replica.readAppliedDocument(query))));
    server.register(
        Service.ADMINISTRATION,
        addComponent(new AdminService(replicas, new PacketCopyExport(copyDirectory))));

    PrometheusMeterRegistry registry = MonitoringServer.createRegistry();
    CertificateMetrics.registerGauge(registry, transport.getCredentials());
    client.getDocuments().registerMetrics(registry);
    client.getShardClient().getStageTimers().registerMetrics(registry);
    resources.registerMetrics(registry);
    SignatureMetrics.registerMeters(registry, "offpay.node", batchVerifier);
    verdictResources.registerMetrics(registry);
    keys.registerMetrics(registry);
    capacityMeter.registerMetrics(registry);
    server.register(
        Service.NODE_LOAD,
        addComponent(new LoadMeter(nodeId, dataDirectory, replicas, budget.allowanceBytes()))
            .createService());
    server.register(
        Service.HEALING,
        addComponent(
                new Healer(
                    client.getShardClient(), topology, () -> replicas.findReplica(0), registry))
            .createService());
    NodeMetrics metrics = new NodeMetrics(registry, replicas, dataPath);
    topology.addListener(current -> metrics.updateShards(current, nodeId));
    addComponent(
        MonitoringServer.start(
            config.monitoringAddress(),
            directory,
            registry,
            () ->
                warmUp.getCompletion().isDone()
                    ? findReadinessProblem(nodeId, topology, replicas)
                    : Optional.of("warming up")));
    LOGGER.info("Node {} listens on {}", nodeId, server.getAddress());
  }

  private CapacityMeter startCapacityMeter(
      CryptoWorkers workers,
      VerdictResources verdicts,
      ReplicaResources resources,
      Transport transport) {
    CapacityMeter meter =
        new CapacityMeter(
            workers.getThreadCount(),
            () ->
                new CapacityMeter.Usage(
                    workers.getBusyNanos(), verdicts.getNominalNanos(), verdicts.getEfficiency()),
            List.of(
                verdicts::getWaitNanos,
                CapacityMeter.createProbe(resources.getScanExecutor()),
                CapacityMeter.createProbe(task -> transport.selectServerEventLoop().execute(task))),
            System.nanoTime());
    ScheduledExecutorService thread = CriticalThreads.createScheduler("capacity-meter");
    components.push(thread::shutdown);
    long intervalMillis = CapacityMeter.SAMPLE_INTERVAL_MILLIS;
    thread.scheduleWithFixedDelay(
        () -> meter.takeSample(System.nanoTime()),
        intervalMillis,
        intervalMillis,
        TimeUnit.MILLISECONDS);
    return meter;
  }

  private static StoreLimits selectStoreLimits(int shard, List<Topology.Shard> hostedShards) {
    int replicaIndex = (int) hostedShards.stream().filter(hosted -> hosted.id() < shard).count();
    return StoreLimits.fitToHeap(
        replicaIndex, hostedShards.size(), Runtime.getRuntime().maxMemory());
  }

  private static Optional<String> findReadinessProblem(
      int nodeId, DocumentWatcher<Topology> topology, HostedReplicas replicas) {
    // In this order, a confirmed topology is never paired with an earlier placement.
    boolean isTopologyKnown = topology.findConfirmed().isPresent();
    List<Integer> placedShards =
        topology.getValue().getShardsOn(nodeId).stream().map(Topology.Shard::id).toList();
    return Readiness.findProblem(replicas.listStatuses(), placedShards, isTopologyKnown);
  }

  private <T extends AutoCloseable> T addComponent(T component) {
    components.push(component);
    return component;
  }

  /** Hands over leadership and stops the node. Its data stays. */
  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      AutoCloseable component = components.pop();
      try {
        component.close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close {}", component.getClass().getSimpleName(), e);
      }
    }
  }
}
