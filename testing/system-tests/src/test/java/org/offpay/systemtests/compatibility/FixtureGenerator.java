package org.offpay.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.PendingFoundings;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.systemtests.compatibility.Fixture.Credit;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/**
 * Writes the fixture of the current version. It runs only when named: see
 * docs/operation/release.md.
 */
class FixtureGenerator {
  private static final Duration LIFETIME = Duration.ofDays(45 * 365);
  private static final long SPOOLED_AMOUNT = 77;
  private static final Set<String> DISPOSABLE_FILE_NAMES =
      Set.of("server.log", "server.pid", "tmp", "store");

  private final FixtureLedger ledger = new FixtureLedger();
  private Fixture fixture;

  @Test
  void generateFixture(@TempDir Path root) throws IOException {
    String name = CommandResult.runOffpay("--version").requireSuccess().strip().replace(' ', '-');
    Path archive = Fixture.ARCHIVE_DIRECTORY.resolve(name + "-test-only.zip");
    assertThat(archive).as("the fixture of a release is never replaced").doesNotExist();
    fixture = new Fixture(root);
    Files.copy(Fixture.ARCHIVE_DIRECTORY.resolve("README.md"), root.resolve("README.md"));

    try (LocalCluster original =
        LocalCluster.start(Fixture.CLUSTER_OPTIONS, FixtureGenerator::createCluster)) {
      RecordedAnswers atBackup = writeBackup(original);
      waitForSnapshots(original);
      writeCluster(original, atBackup);
    }
    fixture.writeArchive(archive);
  }

  /** The first keys are used even before their start time, and expire two years after it. */
  private static void createCluster(ClusterDirectory directory, ClusterLayout layout)
      throws IOException {
    long keyStartMillis = Instant.now().plus(LIFETIME).toEpochMilli();
    ClusterProvisioner.createCluster(
        directory,
        layout,
        (offline, gateways) -> KeyFiles.initializeBank(offline, gateways, keyStartMillis),
        layout.shardCount());
    new PendingFoundings(directory).addAllShards();
  }

  private RecordedAnswers writeBackup(LocalCluster cluster) throws IOException {
    try (SampleBank bank = new SampleBank(cluster.getDirectory())) {
      ledger.setPolicy(bank, LIFETIME);
      ledger.addCustomers(bank, "snapshot-");
      RecordedAnswers answers = ledger.recordAnswers(bank);
      runCommand(cluster, "backup", "create", fixture.getBackupDirectory().toString());
      return answers;
    }
  }

  /** Writes enough log for each idle replica to save a snapshot, so the fixture has both. */
  private static void waitForSnapshots(LocalCluster cluster) {
    LedgerClient client = cluster.getAdmin().getLedger();
    for (Topology.Shard shard : client.getTopology().shards()) {
      for (int version = 0; version < 200; version++) {
        client.callShard(shard.id(), new PutDocument("padding", version, new byte[60_000])).join();
      }
      for (int nodeId : shard.replicas()) {
        Path snapshots =
            cluster
                .getDirectory()
                .getServerDirectory(ServerId.ofNode(nodeId))
                .resolve("data/shard-" + shard.id() + "/raft/current/snapshots");
        TestCluster.waitUntilAsserted(
            () -> assertThat(snapshots).isDirectoryContaining("regex:.*/\\d+"));
      }
    }
  }

  private void writeCluster(LocalCluster cluster, RecordedAnswers atBackup) throws IOException {
    try (SampleBank bank = new SampleBank(cluster.getDirectory())) {
      runCommand(cluster, "keys", "rotate", "address", "enrolment");
      ledger.addCustomers(bank, "log-");
      Credit carried = writeWallets(cluster, bank);
      SamplePayer payer =
          bank.createPayer(bank.createWallet("spool-payer"), 100, AllowanceRequest.of(100));
      SampleWallet payee = bank.createWallet("spool-payee");
      runCommand(cluster, "audit", "--full");
      Files.write(
          fixture.getExpectationsFile(),
          ApiJson.write(
              new Fixture.Expectations(
                  atBackup,
                  ledger.recordAnswers(bank),
                  new Credit(payee.id(), SPOOLED_AMOUNT),
                  carried,
                  FixtureLedger.recordShardExchanges(cluster.getAdmin().getLedger(), "log-"))));

      for (int nodeId = 0; nodeId < Fixture.CLUSTER_OPTIONS.nodeCount(); nodeId++) {
        cluster.killServer(ServerId.ofNode(nodeId));
      }
      assertThat(
              bank.uploadPackets(
                  0, List.of(payer.createPayment(0, payee, SPOOLED_AMOUNT).packet())))
          .containsExactly(UploadResult.Undecided.RETRY);
      cluster.killServer(ServerId.ofGateway(0));
    }
    FileUtils.copyDirectory(
        cluster.getDirectory().getPath().toFile(),
        fixture.getCluster().getPath().toFile(),
        file -> !DISPOSABLE_FILE_NAMES.contains(file.getName()));
  }

  private Credit writeWallets(LocalCluster cluster, SampleBank bank) throws IOException {
    WalletId buyer = enrolWallet(cluster, bank, "buyer");
    WalletId seller = enrolWallet(cluster, bank, "seller");
    enrolWallet(cluster, bank, "carrier");
    bank.getBankApi()
        .execute(BankCalls.depositFunds(TransactionRequest.of(buyer, 50_00, "deposit")));
    fixture.runWalletCommand("buyer", "load", "50");
    String request = fixture.runWalletCommand("seller", "request", "12.50");
    fixture.runWalletCommand(
        "seller", "accept", fixture.runWalletCommand("buyer", "pay", "--yes", request));
    fixture.runWalletCommand(
        "carrier", "relay", "import", fixture.runWalletCommand("seller", "relay", "export"));
    return new Credit(seller, 12_50);
  }

  private WalletId enrolWallet(LocalCluster cluster, SampleBank bank, String name)
      throws IOException {
    WalletId wallet = bank.createWallet(name).id();
    bank.getBankApi().execute(BankCalls.replaceKey(wallet, new KeyReplacement(0, null)));
    String code = bank.getBankApi().execute(BankCalls.createEnrolmentCode(wallet, null)).code();
    fixture.runWalletCommand(name, "enrol", code, "--cluster=" + cluster.getDirectory().getPath());
    return wallet;
  }

  private static void runCommand(LocalCluster cluster, String... arguments) throws IOException {
    CommandResult.runWithOption("--cluster=" + cluster.getDirectory().getPath(), arguments)
        .requireSuccess();
  }
}
