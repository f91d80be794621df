package org.offpay.bench.cluster;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import javax.net.ssl.X509ExtendedTrustManager;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.GatewayClients;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.GatewayList;
import org.offpay.bench.http.CachingTrustManager;
import org.offpay.bench.http.ConnectionProfile;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.http.GatewayClient.Reply;
import org.offpay.client.ApiCall;
import org.offpay.client.ClientTls;
import org.offpay.client.PublicCalls;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Zones;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.BankId;
import org.offpay.protocol.keys.BankKeys;

/** Clients of a cluster's two HTTPS listeners, and the operator's view of its nodes. */
public final class BankConnection implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);

  private final BankId bankId;
  private final SslContext phoneTls;
  private final ClusterAdmin admin;
  private final Topology topology;
  private final GatewayClient bankClient;
  private volatile GatewayClient publicClient;

  public BankConnection(ClusterDirectory directory) throws IOException {
    bankId = GatewayClients.load(directory.configFile()).bankId();
    File authorities = directory.getOperatorDirectory().resolve(FileNames.TLS_AUTHORITIES).toFile();
    File identity = directory.getOperatorDirectory().resolve(FileNames.TLS_IDENTITY).toFile();
    phoneTls = createPhoneTls(authorities);
    SslContext operatorTls =
        SslContextBuilder.forClient()
            .trustManager(authorities)
            .keyManager(identity, identity)
            .build();
    admin = connectAdmin(directory);
    Topology complete = admin.getLedger().getTopology();
    topology =
        complete.withGateways(
            Zones.interleaveGateways(
                complete.gateways().stream().filter(Topology.Gateway::servesPublicApi).toList()));
    publicClient = createPublicClient(ConnectionProfile.UNTIMED);
    bankClient =
        new GatewayClient(
            complete.gateways().stream()
                .filter(Topology.Gateway::servesBankApi)
                .map(Topology.Gateway::bankAddress)
                .toList(),
            operatorTls,
            ConnectionProfile.UNTIMED);
  }

  public BankId getBankId() {
    return bankId;
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  /**
   * Returns the topology at connection time, without bank gateways, and with the others in the
   * order that phones get. A gateway's index is its position in it.
   */
  public Topology getTopology() {
    return topology;
  }

  /** Returns the client of the public listener for untimed work. */
  public GatewayClient getPublicClient() {
    return publicClient;
  }

  /** Closes the idle connections that set-up has left on the gateways. No call may be running. */
  public void replacePublicClient() {
    publicClient.close();
    publicClient = createPublicClient(ConnectionProfile.UNTIMED);
  }

  public GatewayClient getBankClient() {
    return bankClient;
  }

  /** Returns a new client of the public listener, which the caller closes. */
  public GatewayClient createPublicClient(ConnectionProfile profile) {
    return new GatewayClient(
        topology.gateways().stream().map(Topology.Gateway::publicAddress).toList(),
        new GatewayList(
            topology.gateways().stream()
                .map(
                    gateway ->
                        new GatewayList.Entry(
                            gateway.id(),
                            "https://" + gateway.publicAddress(),
                            gateway.resolveZone(),
                            false))
                .toList()),
        phoneTls,
        profile);
  }

  /** Sends a call to the bank listener and waits for its reply. */
  public <R> Reply<R> callBank(ApiCall<R> call) {
    return bankClient.sendCall(() -> call).join();
  }

  /** Asks a random gateway for its keys and policy. */
  public BankInfo fetchBankInfo() {
    return publicClient.sendCall(PublicCalls::getKeys).join().value();
  }

  public BankKeys fetchKeys() {
    return fetchBankInfo().verifyKeys(NativeCryptoProvider.INSTANCE, bankId);
  }

  @Override
  public void close() {
    publicClient.close();
    bankClient.close();
    admin.close();
    ReferenceCountUtil.release(phoneTls);
  }

  private static SslContext createPhoneTls(File authorities) throws IOException {
    ClientTls trust = ClientTls.trustAuthorities(Files.readAllBytes(authorities.toPath()));
    SslContext context =
        SslContextBuilder.forClient()
            // Reference counting spares the garbage collector one finalizer for each connection.
            .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
            .option(OpenSslContextOption.USE_TASKS, false)
            .option(OpenSslContextOption.GROUPS, new String[] {"X25519"})
            .trustManager(new CachingTrustManager((X509ExtendedTrustManager) trust.trustManager()))
            .build();
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      // Each connection stands for another phone, which has no session to resume.
      sessions.setSessionCacheEnabled(false);
    }
    return context;
  }

  private static ClusterAdmin connectAdmin(ClusterDirectory directory) {
    ClusterAdmin admin = ClusterAdmin.connect(directory);
    try {
      admin.waitForLeader(0, CONNECT_TIMEOUT);
      admin.fetchTopology();
      return admin;
    } catch (RuntimeException exception) {
      admin.close();
      throw exception;
    }
  }
}
