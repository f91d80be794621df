package org.offpay.admin;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.admin.provision.IssuedCertificate;
import org.offpay.client.ClientTls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.CertificateMetrics;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRingDocument;

/**
 * Rotates and revokes the TLS certificates of a running cluster. A step that would lock out the
 * operator, or a server that has not yet received its new certificate, is refused.
 */
public final class CertificateOperations {
  private static final Pattern CLIENT_NAME =
      Pattern.compile("(?!node-|gateway-)\\p{Alnum}[\\w.@-]{0,63}");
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

  private final ClusterDirectory directory;
  private final CertificateAuthority authority;

  public CertificateOperations(ClusterDirectory directory) {
    this.directory = directory;
    directory.requireOfflineDirectory();
    authority = new CertificateAuthority(directory.getPath());
  }

  /** Returns every issued certificate, oldest first. */
  public List<CertificateStatus> listCertificates() {
    List<String> revokedSerialNumbers = directory.readTopology().revokedCertificates();
    List<IssuedCertificate> certificates = authority.listCertificates();
    Map<String, IssuedCertificate> newestByHolder = new HashMap<>();
    certificates.forEach(
        certificate -> newestByHolder.put(certificate.identity().name(), certificate));
    return certificates.stream()
        .map(
            certificate -> {
              State state =
                  newestByHolder.containsValue(certificate) ? State.CURRENT : State.SUPERSEDED;
              boolean isRevoked = revokedSerialNumbers.contains(certificate.serialNumber());
              return new CertificateStatus(certificate, isRevoked ? State.REVOKED : state);
            })
        .toList();
  }

  /** Writes credentials for a new operator or auditor, and returns their directory. */
  public Path issueClientCertificate(String name, Role role) throws IOException {
    if (role != Role.OPERATOR && role != Role.AUDITOR) {
      throw new IllegalArgumentException("role must be operator or auditor, got " + role);
    }
    if (!CLIENT_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "name '%s' must be 1 to 64 letters, digits or . _ @ -, and not start with node- or gateway-"
              .formatted(name));
    }
    Path clientDirectory = directory.getPath().resolve(name);
    ClusterProvisioner.requireEmpty(clientDirectory);
    authority.issueCertificate(new Identity(role, name), List.of());
    if (role == Role.OPERATOR) {
      KeyFiles.writeInitialRing(
          clientDirectory, KeyRingDocument.TYPE.readInitialValue(directory.getOperatorDirectory()));
    }
    return clientDirectory;
  }

  /** Renews the certificates of {@code names}, or of all holders if it is empty. */
  public List<String> renewCertificates(List<String> names) throws IOException {
    List<IssuedCertificate> certificates =
        names.isEmpty()
            ? selectCertificates(State.CURRENT)
            : names.stream().map(this::getNewestCertificate).toList();
    for (IssuedCertificate certificate : certificates) {
      authority.issueCertificate(certificate.identity(), certificate.hostNames());
    }
    return certificates.stream().map(certificate -> certificate.identity().name()).toList();
  }

  /** Issues a certificate with the role of {@code identity}, unless the holder's newest has it. */
  void changeRole(Identity identity) throws IOException {
    IssuedCertificate newest = getNewestCertificate(identity.name());
    if (!newest.identity().equals(identity)) {
      authority.issueCertificate(identity, newest.hostNames());
    }
  }

  /** Revokes one serial number or all of a holder's, and returns the serial numbers. */
  public List<String> revokeCertificates(String nameOrSerialNumber) throws IOException {
    Predicate<IssuedCertificate> isSelected =
        certificate ->
            certificate.identity().name().equals(nameOrSerialNumber)
                || certificate.serialNumber().equalsIgnoreCase(nameOrSerialNumber.replace(":", ""));
    List<IssuedCertificate> selected =
        authority.listCertificates().stream().filter(isSelected).toList();
    if (selected.isEmpty()) {
      throw new IllegalArgumentException(
          "no certificate has the name or serial number " + nameOrSerialNumber);
    }
    if (selected.contains(getNewestCertificate(ClusterProvisioner.OPERATOR.name()))) {
      throw new IllegalArgumentException(
          "offpay itself uses this certificate: run 'offpay tls renew operator', then revoke the old serial number");
    }
    return publishRevocations(selected);
  }

  /** Revokes the certificates that have been renewed, and returns their serial numbers. */
  public List<String> revokeSupersededCertificates() throws IOException {
    waitUntilDeployed();
    return publishRevocations(selectCertificates(State.SUPERSEDED));
  }

  public void addAuthority() throws IOException {
    authority.addAuthority();
  }

  public void retireOldAuthorities() throws IOException {
    waitUntilDeployed();
    authority.retireOldAuthorities(selectCertificates(State.CURRENT));
  }

  private List<String> publishRevocations(List<IssuedCertificate> certificates) throws IOException {
    List<String> serialNumbers =
        certificates.stream().map(IssuedCertificate::serialNumber).toList();
    try (ClusterAdmin admin = ClusterAdmin.connect(directory)) {
      admin.updateTopology(topology -> topology.revokeCertificates(serialNumbers));
    }
    return serialNumbers;
  }

  private List<IssuedCertificate> selectCertificates(State state) {
    return listCertificates().stream()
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
  private void waitUntilDeployed() throws IOException {
    ClientTls tls = GatewayClients.load(directory.configFile()).bankTls();
    Topology topology = directory.readTopology();
    for (ServerId server : directory.listServers()) {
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
