package org.offpay.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.KeyOperations;
import org.offpay.admin.ServerId;
import org.offpay.admin.ShardMover;
import org.offpay.admin.TopologyEditor;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.api.history.FeedConsumers.FeedConsumer;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PeerText;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.SigningCounters;

/** Opens the files that each release wrote. */
class CompatibilityTest {
  @TempDir private Path root;

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> files = Files.list(Fixture.ARCHIVE_DIRECTORY)) {
      return files.filter(file -> file.toString().endsWith(".zip")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void start_releasedCluster_repeatsItsAnswersAndSettlesUndecidedPayments(Path archive)
      throws IOException {
    Fixture fixture = Fixture.extractArchive(archive, root);
    Fixture.Expectations expected = fixture.readExpectations();

    try (LocalCluster cluster = fixture.startCluster();
        SampleBank bank = new SampleBank(cluster.getDirectory())) {
      waitUntilAsserted(
          () ->
              assertThat(readBalance(bank, expected.spooled().payee()))
                  .isEqualTo(expected.spooled().amount()));
      expected.atShutdown().assertRepeated(bank);
      checkWallets(fixture, bank, expected.carried());
      checkTicketActivation(fixture, cluster, bank, expected.carried().payee());
      checkKeySharing(cluster, bank, expected.atShutdown());
      assertAuditPasses(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void restore_releasedBackup_repeatsItsAnswers(Path archive) throws IOException {
    Fixture fixture = Fixture.extractArchive(archive, root);
    long startMillis = System.currentTimeMillis();

    try (LocalCluster cluster = fixture.restoreBackup(fixture.getCluster().getOfflineDirectory());
        SampleBank bank = new SampleBank(cluster.getDirectory())) {
      // A restore suspends each consumer. Resuming it must yield the recorded cursor.
      for (FeedConsumer consumer :
          bank.getBankApi().execute(BankCalls.listConsumers()).consumers()) {
        assertThat(consumer.lostFrom()).isNotNull();
        bank.getBankApi().execute(BankCalls.commitCursor(consumer.name(), consumer.resumeCursor()));
      }
      long policyVersion = bank.getBankApi().execute(BankCalls.getPolicy()).version();
      assertThat(policyVersion).isGreaterThanOrEqualTo(startMillis);
      fixture
          .readExpectations()
          .atBackup()
          .withVersionsAfterRestore(policyVersion)
          .withActiveKey(Restores.openKeys(cluster.getDirectory()))
          .assertRepeated(bank);
      assertAuditPasses(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void decode_releasedShardMessages_returnsTheSameValues(Path archive) throws IOException {
    assertThat(Fixture.extractArchive(archive, root).readExpectations().shardExchanges())
        .isNotEmpty()
        .allSatisfy(ShardExchange::assertDecodable);
  }

  private static void checkWallets(Fixture fixture, SampleBank bank, Fixture.Credit carried)
      throws IOException {
    assertThat(readBalance(bank, carried.payee())).isZero();
    // The carrier's store must open, but drops the packet with age. The seller keeps hers.
    fixture.runWalletCommand("carrier", "sync");
    assertThat(fixture.runWalletCommand("seller", "sync")).contains("settled");
    assertThat(readBalance(bank, carried.payee())).isEqualTo(carried.amount());

    // An earlier run's counter would be ahead, and make the extracted store a restored copy.
    Files.deleteIfExists(SigningCounters.locateFile(fixture.getWalletDirectory("buyer")));
    // This settles only if the buyer's store kept its allowance and its next serial.
    fixture.runWalletCommand(
        "buyer", "pay", "--yes", fixture.runWalletCommand("seller", "request", "0.01"));
    fixture.runWalletCommand("buyer", "sync");
    assertThat(readBalance(bank, carried.payee())).isEqualTo(carried.amount() + 1);
  }

  private static void checkTicketActivation(
      Fixture fixture, LocalCluster cluster, SampleBank bank, WalletId seller) throws IOException {
    if (new KeyOperations(cluster.getAdmin()).fetchRing().requiresTicketSupport()) {
      return;
    }
    VersionedPolicy current = bank.getBankApi().execute(BankCalls.getPolicy());
    ApiCall<?> activation =
        BankCalls.updatePolicy(current.version(), current.policy().withSealingTickets(true));
    assertThat(current.policy().hasSealingTickets()).isFalse();

    // A gateway that never starts announces nothing, like one of an earlier release.
    TopologyEditor topology = new TopologyEditor(cluster.getAdmin());
    GatewayClients firstGateway =
        GatewayClients.load(cluster.getDirectory().configFile()).selectGateway(0);
    try (PortAllocator ports = new PortAllocator();
        ApiClient client = firstGateway.createBankClient()) {
      ServerId added =
          topology.addGateway(
              ports.allocatePorts(ClusterLayout.GATEWAY_PORT_COUNT).toString(), null);
      assertThatThrownBy(() -> client.execute(activation))
          .hasMessageContaining("gateways [" + added.index() + "]");
      topology.removeServer(
          added, new ShardMover(cluster.getAdmin(), line -> {}), /* discardsSpool= */ true);
    }
    bank.getBankApi().execute(activation);

    // The allowance that the earlier release issued gets tickets.
    long balance = readBalance(bank, seller);
    AtomicInteger saleCount = new AtomicInteger();
    waitUntilAsserted(
        () -> {
          fixture.runWalletCommand("buyer", "sync");
          String reply =
              fixture.runWalletCommand(
                  "buyer", "pay", "--yes", fixture.runWalletCommand("seller", "request", "0.01"));
          saleCount.incrementAndGet();
          assertThat(PeerText.parseMessage(reply).encode())
              .hasSizeLessThan(PaymentReply.MAX_LENGTH);
        });
    fixture.runWalletCommand("buyer", "sync");
    assertThat(readBalance(bank, seller)).isEqualTo(balance + saleCount.get());
  }

  /** The nodes must sign the bytes that the release's gateway has signed. */
  private static void checkKeySharing(
      LocalCluster cluster, SampleBank bank, RecordedAnswers recorded) throws IOException {
    ServerId gateway = ServerId.ofGateway(0);
    assertThat(sumNodeMetric(cluster, "offpay_node_verdicts_signed_total")).isZero();
    String option = "--cluster=" + cluster.getDirectory().getPath();
    assertThat(CommandResult.runOffpay("keys", "share", option).requireSuccess())
        .contains("node-0/wrapping-key.json", "node-1/wrapping-key.json");
    long version = new KeyOperations(cluster.getAdmin()).fetchRing().version();
    waitUntilAsserted(
        () ->
            assertThat(sumNodeMetric(cluster, "offpay_node_key_ring_version"))
                .isEqualTo(2.0 * version));
    // A restart empties the gateway's cache.
    cluster.killServer(gateway);
    cluster.startServer(gateway);
    cluster.waitUntilCaughtUp(gateway);

    for (RecordedAnswers.Upload upload : recorded.uploads()) {
      assertThat(bank.uploadUntilDecided(0, List.of(upload.packet())).get(0).encode())
          .isEqualTo(upload.verdict());
    }
    assertThat(sumNodeMetric(cluster, "offpay_node_verdicts_signed_total")).isPositive();
  }

  private static double sumNodeMetric(LocalCluster cluster, String name) {
    return cluster.getDirectory().readTopology().nodes().stream()
        .mapToDouble(
            node ->
                cluster
                    .getAdmin()
                    .getMonitoring()
                    .readMetric(node.getMonitoringAddress(), name)
                    .orElseThrow())
        .sum();
  }

  private static long readBalance(SampleBank bank, WalletId wallet) throws IOException {
    return bank.getBankApi()
        .execute(BankCalls.getWallet(wallet, Consistency.STRONG))
        .funds()
        .balance();
  }

  private static void assertAuditPasses(LocalCluster cluster) throws IOException {
    CommandResult.runOffpay("audit", "--full", "--cluster=" + cluster.getDirectory().getPath())
        .requireSuccess();
  }
}
