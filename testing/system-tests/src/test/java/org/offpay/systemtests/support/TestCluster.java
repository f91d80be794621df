package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.offpay.admin.ExpiryOperations;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.snapshot.ReplicaDigests.ReplicaDigest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.tls.Role;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

/**
 * Gives each test a new cluster of real processes. The test fails if a server crashes or logs an
 * uncaught exception. The servers' logs are kept in {@code target/server-logs}.
 *
 * <pre>{@code
 * @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));
 * }</pre>
 */
public final class TestCluster implements BeforeEachCallback, AfterEachCallback {
  /** The timeout of every wait. It is long enough for a busy machine with 2 cores. */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The deposit and the allowance of a payer from {@link #createPayer}. */
  public static final long ESCROW_AMOUNT = 100_000;

  private static final int CPUS_PER_FORK = 4;

  private final LocalClusterOptions options;
  private final LocalCluster.Provisioning provisioning;
  private final AtomicInteger walletCount = new AtomicInteger();
  private LocalCluster cluster;
  private SampleBank bank;

  public TestCluster(LocalClusterOptions options) {
    this(options, ClusterProvisioner::createCluster);
  }

  public TestCluster(LocalClusterOptions options, LocalCluster.Provisioning provisioning) {
    this.provisioning = provisioning;
    this.options = options.withMaxCpuCount(CPUS_PER_FORK);
  }

  /** Repeats {@code assertion} until it passes, for at most {@link #TIMEOUT}. */
  public static void waitUntilAsserted(ThrowingRunnable assertion) {
    Awaitility.await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(assertion);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    cluster = LocalCluster.start(options, provisioning);
    bank = new SampleBank(cluster.getDirectory());
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    if (cluster == null) {
      return;
    }
    try (LocalCluster closedCluster = cluster;
        SampleBank closedBank = bank) {
      List<Path> logFiles = saveLogs(context);
      cluster.getServers().checkNoCrash();
      for (Path logFile : logFiles) {
        assertThat(Files.readAllLines(logFile))
            .filteredOn(line -> line.contains("Uncaught exception"))
            .as("uncaught exceptions in %s", logFile)
            .isEmpty();
      }
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public SampleBank getBank() {
    return bank;
  }

  /** Destroys the cluster, and continues with one that is restored from {@code backup}. */
  public void restoreCluster(Path backup) throws IOException {
    cluster.getServers().stopAll();
    LocalCluster restored = LocalCluster.start(options, Restores.of(backup, cluster));
    cluster.close();
    cluster = restored;
    Restores.confirmCurrency(cluster);
    reconnectBank();
  }

  /** Makes {@link #getBank} adopt changed TLS credentials and gateways. */
  public void reconnectBank() throws IOException {
    bank.close();
    bank = new SampleBank(cluster.getDirectory());
  }

  /** Runs an {@code offpay} command against this cluster, and returns its standard output. */
  public String runCommand(String... arguments) throws IOException {
    return tryCommand(arguments).requireSuccess();
  }

  /** Runs an {@code offpay} command against this cluster. It may fail. */
  public CommandResult tryCommand(String... arguments) throws IOException {
    return CommandResult.runWithOption(
        "--cluster=" + cluster.getDirectory().configFile(), arguments);
  }

  /** Issues an auditor's credentials, and writes all that her commands need to {@code home}. */
  public void createAuditorDirectory(String name, Path home) throws IOException {
    createClientDirectory(name, Role.AUDITOR, home);
  }

  /** As {@link #createAuditorDirectory}, for any role of a person. */
  public void createClientDirectory(String name, Role role, Path home) throws IOException {
    runCommand("tls", "issue", name, "--role=" + role);
    Path source = cluster.getDirectory().getPath();
    FileUtils.moveDirectory(source.resolve(name).toFile(), home.resolve("operator").toFile());
    for (String file : List.of("cluster.json", "monitoring-tokens/metrics")) {
      FileUtils.copyFile(source.resolve(file).toFile(), home.resolve(file).toFile());
    }
  }

  /** Sets the policy's expiry margin, and waits until every shard applies it. */
  public void setExpiryMargin(Duration margin) throws IOException {
    VersionedPolicy current = bank.getBankApi().execute(BankCalls.getPolicy());
    bank.getBankApi()
        .execute(
            BankCalls.updatePolicy(
                current.version(), current.policy().withExpiryMarginMillis(margin.toMillis())));
    waitUntilAsserted(
        () ->
            assertThat(new ExpiryOperations(cluster.getAdmin()).readStates())
                .allMatch(
                    answer ->
                        answer.state() != null
                            && answer.state().marginMillis() == margin.toMillis()));
  }

  /** Registers wallets until one is on {@code shardId}, and returns that one. */
  public SampleWallet createWallet(int shardId) throws IOException {
    while (true) {
      SampleWallet wallet = bank.createWallet("wallet-" + walletCount.incrementAndGet());
      if (wallet.id().shard() == shardId) {
        return wallet;
      }
    }
  }

  /** Returns a payer on {@code shardId} with all of {@link #ESCROW_AMOUNT} in escrow. */
  public SamplePayer createPayer(int shardId) throws IOException {
    return bank.createPayer(
        createWallet(shardId), ESCROW_AMOUNT, AllowanceRequest.of(ESCROW_AMOUNT));
  }

  /** Uploads the payment to gateway 0 until it has a verdict. */
  public Verdict uploadPayment(SamplePayment payment) throws IOException {
    return bank.uploadUntilDecided(0, List.of(payment.packet())).get(0);
  }

  /** Uploads the payment, and asserts that it gets a receipt. */
  public Verdict settlePayment(SamplePayment payment) throws IOException {
    Verdict verdict = uploadPayment(payment);
    assertThat(verdict.outcome()).isEqualTo(Outcome.SETTLED);
    assertThat(verdict.subject()).isEqualTo(payment.body().computeId());
    return verdict;
  }

  /** Waits until the shard's preferred leader leads, and returns it, then the followers. */
  public List<ServerId> waitForReplicas(int shardId) {
    Shard shard = cluster.getAdmin().getLedger().getTopology().getShard(shardId);
    ServerId leader = ServerId.ofNode(shard.preferredLeader());
    waitUntilAsserted(() -> assertThat(cluster.waitForLeader(shardId)).isEqualTo(leader));
    return Stream.concat(Stream.of(leader), shard.replicas().stream().map(ServerId::ofNode))
        .distinct()
        .toList();
  }

  public String fetchMetrics(ServerId server) {
    return cluster
        .getAdmin()
        .getMonitoring()
        .fetchMetrics(server.getMonitoringAddress(cluster.getDirectory().readTopology()))
        .join()
        .orElseThrow();
  }

  /** Returns the sum of the series of a metric, which {@code server} must export. */
  public double sumMetric(ServerId server, String name) {
    String metrics = fetchMetrics(server);
    assertThat(metrics).contains(name);
    return MonitoringClient.sumSeries(metrics, name);
  }

  /** Asserts that exactly {@code amount} has moved from the payer's escrow to the payee. */
  public void assertTransferred(SamplePayer payer, SampleWallet payee, long amount)
      throws IOException {
    assertThat(bank.readBalance(payer.wallet()).escrow())
        .as("payer's escrow")
        .isEqualTo(payer.allowance().ceiling() - amount);
    assertThat(bank.readBalance(payee).balance()).as("payee's balance").isEqualTo(amount);
  }

  /** Waits for every server, then asserts that the ledger balances and all replicas agree. */
  public void assertLedgerConsistent() throws IOException {
    cluster.getAdmin().waitUntilHealthy(TIMEOUT);
    Snapshot snapshot = bank.takeSnapshot();
    assertThat(snapshot.balanceTotal() + snapshot.escrowTotal())
        .isEqualTo(snapshot.depositTotal() - snapshot.withdrawalTotal());
    List<ReplicaDigest> digests =
        bank.getBankApi().execute(BankCalls.getReplicaDigests(snapshot.epoch())).replicas();
    assertThat(digests).extracting(ReplicaDigest::error).containsOnlyNulls();
    assertThat(digests.stream().map(replica -> replica.shard() + ":" + replica.digest()).distinct())
        .hasSameSizeAs(snapshot.shards());
  }

  private List<Path> saveLogs(ExtensionContext context) throws IOException {
    Path directory =
        Path.of(
            "target",
            "server-logs",
            context.getRequiredTestClass().getSimpleName(),
            context.getDisplayName().replaceAll("[^\\w-]", ""));
    Files.createDirectories(directory);
    List<Path> logFiles = new ArrayList<>();
    for (ServerId server : cluster.getServers().listServers()) {
      Path logFile = cluster.getServers().getProcess(server).getLogFile();
      logFiles.add(
          Files.copy(
              logFile, directory.resolve(server + ".log"), StandardCopyOption.REPLACE_EXISTING));
    }
    return logFiles;
  }
}
