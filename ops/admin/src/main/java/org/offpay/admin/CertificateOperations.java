package org.offpay.admin;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.admin.provision.IssuedCertificate;
import org.offpay.admin.provision.PemFiles;
import org.offpay.client.ClientTls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.CertificateMetrics;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rotates and revokes the TLS certificates of a running cluster. A step that would lock out the
 * operator, or a server that has not yet received its new certificate, is refused.
 */
public final class CertificateOperations {
  private static final Pattern CLIENT_NAME =
      Pattern.compile("(?!node-|gateway-)\\p{Alnum}[\\w.@-]{0,63}");
  private static final Pattern SERIAL_NUMBER = Pattern.compile("[0-9a-f]{32,40}");

  /** Beside {@code cluster.json}, so that a name can be checked without the offline directory. */
  private static final String CLIENT_NAMES_FILE = "client-names.txt";

  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateOperations.class);
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(10);
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final String OLD_CERTIFICATE_PROBLEM =
      "still presents an old certificate: copy its tls-identity.pem first";

  /** Whether servers accept a certificate, and whether its holder has a newer one. */
  public enum State {
    CURRENT,
    SUPERSEDED,
    REVOKED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** An issued certificate and its state. */
  public record CertificateStatus(IssuedCertificate certificate, State state) {}

  /** What was revoked. If {@code coversHolder}, so is every other certificate with the name. */
  public record Revocation(List<String> serialNumbers, boolean coversHolder) {}

  private final ClusterDirectory directory;
  private final CertificateAuthority authority;

  public CertificateOperations(ClusterDirectory directory) {
    this.directory = directory;
    directory.requireOfflineDirectory();
    authority = new CertificateAuthority(directory.getPath());
  }

  /** Returns every issued certificate, oldest first. */
  public List<CertificateStatus> listCertificates() {
    return listCertificates(readLatestTopology());
  }

  private List<CertificateStatus> listCertificates(Topology topology) {
    List<IssuedCertificate> certificates = authority.listCertificates();
    Map<String, IssuedCertificate> newestByHolder = new HashMap<>();
    certificates.forEach(
        certificate -> newestByHolder.put(certificate.identity().name(), certificate));
    return certificates.stream()
        .map(
            certificate -> {
              State state =
                  newestByHolder.containsValue(certificate) ? State.CURRENT : State.SUPERSEDED;
              boolean isRevoked =
                  topology.isCertificateRevoked(certificate.serialNumber(), certificate.identity());
              return new CertificateStatus(certificate, isRevoked ? State.REVOKED : state);
            })
        .toList();
  }

  /** Writes credentials for a person or a system of the bank, and returns their directory. */
  public Path issueClientCertificate(String name, Role role) throws IOException {
    if (!role.isClient()) {
      throw new IllegalArgumentException(
          "role must be one of "
              + Stream.of(Role.values()).filter(Role::isClient).toList()
              + ", got "
              + role);
    }
    if (!CLIENT_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "name '%s' must be 1 to 64 letters, digits or . _ @ -, and not start with node- or gateway-"
              .formatted(name));
    }
    Path clientDirectory = directory.getPath().resolve(name);
    ClusterProvisioner.requireEmpty(clientDirectory);
    if (!authority.listSerialNumbers(name).isEmpty()) {
      requireNotRevoked(readLatestTopology(), List.of(name));
    }
    authority.issueCertificate(new Identity(role, name), List.of());
    Files.write(
        directory.getPath().resolve(CLIENT_NAMES_FILE),
        List.of(name),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    if (role.mayAdministerCluster()) {
      KeyFiles.writeInitialRing(
          clientDirectory, KeyRingDocument.TYPE.readInitialValue(directory.getOperatorDirectory()));
    }
    return clientDirectory;
  }

  /**
   * Renews the certificates of {@code names} or, if it is empty, those of all holders that are not
   * revoked.
   */
  public List<String> renewCertificates(List<String> names) throws IOException {
    List<IssuedCertificate> certificates;
    Optional<Topology> current = tryFetchTopology();
    Topology topology;
    if (names.isEmpty()) {
      topology = current.orElseThrow(this::createUnknownRevocationsError);
      certificates = selectCertificates(topology, State.CURRENT);
    } else {
      certificates = names.stream().map(this::getNewestCertificate).toList();
      topology = current.orElseGet(directory::readTopology);
      requireNotRevoked(topology, names);
    }
    for (IssuedCertificate certificate : certificates) {
      Identity identity = certificate.identity();
      int generation = topology.getGeneration(identity.name());
      if (current.isEmpty()) {
        // cluster.json may lack the revocations that preceded the holder's certificates.
        for (String serialNumber : authority.listSerialNumbers(identity.name())) {
          generation =
              Math.max(generation, TlsCredentials.getGeneration(new BigInteger(serialNumber, 16)));
        }
      }
      authority.issueCertificate(identity, generation, certificate.hostNames());
    }
    return certificates.stream().map(certificate -> certificate.identity().name()).toList();
  }

  /**
   * Issues a certificate with the role and the names that {@code topology} gives {@code server},
   * and returns false if its newest already has them.
   */
  boolean updateCertificate(ServerId server, Topology topology) throws IOException {
    Identity identity = server.toIdentity(topology);
    List<String> hostNames = ClusterProvisioner.listHostNames(topology, server);
    IssuedCertificate newest = getNewestCertificate(identity.name());
    if (newest.identity().equals(identity) && newest.hostNames().equals(hostNames)) {
      return false;
    }
    authority.issueCertificate(identity, topology.getGeneration(identity.name()), hostNames);
    return true;
  }

  /** Revokes one serial number or all of a holder's. The offline directory may lack some. */
  public Revocation revokeCertificates(String nameOrSerialNumber) throws IOException {
    String serialNumber = nameOrSerialNumber.replace(":", "").toLowerCase(Locale.ROOT);
    Predicate<IssuedCertificate> isSelected =
        certificate ->
            certificate.identity().name().equals(nameOrSerialNumber)
                || certificate.serialNumber().equals(serialNumber);
    List<IssuedCertificate> selected =
        authority.listCertificates().stream().filter(isSelected).toList();
    if (selected.isEmpty() && SERIAL_NUMBER.matcher(serialNumber).matches()) {
      LOGGER.warn(
          "{} has no record of serial number {}: check it for typing errors",
          directory.getOfflineDirectory(),
          serialNumber);
      updateTopology(directory, topology -> topology.revokeCertificates(List.of(serialNumber)));
      return new Revocation(List.of(serialNumber), false);
    }
    boolean isServer = ServerId.isServerName(nameOrSerialNumber);

    if (selected.isEmpty() && !isServer) {
      throw new IllegalArgumentException(
          "no certificate has the name or serial number " + nameOrSerialNumber);
    }
    if (selected.contains(getNewestCertificate(ClusterProvisioner.OPERATOR.name()))) {
      throw new IllegalArgumentException(
          "offpay itself uses this certificate: run 'offpay tls renew operator', then revoke the old serial number");
    }
    boolean coversHolder = isServer || selected.get(0).identity().name().equals(nameOrSerialNumber);
    List<String> serialNumbers = listSerialNumbers(selected);
    updateTopology(
        directory,
        topology -> {
          Topology revoked = topology.revokeCertificates(serialNumbers);
          return coversHolder ? revokeName(revoked, nameOrSerialNumber) : revoked;
        });
    return new Revocation(serialNumbers, coversHolder);
  }

  /**
   * As {@link #revokeCertificates}, without the offline directory.
   *
   * @param acceptsUnlistedName whether to revoke a name that may never have been issued
   */
  public static Revocation revokeWithoutAuthority(
      ClusterDirectory directory, String nameOrSerialNumber, boolean acceptsUnlistedName)
      throws IOException {
    String serialNumber = nameOrSerialNumber.replace(":", "").toLowerCase(Locale.ROOT);
    X509Certificate own =
        PemFiles.readCertificate(directory.getOperatorDirectory().resolve(FileNames.TLS_IDENTITY));
    if (SERIAL_NUMBER.matcher(serialNumber).matches()) {
      if (own.getSerialNumber().equals(new BigInteger(serialNumber, 16))) {
        throw new IllegalArgumentException(
            "this command itself uses the certificate " + serialNumber);
      }
      updateTopology(directory, topology -> topology.revokeCertificates(List.of(serialNumber)));
      return new Revocation(List.of(serialNumber), false);
    }
    if (nameOrSerialNumber.equals(ClusterProvisioner.OPERATOR.name())) {
      throw new IllegalArgumentException(
          "offpay itself uses this name: run 'offpay tls renew operator', then revoke the old serial number");
    }
    if (!ServerId.isServerName(nameOrSerialNumber)
        && !CLIENT_NAME.matcher(nameOrSerialNumber).matches()) {
      throw new IllegalArgumentException(
          "no certificate can have the name or serial number " + nameOrSerialNumber);
    }
    if (!acceptsUnlistedName && !listKnownNames(directory).contains(nameOrSerialNumber)) {
      throw new IllegalArgumentException(
          "nothing was revoked: neither %s nor the topology in %s has the name %s. If it is spelt as issued, letter case included, pass --unlisted"
              .formatted(CLIENT_NAMES_FILE, directory.getPath(), nameOrSerialNumber));
    }
    updateTopology(directory, topology -> revokeName(topology, nameOrSerialNumber));
    return new Revocation(List.of(), true);
  }

  private static List<String> listKnownNames(ClusterDirectory directory) throws IOException {
    Path file = directory.getPath().resolve(CLIENT_NAMES_FILE);
    return Stream.concat(
            directory.listServers().stream().map(ServerId::toString),
            Files.exists(file) ? Files.readAllLines(file).stream() : Stream.empty())
        .toList();
  }

  /** Revokes the certificates that have been renewed, and returns their serial numbers. */
  public List<String> revokeSupersededCertificates() throws IOException {
    Topology current = fetchTopology();
    // Selected first, so that a concurrent renewal supersedes nothing after the check.
    List<String> serialNumbers = listSerialNumbers(selectCertificates(current, State.SUPERSEDED));
    waitUntilDeployed(current);
    updateTopology(directory, topology -> topology.revokeCertificates(serialNumbers));
    return serialNumbers;
  }

  public void addAuthority() throws IOException {
    authority.addAuthority();
  }

  public void retireOldAuthorities() throws IOException {
    Topology topology = fetchTopology();
    waitUntilDeployed(topology);
    authority.retireOldAuthorities(selectCertificates(topology, State.CURRENT));
  }

  /** Readmitting a name would also readmit its certificates that the index lacks. */
  private void requireNotRevoked(Topology current, List<String> names) {
    for (String name : names) {
      if (current.isHolderRevoked(name)) {
        throw new IllegalArgumentException(
            "the name %s is revoked permanently: %s"
                .formatted(
                    name,
                    ServerId.isServerName(name)
                        ? "add a new server instead"
                        : "issue a certificate under another name"));
      }
    }
  }

  /** A member of the topology must remain renewable. */
  private static Topology revokeName(Topology topology, String name) {
    return ServerId.isServerName(name)
            && ServerId.listServers(topology).contains(ServerId.parse(name))
        ? topology.revokeGeneration(name)
        : topology.revokeHolder(name);
  }

  private static void updateTopology(ClusterDirectory directory, UnaryOperator<Topology> change)
      throws IOException {
    try (ClusterAdmin admin = ClusterAdmin.connect(directory)) {
      admin.updateTopology(change);
      RevocationPropagation.waitForNodes(admin.getLedger(), admin.getLedger().getTopologyWatcher());
    }
  }

  /** The local {@code cluster.json} lacks the changes of other operators. */
  private Topology fetchTopology() {
    try (ClusterAdmin admin = ClusterAdmin.connect(directory)) {
      return admin.fetchTopology();
    }
  }

  private Topology readLatestTopology() {
    return tryFetchTopology().orElseGet(directory::readTopology);
  }

  /** Expired certificates must be renewable, although they make the cluster unreachable. */
  private Optional<Topology> tryFetchTopology() {
    try {
      return Optional.of(fetchTopology());
    } catch (CompletionException e) {
      LOGGER.warn(
          "Cannot read the revocations from shard 0, and those in {} may be outdated: {}",
          directory.configFile(),
          Futures.unwrapError(e).getMessage());
      return Optional.empty();
    }
  }

  private IllegalStateException createUnknownRevocationsError() {
    return new IllegalStateException(
        "shard 0 does not answer, so the revoked holders are unknown: name those to renew, as in 'offpay tls renew operator %s'"
            .formatted(
                directory.listServers().stream().map(ServerId::toString).collect(joining(" "))));
  }

  private static List<String> listSerialNumbers(List<IssuedCertificate> certificates) {
    return certificates.stream().map(IssuedCertificate::serialNumber).toList();
  }

  private List<IssuedCertificate> selectCertificates(Topology topology, State state) {
    return listCertificates(topology).stream()
        .filter(status -> status.state() == state)
        .map(CertificateStatus::certificate)
        .toList();
  }

  private IssuedCertificate getNewestCertificate(String name) {
    return authority.listCertificates().stream()
        .filter(certificate -> certificate.identity().name().equals(name))
        .reduce((older, newer) -> newer)
        .orElseThrow(() -> new IllegalArgumentException("no certificate has the name " + name));
  }

  /** Waits until each server presents its newest certificate. */
  private void waitUntilDeployed(Topology topology) throws IOException {
    ClientTls tls = GatewayClients.load(directory.configFile()).bankTls();
    for (ServerId server : ServerId.listServers(topology)) {
      Address address =
          server.isNode()
              ? topology.getNode(server.index()).address()
              : topology.getGateway(server.index()).bankAddress();
      String expectedSerialNumber = getNewestCertificate(server.toString()).serialNumber();
      // A public gateway's only TLS listener may present an external certificate.
      boolean hasMutualTls = server.isNode() || topology.getGateway(server.index()).servesBankApi();
      Polling.waitForValue(
          RELOAD_TIMEOUT,
          () ->
              hasMutualTls
                  ? findDeploymentProblem(tls, address, expectedSerialNumber)
                  : findReportedProblem(
                      server.getMonitoringAddress(topology), expectedSerialNumber),
          problem -> problem.map(text -> server + " " + text));
    }
  }

  private Optional<String> findReportedProblem(
      Address monitoringAddress, String expectedSerialNumber) {
    Optional<Double> suffix =
        new MonitoringClient(directory)
            .readMetric(monitoringAddress, CertificateMetrics.SERIAL_METRIC);
    if (suffix.isEmpty()) {
      return Optional.of("cannot be checked at " + monitoringAddress);
    }
    return suffix.get()
            == CertificateMetrics.getSerialSuffix(new BigInteger(expectedSerialNumber, 16))
        ? Optional.empty()
        : Optional.of(OLD_CERTIFICATE_PROBLEM);
  }

  private static Optional<String> findDeploymentProblem(
      ClientTls tls, Address address, String expectedSerialNumber) {
    try (SSLSocket socket = (SSLSocket) tls.context().getSocketFactory().createSocket()) {
      socket.connect(address.resolve(), HANDSHAKE_TIMEOUT_MILLIS);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      socket.startHandshake();
      X509Certificate presented = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      return presented.getSerialNumber().toString(16).equals(expectedSerialNumber)
          ? Optional.empty()
          : Optional.of(OLD_CERTIFICATE_PROBLEM);
    } catch (IOException e) {
      return Optional.of("cannot be checked at " + address + ": " + e.getMessage());
    }
  }
}
