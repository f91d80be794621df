package org.offpay.admin.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.admin.CertificateOperations;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.ShardTasks;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;

class ClusterProvisionerTest {
  private static final ClusterLayout LAYOUT =
      new ClusterLayout(List.of("n0", "n1", "n2"), List.of("pay.example"), 3, 3);

  @TempDir private Path root;
  private ClusterDirectory directory;

  @BeforeEach
  void createCluster() throws IOException {
    directory = ClusterDirectory.of(root.resolve("cluster"));
    ClusterProvisioner.createCluster(directory, LAYOUT);
  }

  @Test
  void createCluster_givesEachHolderOnlyItsOwnSecrets() {
    assertThat(listFiles("node-1"))
        .containsExactlyInAnyOrder(
            "node.json",
            "topology.json",
            "monitoring-access.json",
            "tls-identity.pem",
            "tls-ca.pem",
            "key-ring.json",
            "wrapping-key.json");
    assertThat(listFiles("gateway-0"))
        .containsExactlyInAnyOrder(
            "gateway.json",
            "topology.json",
            "monitoring-access.json",
            "tls-identity.pem",
            "tls-ca.pem",
            "key-ring.json",
            "wrapping-key.json");
    assertThat(listFiles("operator"))
        .containsExactlyInAnyOrder("tls-identity.pem", "tls-ca.pem", "key-ring.json");
  }

  @Test
  void createCluster_makesEveryFileOwnerOnly() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.getPath())) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }

  @Test
  void createCluster_directoryNotEmpty_changesNothing() {
    ClusterConfig before = directory.readConfig();

    assertThatThrownBy(() -> ClusterProvisioner.createCluster(directory, LAYOUT))
        .hasMessageContaining("is not empty");
    assertThat(directory.readConfig()).isEqualTo(before);
  }

  @Test
  void createCluster_certificate_namesRoleAndHostAndToleratesAYearOfClockSkew() throws Exception {
    Path gatewayDirectory = directory.getServerDirectory(ServerId.ofGateway(0));
    X509Certificate certificate =
        PemFiles.readCertificate(gatewayDirectory.resolve(FileNames.TLS_IDENTITY));

    certificate.verify(
        PemFiles.readCertificate(gatewayDirectory.resolve(FileNames.TLS_AUTHORITIES))
            .getPublicKey());
    certificate.checkValidity(Date.from(Instant.now().minus(Duration.ofDays(366))));
    certificate.checkValidity(Date.from(Instant.now().plus(Duration.ofDays(366))));
    assertThat(Identity.fromCertificate(certificate)).isEqualTo(Identity.ofGateway(0));
    assertThat(certificate.getSubjectAlternativeNames())
        .containsExactly(List.of(GeneralName.dNSName, "pay.example"));
    assertThat(certificate.getBasicConstraints()).as("may not sign certificates").isNegative();
  }

  @ParameterizedTest
  @ValueSource(strings = {"../escape", "node-9", "offline", "operator", ""})
  void issueClientCertificate_reservedOrUnsafeName_isRefused(String name) {
    assertThatThrownBy(
            () -> new CertificateOperations(directory).issueClientCertificate(name, Role.AUDITOR))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void issueClientCertificate_concurrently_recordsEveryCertificate() throws IOException {
    List<String> names = IntStream.range(0, 8).mapToObj(index -> "teller-" + index).toList();

    ShardTasks.runAll(
        names.size(),
        names.size(),
        index ->
            new CertificateOperations(directory)
                .issueClientCertificate(names.get(index), Role.AUDITOR));

    assertThat(new CertificateAuthority(directory.getPath()).listCertificates())
        .extracting(certificate -> certificate.identity().name())
        .containsAll(names);
  }

  @Test
  void writeTokenLists_currentListIsMissing_fails() throws IOException {
    MonitoringTokens tokens = new MonitoringTokens(directory);
    Files.delete(tokens.getDirectory().resolve(FileNames.MONITORING_ACCESS));

    assertThatThrownBy(tokens::rotateTokens).hasMessageContaining("copy the whole directory");
    assertThatThrownBy(
            () ->
                ClusterProvisioner.writeServer(
                    directory, directory.readTopology(), ServerId.ofNode(0)))
        .hasMessageContaining("copy the whole directory");
  }

  @Test
  void issueCertificate_offlineDirectoryOfAnotherCluster_keepsTheCredentials() throws IOException {
    ClusterDirectory other = ClusterDirectory.of(root.resolve("other"));
    ClusterProvisioner.createCluster(other, LAYOUT);
    Files.move(directory.getOfflineDirectory(), root.resolve("original"));
    Files.move(other.getOfflineDirectory(), directory.getOfflineDirectory());
    Path identityFile = directory.getOperatorDirectory().resolve(FileNames.TLS_IDENTITY);
    String identity = Files.readString(identityFile);

    assertThatThrownBy(
            () ->
                new CertificateAuthority(directory.getPath())
                    .issueCertificate(ClusterProvisioner.OPERATOR, List.of()))
        .hasMessageContaining("shares no authority");
    assertThat(identityFile).hasContent(identity);
  }

  private String[] listFiles(String name) {
    return directory.getPath().resolve(name).toFile().list();
  }
}
