package org.offpay.gateway.warmup;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.offpay.api.wallet.BankInfo;
import org.offpay.banking.Policies;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.monitoring.MonitoringServer;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.Listeners;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.UploadHandler;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.packets.LedgerCluster;
import org.offpay.gateway.packets.PacketCrypto;
import org.offpay.gateway.packets.RequestVerifier;
import org.offpay.gateway.routes.JsonApi;
import org.offpay.gateway.spool.Spool;
import org.offpay.gateway.sync.PublicPort;
import org.offpay.gateway.sync.SyncService;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.shard.ShardServer;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Transport;

/**
 * Runs requests through a private copy of the gateway, on the real one's threads. The copy has
 * throwaway keys, loopback ports and a {@link LoopbackNode}, so it cannot affect the ledger.
 *
 * @param directory for the copy's spool, which stays empty
 */
public record GatewayWarmUp(
    Listeners listeners,
    CryptoWorkers workers,
    BatchVerifier batchVerifier,
    Path credentialsDirectory,
    Identity identity,
    Path directory) {
  private static final Address FREE_PORT =
      new Address(InetAddress.getLoopbackAddress().getHostAddress(), 0);
  private static final CryptoProvider CRYPTO = NativeCryptoProvider.INSTANCE;
  private static final int CACHE_CAPACITY = SyntheticRequests.PACKET_COUNT / 4;

  /** Takes each connection's methods past the optimizing compiler's threshold of 5,000 calls. */
  private static final int CONNECTION_COUNT = 8_000;

  /** Stops early once {@code isCancelled}, and returns the percentage that was completed. */
  int sendRequests(BooleanSupplier isCancelled) throws IOException {
    OnlineKeys keys = OnlineKeys.generateThrowaway(CRYPTO);
    SigningKey walletKey = CRYPTO.importP256Key(SecretBytes.generate(new SecureRandom()));
    MeterRegistry registry = MonitoringServer.createRegistry();
    // Its own instance, because the loopback topology would clear the revoked certificates.
    TlsCredentials credentials = TlsCredentials.load(credentialsDirectory);
    try (Transport transport = Transport.createLoopback(credentials, identity);
        RpcServer node = startNode(transport, walletKey);
        LedgerClient ledger =
            new LedgerClient(
                transport, LoopbackNode.createTopology(node.getAddress()), Map.of(), directory);
        RequestVerifier verifier = RequestVerifier.start(batchVerifier, ledger.getShardClient());
        JsonApi api =
            new JsonApi(ledger, watchKeys(ledger, keys)::getValue, CRYPTO, verifier, credentials);
        Spool spool = Spool.open(directory, 0, registry);
        Intake intake =
            new Intake(
                new LedgerCluster(ledger, watchKeys(ledger, keys)),
                workers,
                PacketCrypto.REAL,
                spool,
                (partition, packets) -> CompletableFuture.completedFuture(false),
                CACHE_CAPACITY,
                registry);
        PublicPort port = openPort(intake, api, verifier, registry);
        WarmUpClient client =
            new WarmUpClient(
                new Address(FREE_PORT.host(), port.getHttpsListener().getPort()),
                new Address(FREE_PORT.host(), port.getDatagramPort()),
                new SyntheticRequests(
                    keys, readBankInfo(api.getOperations().policies()), walletKey))) {
      ledger.getShardClient().getStageTimers().registerMetrics(registry);
      int connectionCount =
          client.sendRequests(count -> count < CONNECTION_COUNT && !isCancelled.getAsBoolean());
      return 100 * connectionCount / CONNECTION_COUNT;
    }
  }

  private static BankInfo readBankInfo(Policies policies) {
    policies.waitForFirstPoll().join();
    return policies.getBankInfo();
  }

  private PublicPort openPort(
      Intake intake, JsonApi api, RequestVerifier verifier, MeterRegistry registry)
      throws IOException {
    List<Route> routes = new ArrayList<>(api.listPublicRoutes());
    routes.add(UploadHandler.createRoute(intake, registry));
    ByteBudget budget = ByteBudget.createForHeap();
    return new PublicPort(
        listeners,
        FREE_PORT,
        new SyncService(api.getOperations(), intake, budget, verifier, registry),
        routes,
        budget,
        registry);
  }

  private static RpcServer startNode(Transport transport, SigningKey walletKey) throws IOException {
    RpcServer node = transport.listen(FREE_PORT);
    ShardServer.registerServices(node, new LoopbackNode(WalletKey.of(walletKey)));
    return node;
  }

  private static DocumentWatcher<OnlineKeys> watchKeys(LedgerClient ledger, OnlineKeys keys) {
    return ledger
        .getDocuments()
        .watchDocument(KeyRingDocument.createOpenedType(document -> keys), keys);
  }
}
