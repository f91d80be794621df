package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.io.FileIo;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.Restores;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.transport.Transport;

/** One shard with full archive segments. Its payments are unsigned, to be quick. */
class LargeArchiveTest {
  private static final int PAYER_COUNT = 50;
  private static final int ROUND_SERIAL_COUNT = 2_000;
  private static final long REFUSED_CALL_MILLIS = 3_000;
  private static final String SEGMENT = "archive-bodies/0000000000000000000.segment";

  @RegisterExtension
  final TestCluster test =
      new TestCluster(
          new LocalClusterOptions(3, 1),
          (directory, layout) ->
              ClusterProvisioner.createCluster(directory, layout.withShardCount(1)));

  @TempDir private Path root;

  private final List<SyntheticPayer> payers = new ArrayList<>();
  private WalletId payee;

  @Test
  void recover_emptyDiskAndRestore_sharesSegmentsAndKeepsEveryVerdict() throws IOException {
    List<ServerId> nodes = test.waitForReplicas(0);
    LocalCluster cluster = test.getCluster();
    cluster.getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
    payee = test.createWallet(0).id();
    long[] decisions = fillArchive(nodes);
    for (ServerId node : nodes) {
      assertThat(Files.mismatch(getSegment(node), getSegment(nodes.get(0)))).isEqualTo(-1);
    }

    // The new replica replays this conflict, which reads the oldest segment.
    cluster.killServer(nodes.get(2));
    cluster.wipeDisk(nodes.get(2));
    assertThat(Decision.unpack(submitPayments(0, payers.get(0).wallet(), 0, 1)[0]).outcome())
        .isEqualTo(Outcome.SERIAL_CONFLICT);
    cluster.startServer(nodes.get(2));
    test.assertLedgerConsistent();
    assertThat(Files.mismatch(getSegment(nodes.get(2)), getSegment(nodes.get(0)))).isEqualTo(-1);

    assertThat(
            test.runCommand(
                "bank", "totals", payee.toString(), "--from=2000-01-01", "--to=2999-01-01"))
        .containsPattern("Sales +200000")
        .containsPattern("Net +2000.00");

    // A base shares the segment with the previous one unless that copy is damaged.
    test.runCommand("backup", "create", root.resolve("first").toString());
    flipBit(root.resolve("first/shard-0/" + SEGMENT));
    createBackup("second", "first");
    cluster.killServer(nodes.get(0));
    cluster.waitForLeader(0);
    createBackup("third", "second");
    assertThat(
            Files.isSameFile(
                root.resolve("second/shard-0/" + SEGMENT),
                root.resolve("third/shard-0/" + SEGMENT)))
        .isTrue();
    FileUtils.deleteDirectory(root.resolve("second").toFile());
    CommandResult.runOffpay("backup", "verify", root.resolve("third").toString()).requireSuccess();

    restoreWithoutArchive(root.resolve("third"), decisions);
  }

  private void restoreWithoutArchive(Path backup, long[] decisions) throws IOException {
    test.getCluster().getServers().stopAll();
    Restores restore = Restores.of(backup, test.getCluster());
    Path unmounted = root.resolve("unmounted");
    try (LocalCluster cluster =
        LocalCluster.start(
            new LocalClusterOptions(3, 1),
            (directory, layout) -> {
              restore.writeCluster(directory, layout);
              Files.move(backup, unmounted);
            })) {
      long[] settled = submitPayments(cluster.getDirectory(), 1, payee, 2 * ROUND_SERIAL_COUNT, 1);
      assertThat(Decision.unpack(settled[0]).outcome()).isEqualTo(Outcome.SETTLED);
      assertThat(
              CommandResult.runOffpay("status", "--cluster=" + cluster.getDirectory().getPath())
                  .output())
          .contains("has yet to fetch");
      FileClaim claim = createClaim(payee);
      try (Transport transport = openTransport(cluster.getDirectory());
          LedgerClient gateway = connect(transport, cluster.getDirectory())) {
        assertOldRecordIsUnavailable(cluster, gateway, claim);
      }

      Files.move(unmounted, backup);

      cluster.getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
      assertThat(submitPayments(cluster.getDirectory(), 0, payee, 0, ROUND_SERIAL_COUNT))
          .isEqualTo(decisions);
      try (Transport transport = openTransport(cluster.getDirectory());
          LedgerClient gateway = connect(transport, cluster.getDirectory())) {
        assertThat(gateway.getShardClient().call(0, claim, TestCluster.TIMEOUT.toMillis()))
            .succeedsWithin(TestCluster.TIMEOUT);
      }
    }
  }

  /** Each request that reads the record must fail without blocking the shard's log. */
  private void assertOldRecordIsUnavailable(
      LocalCluster cluster, LedgerClient gateway, FileClaim claim) {
    ShardClient client = gateway.getShardClient();
    SoftAssertions softly = new SoftAssertions();
    for (Topology.Node node : client.getTopology().nodes()) {
      Address address = ServerId.ofNode(node.id()).getMonitoringAddress(client.getTopology());
      softly
          .assertThat(cluster.getAdmin().getMonitoring().findReadinessProblem(address).join())
          .as("the readiness problem of node %d", node.id())
          .isPresent();
    }
    byte[] copy = Arrays.copyOf(claim.signedPayment(), Decision.PAYMENT_LENGTH);
    List<CompletableFuture<?>> calls =
        List.of(
            client.submitPayments(0, copy, PaymentSource.REPLAY, REFUSED_CALL_MILLIS),
            client.call(0, claim, REFUSED_CALL_MILLIS),
            client.call(0, new HoldClaim(claim), REFUSED_CALL_MILLIS),
            client.call(
                0,
                new ExcludePayment(createClaim(payers.get(1).wallet()).signedPayment(), 0),
                REFUSED_CALL_MILLIS));
    for (CompletableFuture<?> call : calls) {
      softly.assertThatThrownBy(call::join).hasCauseInstanceOf(ShardUnavailableException.class);
    }
    softly
        .assertThatCode(
            () -> {
              long[] settled =
                  submitPayments(gateway, payers.get(2), payee, 2 * ROUND_SERIAL_COUNT, 1);
              assertThat(Decision.unpack(settled[0]).outcome()).isEqualTo(Outcome.SETTLED);
            })
        .as("a new payment")
        .doesNotThrowAnyException();
    softly.assertAll();
  }

