package org.offpay.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.CommandResult.runInProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.KeyOperations;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.cluster.tls.Role;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.Recipient;
import org.offpay.crypto.keyring.SecretFiles;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.Distribution;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.protocol.Outcome;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/** Runs a cluster whose root key is away or locked, with a gateway whose key is in SoftHSM. */
class ProtectedKeysTest {
  private static final String SOFTHSM_LIBRARY = "/usr/lib/softhsm/libsofthsm2.so";

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));
  @TempDir private Path directory;

  private final Map<String, String> environment = new HashMap<>();

  @Test
  void replaceGateway_rootKeyIsProtected_needsItOnlyForTheRotation() throws Exception {
    ClusterDirectory cluster = test.getCluster().getDirectory();
    ServerId added = ServerId.ofGateway(1);
    Path passphrase = Files.writeString(directory.resolve("passphrase"), "correct horse battery\n");
    runInProcess(
            "keys",
            "protect",
            cluster.getOfflineDirectory().resolve("root-key.json").toString(),
            "--passphrase-file=" + passphrase)
        .requireSuccess();
    try (PortAllocator ports = new PortAllocator()) {
      runAdmin(
              "topology",
              "add-gateway",
              ports.allocatePorts(ClusterLayout.GATEWAY_PORT_COUNT).toString())
          .requireSuccess();
      Path pin = protectWithToken(KeyFiles.getWrappingKeyFile(cluster.getServerDirectory(added)));
      String[] start = {"gateway", "--directory=" + cluster.getServerDirectory(added)};
      environment.put("OFFPAY_PASSPHRASE_FILE", passphrase.toString());
      CommandResult refused = CommandResult.runOffpay(environment, start);
      assertThat(refused.requireFailure() + refused.output()).contains("CKR_PIN_INCORRECT");

      environment.put("OFFPAY_PASSPHRASE_FILE", pin.toString());
      ProcessBuilder builder =
          Distribution.createProcessBuilder(List.of(start))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("gateway.log").toFile());
      builder.environment().putAll(environment);
      Process gateway = builder.start();
      try {
        test.getCluster().getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
        lockOutWithoutOfflineDirectory(cluster);
        settleThroughRemainingGateway();

        assertThat(runAdmin("keys", "rotate", "signing", "sealing").requireFailure())
            .contains("OFFPAY_ROOT_PASSPHRASE_FILE");
        CommandResult.runOffpay(
                Map.of("OFFPAY_ROOT_PASSPHRASE_FILE", passphrase.toString()),
                "keys",
                "rotate",
                "signing",
                "sealing",
                "--cluster=" + cluster.getPath())
            .requireSuccess();
        assertThat(new KeyOperations(test.getCluster().getAdmin()).fetchRing().recipients())
            .extracting(Recipient::name)
            .containsExactlyInAnyOrder("offline", "node-0", "gateway-1");
        settleThroughRemainingGateway();
      } finally {
        gateway.destroyForcibly().waitFor();
      }
    }
  }

  private void lockOutWithoutOfflineDirectory(ClusterDirectory cluster) throws IOException {
    Path home = directory.resolve("ada");
    test.createClientDirectory("ada", Role.FUNDING, home);
    Path vault = directory.resolve("vault");
    FileUtils.moveDirectory(cluster.getOfflineDirectory().toFile(), vault.toFile());
    runInProcess("bank", "policy", "--cluster=" + home).requireSuccess();

    assertThat(runAdmin("tls", "revoke", "operator").requireFailure()).contains("offpay itself");
    for (String misspeltName : List.of("Ada", "node-77")) {
      assertThat(runAdmin("tls", "revoke", misspeltName).requireFailure())
          .contains("nothing was revoked");
      assertThat(test.getCluster().getAdmin().fetchTopology().isHolderRevoked(misspeltName))
          .isFalse();
    }
    runAdmin("tls", "revoke", "issued-elsewhere", "--unlisted").requireSuccess();
    assertThat(test.getCluster().getAdmin().fetchTopology().isHolderRevoked("issued-elsewhere"))
        .isTrue();
    runAdmin("tls", "revoke", "ada").requireSuccess();
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(runInProcess("bank", "policy", "--cluster=" + home).requireFailure())
                .contains("revoked"));
    runAdmin("topology", "remove", "gateway-0").requireSuccess();
    test.getCluster().getServers().getProcess(ServerId.ofGateway(0)).stop();

    assertThat(test.getCluster().getAdmin().fetchTopology().isHolderRevoked("gateway-0")).isTrue();
    FileUtils.moveDirectory(vault.toFile(), cluster.getOfflineDirectory().toFile());
  }

  private void settleThroughRemainingGateway() throws IOException {
    test.reconnectBank();
    SamplePayment payment = test.createPayer(0).createPayment(0, test.createWallet(0), 5);
    assertThat(test.getBank().uploadUntilDecided(1, List.of(payment.packet())).get(0).outcome())
        .isEqualTo(Outcome.SETTLED);
  }

  /** Returns the file with the PIN. */
  private Path protectWithToken(Path keyFile) throws IOException {
    Path tokens = Files.createDirectory(directory.resolve("tokens"));
    environment.put(
        "SOFTHSM2_CONF",
        Files.writeString(
                directory.resolve("softhsm2.conf"), "directories.tokendir = " + tokens + "\n")
            .toString());
    ProcessBuilder builder =
        new ProcessBuilder(
            "softhsm2-util --init-token --free --label bank --pin 4711 --so-pin 0815".split(" "));
    builder.environment().putAll(environment);
    String slot =
        new String(builder.start().getInputStream().readAllBytes(), UTF_8)
            .strip()
            .replaceFirst("(?s).* ", "");
    Path pin = Files.writeString(directory.resolve("pin"), "4711");
    CommandResult.runOffpay(
            environment,
            "keys",
            "protect",
            keyFile.toString(),
            "--passphrase-file=" + pin,
            "--pkcs11-library=" + SOFTHSM_LIBRARY,
            "--pkcs11-slot=" + slot)
        .requireSuccess();
    assertThat(SecretFiles.isProtected(keyFile)).isTrue();
    return pin;
  }

  private CommandResult runAdmin(String... words) {
    return runInProcess(
        Stream.concat(
                Stream.of(words),
                Stream.of("--cluster=" + test.getCluster().getDirectory().getPath()))
            .toArray(String[]::new));
  }
}
