package org.offpay.gateway;

import static org.offpay.cluster.monitoring.MonitoringServer.ISOLATION_PROBLEM;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.offpay.banking.TicketSupport;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.GatewayConfig;
import org.offpay.cluster.config.Zones;
import org.offpay.cluster.monitoring.CertificateMetrics;
import org.offpay.cluster.monitoring.DiskMetrics;
import org.offpay.cluster.monitoring.MonitoringServer;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureMetrics;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingOpener;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.CrossOrigin;
import org.offpay.gateway.http.Listeners;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.UploadHandler;
import org.offpay.gateway.packets.Cluster;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.packets.LedgerCluster;
import org.offpay.gateway.packets.PacketCrypto;
import org.offpay.gateway.packets.RequestVerifier;
import org.offpay.gateway.peers.Condition;
import org.offpay.gateway.peers.PeerMonitor;
import org.offpay.gateway.routes.JsonApi;
import org.offpay.gateway.spool.NodeCopies;
import org.offpay.gateway.spool.Spool;
import org.offpay.gateway.sync.PublicPort;
import org.offpay.gateway.sync.SyncService;
import org.offpay.gateway.warmup.BackgroundWarmUp;
import org.offpay.gateway.warmup.GatewayWarmUp;
import org.offpay.gateway.web.WebWalletRoutes;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.ForeignCaches;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway process: its listeners, the packet path and its links to the nodes. */
public final class GatewayServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(GatewayServer.class);
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  /** TLS handshakes run on the event loops, and take two thirds of a gateway's CPU in a storm. */
  private static final int EVENT_LOOP_COUNT =
      Math.min(PROCESSOR_COUNT, Math.max(2, PROCESSOR_COUNT * 3 / 4));

  /** Of the journal: 100,000 packets a processor, which it replays in at most 14 s. */
  private static final long SPOOL_CAPACITY_BYTES = Math.min(PROCESSOR_COUNT, 8) * (32L << 20);

  /** Spares the shards the copies that reach one gateway within seconds. */
  private static final int CACHE_CAPACITY = Math.min(PROCESSOR_COUNT, 8) << 17;

  /** Set and explained in {@code gateway.options}. */
  private static final Duration MAX_WARM_UP_DURATION =
      Duration.ofSeconds(Long.getLong("offpay.warmUp.maxSeconds", 0));

  /** Set and explained in {@code gateway.options}. */
  private static final Duration DRAIN_DURATION =
      Duration.ofSeconds(Long.getLong("offpay.drain.seconds", 0));

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private volatile Supplier<Optional<String>> readinessProblem = () -> Optional.of("starting");
  private volatile BooleanSupplier hasLoadBalancer = () -> false;
  private volatile boolean isStopping;

  private GatewayServer() {}

  /**
   * Starts a gateway and returns once it accepts requests. It does not wait for the nodes.
   *
   * @param directory the configuration and secrets that {@code offpay init} wrote
   * @param dataDirectory for the spool and the latest cluster documents
   */
  public static GatewayServer start(Path directory, Path dataDirectory) throws IOException {
    GatewayServer server = new GatewayServer();
    try {
      server.startComponents(GatewayConfig.read(directory), directory, dataDirectory);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  private void startComponents(GatewayConfig config, Path directory, Path dataDirectory)
      throws IOException {
    PrometheusMeterRegistry registry = MonitoringServer.createRegistry();
    MonitoringServer monitoring =
        addResource(
            MonitoringServer.start(
                config.monitoringAddress(), directory, registry, () -> readinessProblem.get()));
    KeyRingOpener opener = new KeyRingOpener(NativeCryptoProvider.INSTANCE, directory);
    DocumentType<OnlineKeys> keyType = KeyRingDocument.createOpenedType(opener::openRing);
    OnlineKeys initialKeys = keyType.readInitialValue(directory);
    // Each restore generates new keys.
    ForeignCaches.renameFiles(
        directory,
        dataDirectory,
        KeyRingDocument.TYPE.readInitialValue(directory).signedRing(),
        () -> !RestoreEpoch.listEpochs(initialKeys.getPublicKeys()).isEmpty());
    TlsCredentials credentials = TlsCredentials.load(directory);
    Transport transport = addResource(new Transport(credentials, 1));
    LedgerClient ledger =
        addResource(
            new LedgerClient(
                transport,
                DocumentType.TOPOLOGY.readInitialValue(directory),
                config.peerAddresses(),
                dataDirectory));
    Cluster cluster =
        new LedgerCluster(ledger, ledger.getDocuments().watchSignedDocument(keyType, initialKeys));
    TicketSupport.announceSupport(ledger, cluster.getKeys().getRing(), config.gatewayId());
    CertificateMetrics.registerGauge(registry, credentials);
    KeyMetrics.registerGauges(registry, () -> cluster.getKeys().getRing());

    ByteBudget budget = ByteBudget.createForHeap();
    budget.registerMetrics(registry);
    CryptoWorkers workers = addResource(new CryptoWorkers(PROCESSOR_COUNT));
    Spool spool =
        addResource(Spool.open(dataDirectory.resolve("spool"), SPOOL_CAPACITY_BYTES, registry));
    BatchVerifier batchVerifier = addResource(BatchVerifier.start(NativeCryptoProvider.INSTANCE));
    SignatureMetrics.registerMeters(registry, "offpay.gateway", batchVerifier);
    RequestVerifier requestVerifier =
        addResource(RequestVerifier.start(batchVerifier, ledger.getShardClient()));

    NodeCopies nodeCopies =
        new NodeCopies(config.gatewayId(), ledger.getShardClient(), spool.getOwner(), new Random());
    Intake intake =
        addResource(
            new Intake(
                cluster, workers, PacketCrypto.REAL, spool, nodeCopies, CACHE_CAPACITY, registry));
    intake.startCopyReplay(config.gatewayId());

    JsonApi api =
        addResource(
            new JsonApi(
                ledger,
                cluster::getKeys,
                NativeCryptoProvider.INSTANCE,
                requestVerifier,
                credentials));
    api.registerMetrics(registry);
    DiskMetrics.registerGauges(registry, dataDirectory);
    ledger.getDocuments().registerMetrics(registry);
    ledger.getShardClient().getStageTimers().registerMetrics(registry);
    Listeners listeners =
        addResource(
            new Listeners(
                credentials, EVENT_LOOP_COUNT, budget, () -> ledger.getTopology().shards().size()));

    // Opens the links to the nodes that are up, so that no upload waits for a handshake.
    ledger.getTopology().nodes().forEach(node -> ledger.getShardClient().getNodeStatus(node.id()));
    Identity identity = credentials.getIdentity();
    if (identity.role() != Role.PUBLIC_GATEWAY) {
      listeners.startBankListener(config.bankListenAddress(), api.listBankRoutes(), registry);
      logger.info("{} serves the bank API on {}", identity, config.bankListenAddress());
    }
    BooleanSupplier isIsolated =
        () -> intake.countUnreachableShards() == ledger.getTopology().shards().size();
    if (identity.role() == Role.BANK_GATEWAY) {
      readinessProblem =
          () -> Optional.of(ISOLATION_PROBLEM).filter(unused -> isIsolated.getAsBoolean());
      hasLoadBalancer = monitoring::isPolledForReadiness;
      return;
    }

    List<Route> publicRoutes = new ArrayList<>(api.listPublicRoutes());
    publicRoutes.add(UploadHandler.createRoute(intake, registry));
    publicRoutes.addAll(
        WebWalletRoutes.createRoutes(() -> Zones.listPublicUrls(ledger.getTopology().gateways())));
    SyncService sync =
        new SyncService(api.getOperations(), intake, budget, requestVerifier, registry);
    PeerMonitor peers =
        addResource(
            new PeerMonitor(
                config.gatewayId(),
                ledger::getTopology,
                () -> cluster.getKeys().getTokenKeys(),
                sync.getAdvice()));
    publicRoutes.add(peers.createRoute());
    publicRoutes.add(CrossOrigin.PREFLIGHT_ROUTE);
    PublicPort publicPort =
        addResource(
            new PublicPort(
                listeners, config.publicListenAddress(), sync, publicRoutes, budget, registry));
    BackgroundWarmUp warmUp =
        addResource(
            new BackgroundWarmUp(
                new GatewayWarmUp(
                    listeners,
                    workers,
                    batchVerifier,
                    directory,
                    identity,
                    dataDirectory.resolve("warm-up")),
                batchVerifier,
                MAX_WARM_UP_DURATION,
                publicPort));
    peers.start(
        () -> {
          if (isStopping || isIsolated.getAsBoolean()) {
            return isStopping ? Condition.STOPPING : Condition.ISOLATED;
          }
          return warmUp.isRunning() || intake.isRefusingForItself()
              ? Condition.BUSY
              : Condition.SERVING;
        },
        registry);
    // When the whole ledger is down, the gateways must still get packets, which they keep.
    readinessProblem =
        () ->
            warmUp.isRunning()
                ? Optional.of("warming up")
                : Optional.of(ISOLATION_PROBLEM)
                    .filter(unused -> isIsolated.getAsBoolean() && !peers.isOutageGeneral());
    hasLoadBalancer = monitoring::isPolledForReadiness;
    logger.info("{} serves the public API on {}", identity, config.publicListenAddress());
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Keeps serving while a load balancer notices that {@code /ready} fails. */
  private void drainTraffic() {
    logger.info(
        "Serving for another {} s, until load balancers have removed this gateway",
        DRAIN_DURATION.toSeconds());
    try {
      Thread.sleep(DRAIN_DURATION.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Stops listening, lets each delivered packet be decided or spooled, and releases everything. */
  @Override
  public synchronized void close() {
    readinessProblem = () -> Optional.of("stopping");
    boolean needsDrain = !isStopping && hasLoadBalancer.getAsBoolean();
    isStopping = true;
    if (needsDrain) {
      drainTraffic();
    }
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        logger.warn("A component did not stop cleanly", e);
      }
    }
  }
}