  /** Returns a claim with a receipt for the first serial of the first payer. */
  private FileClaim createClaim(WalletId recipient) {
    ByteBuffer payment = ByteBuffer.allocate(Decision.PAYMENT_LENGTH);
    appendPayment(payment, payers.get(0), 0, recipient);
    return new FileClaim(
        Arrays.copyOf(payment.array(), PaymentLayout.SIGNED_LENGTH),
        Outcome.SETTLED,
        null,
        true,
        0);
  }

  /** One follower restarts from a snapshot between an allowance's payments. */
  private long[] fillArchive(List<ServerId> nodes) throws IOException {
    LedgerClient ledger = test.getCluster().getAdmin().getLedger();
    for (int index = 0; index < PAYER_COUNT; index++) {
      SyntheticPayer payer =
          new SyntheticPayer(
              ledger
                  .callShard(0, SyntheticPayer.createRegistration("payer-" + index, 0))
                  .join()
                  .wallet());
      ledger.callShard(0, payer.createDeposit()).join();
      ledger
          .callShard(
              0,
              payer.createAllowanceRequest(
                  Limits.MAX_SERIAL_COUNT, Limits.MAX_DURATION_MILLIS, Limits.MAX_DURATION_MILLIS))
          .join();
      payers.add(payer);
    }
    long[] decisions = settleRound(0);
    waitForSnapshots(nodes, 100_000);
    test.getCluster().killServer(nodes.get(1));
    test.getCluster().startServer(nodes.get(1));
    test.getCluster().waitUntilCaughtUp(nodes.get(1));
    settleRound(ROUND_SERIAL_COUNT);
    waitForSnapshots(nodes, 200_000);
    return decisions;
  }

  /** Returns the decisions of the first payer. */
  private long[] settleRound(int firstSerial) throws IOException {
    try (Transport transport = openTransport(test.getCluster().getDirectory());
        LedgerClient gateway = connect(transport, test.getCluster().getDirectory())) {
      return payers.stream()
          .map(payer -> submitPayments(gateway, payer, payee, firstSerial, ROUND_SERIAL_COUNT))
          .toList()
          .get(0);
    }
  }

  /** An idle replica saves a snapshot after about 8 MiB of log. */
  private void waitForSnapshots(List<ServerId> nodes, long recordCount) {
    for (ServerId node : nodes) {
      Path snapshots =
          test.getCluster().getDataDirectory(node).resolve("shard-0/raft/current/snapshots");
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(FileIo.listDirectory(snapshots))
                  .anyMatch(
                      snapshot ->
                          snapshot.getFileName().toString().startsWith("0")
                              && FileUtils.sizeOf(snapshot.resolve("files/archive-bodies").toFile())
                                  > 166 * recordCount));
    }
  }

  private long[] submitPayments(int payerIndex, WalletId recipient, int firstSerial, int count)
      throws IOException {
    return submitPayments(
        test.getCluster().getDirectory(), payerIndex, recipient, firstSerial, count);
  }

  private long[] submitPayments(
      ClusterDirectory directory, int payerIndex, WalletId recipient, int firstSerial, int count)
      throws IOException {
    try (Transport transport = openTransport(directory);
        LedgerClient gateway = connect(transport, directory)) {
      return submitPayments(gateway, payers.get(payerIndex), recipient, firstSerial, count);
    }
  }

  private static long[] submitPayments(
      LedgerClient gateway, SyntheticPayer payer, WalletId recipient, int firstSerial, int count) {
    ByteBuffer batch = ByteBuffer.allocate(count * Decision.PAYMENT_LENGTH);
    IntStream.range(0, count)
        .forEach(index -> appendPayment(batch, payer, firstSerial + index, recipient));
    return gateway
        .getShardClient()
        .submitPayments(0, batch.array(), PaymentSource.UPLOAD, TestCluster.TIMEOUT.toMillis())
        .join();
  }

  /** Adds the version, without which a claim cannot be decoded. */
  private static void appendPayment(
      ByteBuffer batch, SyntheticPayer payer, int serial, WalletId recipient) {
    batch.put(batch.position() + PaymentLayout.VERSION_OFFSET, (byte) Protocol.VERSION);
    payer.appendPayment(batch, serial, recipient);
  }

  private static Transport openTransport(ClusterDirectory directory) throws IOException {
    return new Transport(
        TlsCredentials.load(directory.getServerDirectory(ServerId.ofGateway(0))), 1);
  }

  private LedgerClient connect(Transport transport, ClusterDirectory directory) throws IOException {
    return new LedgerClient(
        transport, directory.readTopology(), Map.of(), Files.createTempDirectory(root, "client"));
  }

  private void createBackup(String name, String previousName) throws IOException {
    test.runCommand(
        "backup",
        "create",
        root.resolve(name).toString(),
        "--previous=" + root.resolve(previousName));
  }

  private Path getSegment(ServerId node) {
    return test.getCluster().getDataDirectory(node).resolve("shard-0/store/" + SEGMENT);
  }

  private static void flipBit(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[1_000] ^= 1;
    Files.write(file, content);
  }
}
