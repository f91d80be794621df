package org.offpay.admin;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.offpay.admin.provision.PemFiles;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Zones;
import org.offpay.protocol.BankId;
import org.offpay.protocol.keys.BankKeys;

/**
 * What an operator needs to call the gateways of a cluster.
 *
 * @param publicTls trusts the cluster's authorities
 * @param bankTls also presents the operator's certificate
 */
public record GatewayClients(
    BankId bankId, List<Gateway> gateways, ClientTls publicTls, ClientTls bankTls) {

  /** Loads {@code cluster.json} and the credentials beside it. */
  public static GatewayClients load(Path configFile) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(configFile);
    ClusterConfig config = directory.readConfig();
    Path identityFile = directory.getOperatorDirectory().resolve(FileNames.TLS_IDENTITY);
    ClientTls publicTls =
        ClientTls.trustAuthorities(
            Files.readAllBytes(identityFile.resolveSibling(FileNames.TLS_AUTHORITIES)));
    return new GatewayClients(
        BankKeys.fromRootKey(HexFormat.of().parseHex(config.rootPublicKey())).getBankId(),
        config.topology().gateways(),
        publicTls,
        publicTls.withIdentity(
            PemFiles.readPrivateKey(identityFile), PemFiles.readCertificate(identityFile)));
  }

  /** Returns a copy whose clients call only the gateway {@code gatewayId}. */
  public GatewayClients selectGateway(int gatewayId) {
    List<Gateway> selected =
        gateways.stream().filter(gateway -> gateway.id() == gatewayId).toList();
    return new GatewayClients(bankId, selected, publicTls, bankTls);
  }

  public List<Gateway> listBankGateways() {
    return gateways.stream().filter(Gateway::servesBankApi).toList();
  }

  /** Returns a client of the listener for phones. */
  public ApiClient createPublicClient() {
    return new ApiClient(listPublicUris(), publicTls);
  }

  /** Returns the origin of each gateway's listener for phones, in their order of failover. */
  public List<URI> listPublicUris() {
    return listUris(Gateway::servesPublicApi, Gateway::publicAddress);
  }

  /**
   * Returns the URL in enrolment links: the first that phones use, which may be a load balancer's.
   */
  public URI getWebWalletUrl() {
    return Zones.listPublicUrls(gateways).get(0);
  }

  /** Returns a client of the bank listener. */
  public ApiClient createBankClient() {
    return new ApiClient(listUris(Gateway::servesBankApi, Gateway::bankAddress), bankTls);
  }

  private List<URI> listUris(Predicate<Gateway> hasListener, Function<Gateway, Address> listener) {
    return Zones.interleaveGateways(gateways.stream().filter(hasListener).toList()).stream()
        .map(listener)
        .map(address -> URI.create("https://" + address))
        .toList();
  }
}
