package org.offpay.systemtests.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BackupManifest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.CheckedLoad;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.systemtests.support.Threads;

class BackupTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));
  @AutoClose private final PortAllocator ports = new PortAllocator();
  @TempDir private Path root;

  @Test
  void restore_backupTakenUnderLoad_balancesAndReturnsTheSameReceipts() throws Exception {
    Path backup = root.resolve("backup");

    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    // Both store a cluster document, which must not carry over to the new cluster.
    test.runCommand("keys", "rotate", "signing");
    test.runCommand("topology", "add-shards", "--total=4");
    SamplePayment beforeBackup = payer.createPayment(0, payee, 100);
    SamplePayment afterBackup = payer.createPayment(1, payee, 20);
    AtomicReference<Verdict> receipt = new AtomicReference<>();
    CheckedLoad.runWithLoad(
        test.getCluster(),
        10,
        () -> {
          receipt.set(test.settlePayment(beforeBackup));
          test.runCommand("backup", "create", backup.toString());
          test.settlePayment(afterBackup);
        });
    SamplePayment underLaterAllowance = test.createPayer(1).createPayment(0, payee, 3);
    test.getCluster().getServers().stopAll();

    BackupManifest manifest = new BackupDirectory(backup).listBases().get(0).manifest();
    try (LocalCluster restored =
            LocalCluster.start(
                new LocalClusterOptions(4, 1), Restores.of(backup, test.getCluster()));
        SampleBank bank = new SampleBank(restored.getDirectory())) {
      Snapshot snapshot = bank.takeSnapshot();
      assertThat(snapshot.balanceTotal()).isEqualTo(manifest.totals().balanceTotal());
      assertThat(snapshot.escrowTotal()).isEqualTo(manifest.totals().escrowTotal());
      assertThat(bank.readBalance(payee).balance()).isEqualTo(100);

      List<Verdict> verdicts =
          bank.uploadUntilDecided(
              0,
              List.of(beforeBackup.packet(), afterBackup.packet(), underLaterAllowance.packet()));

      assertThat(verdicts.get(0)).isEqualTo(receipt.get());
      assertThat(verdicts)
          .extracting(Verdict::outcome)
          .containsExactly(Outcome.SETTLED, Outcome.SETTLED, Outcome.FORGED);
      assertThat(bank.readBalance(payee).balance()).isEqualTo(120);
      // The backup is not in the log, so a replica that loses its disk needs a snapshot.
      restored.wipeDisk(ServerId.ofNode(1));
      restored.startServer(ServerId.ofNode(1));
      restored.waitUntilCaughtUp(ServerId.ofNode(1));
      CommandResult.runOffpay("audit", "--full", "--cluster=" + restored.getDirectory().getPath())
          .requireSuccess();
    }
    assertHoldsNoWrappingKey(backup);
    assertDamageIsDetected(backup, manifest);
  }

  @Test
  void create_sourceIsKilledDuringTheDownload_usesAnotherReplica() throws Exception {
    Path backup = root.resolve("backup");
    ServerId leader = test.waitForReplicas(1).get(0);

    Threads.callConcurrently(
        2,
        index -> {
          if (index == 0) {
            return test.runCommand("backup", "create", backup.toString());
          }
          Awaitility.await()
              .atMost(TestCluster.TIMEOUT)
              .pollInterval(Duration.ofMillis(1))
              .until(() -> Files.exists(backup.resolve("shard-1")));
          test.getCluster().killServer(leader);
          return "";
        });

    CommandResult.runOffpay("backup", "verify", backup.toString()).requireSuccess();
  }

  private void assertHoldsNoWrappingKey(Path backup) throws IOException {
    ClusterDirectory cluster = test.getCluster().getDirectory();
    List<String> secrets =
        cluster.listServers().stream()
            .map(
                server ->
                    KeyFiles.readWrappingKey(cluster.getServerDirectory(server)).exposeBytes())
            .flatMap(
                secret ->
                    Stream.of(
                        new String(secret, ISO_8859_1), Base64.getEncoder().encodeToString(secret)))
            .toList();
    try (Stream<Path> paths = Files.walk(backup)) {
      assertThat(paths.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(secrets)
                      .as("wrapping keys in %s", file)
                      .noneMatch(Files.readString(file, ISO_8859_1)::contains));
    }
  }

  private void assertDamageIsDetected(Path backup, BackupManifest manifest) throws IOException {
    Path file = backup.resolve("shard-1").resolve(manifest.shards().get(1).files().get(0).name());
    CommandResult.runOffpay("backup", "verify", backup.toString()).requireSuccess();
    byte[] content = Files.readAllBytes(file);
    content[0] ^= 1;
    Files.write(file, content);
    Path directory = root.resolve("damaged");

    String errors =
        Restores.of(backup, test.getCluster())
            .runRestore(directory, new LocalClusterOptions(3, 1).createLayout(ports))
            .requireFailure();

    assertThat(errors).contains(file + " is damaged");
    assertThat(directory).doesNotExist();
    assertThat(CommandResult.runOffpay("backup", "verify", backup.toString()).requireFailure())
        .contains(file + " is damaged");
  }
}
