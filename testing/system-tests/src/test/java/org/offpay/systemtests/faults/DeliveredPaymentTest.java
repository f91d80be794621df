package org.offpay.systemtests.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.upload.UploadResult.Undecided.PENDING;
import static org.offpay.protocol.upload.UploadResult.Undecided.RETRY;
import static org.offpay.systemtests.support.TestCluster.ESCROW_AMOUNT;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Policy;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.systemtests.support.FlippedBit;
import org.offpay.systemtests.support.TestCluster;

/**
 * A payment that got {@code pending} settles within the expiry margin, and no gateway delays the
 * return of escrow.
 */
class DeliveredPaymentTest {
  private static final Duration ALLOWANCE_LIFETIME = Duration.ofSeconds(10);
  private static final Duration REPLAY_DELAY = Duration.ofSeconds(8);

  private static final Duration LONG_MARGIN = Duration.ofHours(1);
  private static final Duration SHORT_MARGIN = Duration.ofSeconds(2);

  private static final long AMOUNT = 100;
  private static final ServerId NODE = ServerId.ofNode(0);
  private static final ServerId GATEWAY = ServerId.ofGateway(1);

  private TestCluster test;
  private LocalCluster cluster;
  private SampleWallet wallet;
  private SampleWallet payee;

  @Nested
  class OneShard {
    @RegisterExtension final TestCluster oneNode = new TestCluster(new LocalClusterOptions(1, 2));

    @BeforeEach
    void prepareCluster() throws IOException {
      createWallets(oneNode, 0);
    }

    @Test
    void spooledPayment_gatewayStartsAfterShardAndDeadline_settles() throws IOException {
      SamplePayer payer = createShortLivedPayer();
      SamplePayment payment = payer.createPayment(0, payee, AMOUNT);
      cluster.killServer(NODE);
      assertOnlySpooled(List.of(payment.packet()));
      cluster.killServer(GATEWAY);

      cluster.startServer(NODE);
      cluster.waitForLeader(0);
      waitPastDeadline(payer);
      cluster.getServers().startAll();

      assertSettledFromSpool(payment);
    }

    @Test
    void escrow_gatewayStaysDown_returnsAfterTheMarginAndLatePaymentExpiresAtOnce()
        throws IOException {
      cluster.killServer(GATEWAY);
      SamplePayer payer = createShortLivedPayer();

      waitPastDeadline(payer);
      test.settlePayment(payer.createPayment(0, payee, AMOUNT));
      assertThat(readAvailableFunds().escrow()).isEqualTo(ESCROW_AMOUNT - AMOUNT);

      test.setExpiryMargin(SHORT_MARGIN);
      waitUntilAsserted(
          () -> assertThat(readAvailableFunds().balance()).isEqualTo(ESCROW_AMOUNT - AMOUNT));
      assertThat(
              test.getBank()
                  .uploadPackets(0, List.of(payer.createPayment(1, payee, AMOUNT).packet())))
          .singleElement()
          .extracting(result -> ((UploadResult.Decided) result).decodeVerdict().outcome())
          .isEqualTo(Outcome.EXPIRED);
    }

    @Test
    void spooledPayment_gatewayIsDownBeyondTheMarginWhileExpiryIsStopped_settles()
        throws IOException {
      test.setExpiryMargin(SHORT_MARGIN);
      assertThat(test.runCommand("expiry", "stop")).contains("stopped");
      SamplePayer payer = createShortLivedPayer();
      SamplePayment payment = payer.createPayment(0, payee, AMOUNT);
      cluster.killServer(NODE);
      assertOnlySpooled(List.of(payment.packet()));
      cluster.killServer(GATEWAY);
      cluster.startServer(NODE);
      cluster.waitForLeader(0);

      waitPastDeadline(payer);
      assertThat(test.sumMetric(NODE, "offpay_shard_expiry_stopped")).isEqualTo(1);
      assertThat(test.tryCommand("expiry", "advance", Instant.now().toString()).requireFailure())
          .contains("could expire packets", GATEWAY.toString());
      cluster.getServers().startAll();
      waitUntilSpoolIsEmpty();
      assertThat(test.runCommand("status", "--wait=60"))
          .contains("expiry of shards [0] is stopped");
      assertThat(readAvailableFunds().escrow()).isEqualTo(ESCROW_AMOUNT - AMOUNT);

      assertThat(test.runCommand("expiry", "resume")).contains("running");
      test.runCommand("expiry", "advance", Instant.now().toString());
      assertThat(readShardState().expiryTimeMillis())
          .isGreaterThan(payer.allowance().uploadDeadlineMillis());
      assertSettledFromSpool(payment);
    }

    @Test
    void spool_oneBitFlipped_losesOnePacketUntilItsNextUpload() throws IOException {
      int packetCount = 1_500;
      SamplePayer payer =
          test.getBank()
              .createPayer(
                  wallet,
                  ESCROW_AMOUNT,
                  new AllowanceRequest(ESCROW_AMOUNT, packetCount, null, null, null));
      List<byte[]> packets = createPackets(payer, packetCount);
      List<List<byte[]>> requests =
          List.of(packets.subList(0, 750), packets.subList(750, packetCount));
      cluster.killServer(NODE);
      for (List<byte[]> request : requests) {
        assertOnlySpooled(request);
      }
      cluster.killServer(GATEWAY);
      var damage =
          new FlippedBit(cluster.getDataDirectory(GATEWAY), "spool/*.spool", new Random(1));

      cluster.getServers().startAll();

      damage.waitUntilRepaired();
      waitUntilSpoolIsEmpty();
      test.assertTransferred(payer, payee, packetCount - 1);
      assertThat(test.sumMetric(GATEWAY, "offpay_gateway_spool_errors_total")).isEqualTo(1);
      for (List<byte[]> request : requests) {
        assertThat(test.getBank().uploadUntilDecided(0, request)).allMatch(Verdict::isReceipt);
      }
      test.assertTransferred(payer, payee, packetCount);
    }

    @Test
    void escrow_junkIsSpooledAndReplayedRepeatedly_isReleased() throws IOException {
      test.setExpiryMargin(SHORT_MARGIN);
      SamplePayer payer = createShortLivedPayer();
      // Its packets pass a gateway's checks, but name an allowance that their wallet lacks.
      SamplePayer forger =
          new SamplePayer(
              new SampleWallet(payee.name(), payee.id(), payee.address(), wallet.key()),
              payer.allowance(),
              payer.bankId(),
              payer.sealer());

      waitUntilAsserted(
          () -> {
            cluster.pauseServer(NODE);
            try {
              assertOnlySpooled(createPackets(forger, 10));
            } finally {
              cluster.resumeServer(NODE);
            }
            waitUntilSpoolIsEmpty();
            assertThat(readAvailableFunds().balance()).isEqualTo(ESCROW_AMOUNT);
          });
    }
  }

  /** One node stays up for the second copies. */
  @Nested
  class ThreeReplicas {
    @RegisterExtension
    final TestCluster threeNodes = new TestCluster(new LocalClusterOptions(3, 2));

    @BeforeEach
    void prepareCluster() throws IOException {
      createWallets(threeNodes, 0);
    }

    @Test
    void pendingPayment_gatewayIsLostAndShardReturnsAfterDeadline_settles() throws IOException {
      // The outage is longer than the margin, but does not use it up.
      test.setExpiryMargin(REPLAY_DELAY);
      SamplePayer payer = createShortLivedPayer();
      SamplePayment payment = payer.createPayment(0, payee, AMOUNT);
      SamplePayment latePayment = payer.createPayment(1, payee, AMOUNT);
      List<ServerId> stoppedNodes = List.of(ServerId.ofNode(1), ServerId.ofNode(2));
      for (ServerId node : stoppedNodes) {
        cluster.killServer(node);
      }
      assertPending(List.of(payment.packet()));
      long endMillis = payer.allowance().uploadDeadlineMillis() + REPLAY_DELAY.toMillis();
      waitUntilAsserted(() -> assertThat(System.currentTimeMillis()).isGreaterThan(endMillis));
      cluster.killServer(GATEWAY);

      for (ServerId node : stoppedNodes) {
        cluster.startServer(node);
      }
      cluster.waitForLeader(0);

      waitUntilAsserted(() -> assertThat(readAvailableFunds().escrow()).isZero());
      assertThat(test.getBank().readBalance(payee).balance()).isEqualTo(AMOUNT);
      assertThat(
              test.getBank().uploadUntilDecided(0, List.of(payment.packet(), latePayment.packet())))
          .map(Verdict::outcome)
          .containsExactly(Outcome.SETTLED, Outcome.EXPIRED);
    }

    @Test
    void advanceExpiry_nodeThatMayHoldCopiesIsDown_isRefused() throws IOException {
      ServerId node = ServerId.ofNode(2);
      cluster.killServer(node);
      cluster.waitForLeader(0);
      String time = Instant.now().toString();

      assertThat(test.tryCommand("expiry", "advance", time).requireFailure())
          .contains("could expire packets", node.toString());
      assertThat(test.runCommand("expiry", "advance", time, "--ignore-servers"))
          .contains("running");
    }
  }

  /** Shards 0 and 3 have no node in common. */
  @Nested
  class TwoCopysets {
    @RegisterExtension final TestCluster sixNodes = new TestCluster(new LocalClusterOptions(6, 2));

    @BeforeEach
    void prepareCluster() throws IOException {
      createWallets(sixNodes, 3);
    }

    @Test
    void spooledPayment_gatewayMissedRotationAndShard0IsDown_settlesWithANodesKeyRing()
        throws IOException {
      cluster.killServer(GATEWAY);
      test.runCommand("keys", "rotate", "sealing");
      test.reconnectBank();
      SamplePayer payer =
          test.getBank().createPayer(wallet, ESCROW_AMOUNT, AllowanceRequest.of(ESCROW_AMOUNT));
      SamplePayment payment = payer.resealPayment(payer.createPayment(0, payee, AMOUNT));
      assertThat(PacketHeader.tryParse(payment.packet()).sealingKeyId()).isEqualTo(2);
      List<ServerId> healthyNodes = test.waitForReplicas(wallet.id().shard());
      Path keyRingCache =
          FileNames.getDocumentCacheFile(
              cluster.getDataDirectory(healthyNodes.get(0)), DocumentType.OPAQUE_KEY_RING.name());
      waitUntilAsserted(() -> assertThat(keyRingCache).exists());
      for (ServerId node : test.waitForReplicas(0)) {
        cluster.killServer(node);
      }
      for (ServerId node : healthyNodes) {
        cluster.pauseServer(node);
      }
      cluster.startServer(GATEWAY);
      waitUntilAsserted(() -> assertOnlySpooled(List.of(payment.packet())));

      for (ServerId node : healthyNodes) {
        cluster.resumeServer(node);
      }

      waitUntilAsserted(
          () -> assertThat(readAvailableFunds().escrow()).isEqualTo(ESCROW_AMOUNT - AMOUNT));
      test.settlePayment(payment);
      // Only shard 0 can confirm that a key does not exist.
      byte[] packetOfUnknownKey = payment.packet().clone();
      packetOfUnknownKey[2] = 99;
      assertPending(List.of(packetOfUnknownKey));
    }

    @Test
    void pendingPayment_shard0ConfirmsItsKeyAfterDeadline_settles() throws IOException {
      // The nodes that stay up must miss the rotation too, or they would supply the key ring.
      List<ServerId> otherNodes = test.waitForReplicas(wallet.id().shard());
      for (ServerId node : otherNodes) {
        cluster.killServer(node);
      }
      cluster.killServer(GATEWAY);
      test.runCommand("keys", "rotate", "sealing");
      test.reconnectBank();
      for (ServerId node : test.waitForReplicas(0)) {
        cluster.killServer(node);
      }
      for (ServerId node : otherNodes) {
        cluster.startServer(node);
      }
      otherNodes.forEach(cluster::waitUntilCaughtUp);
      cluster.startServer(GATEWAY);
      waitUntilAsserted(() -> test.getBank().uploadPackets(GATEWAY.index(), List.of(new byte[0])));
      SamplePayer payer = createShortLivedPayer();
      SamplePayment payment = payer.resealPayment(payer.createPayment(0, payee, AMOUNT));
      assertThat(PacketHeader.tryParse(payment.packet()).sealingKeyId()).isEqualTo(2);
      assertPending(List.of(payment.packet()));

      waitPastDeadline(payer);
      cluster.getServers().startAll();

      assertSettledFromSpool(payment);
    }
  }

  private void createWallets(TestCluster started, int shard) throws IOException {
    test = started;
    cluster = test.getCluster();
    Policy policy =
        Policy.DEFAULT
            .withAllowanceLimits(AllowanceLimits.UNRESTRICTED)
            .withExpiryMarginMillis(LONG_MARGIN.toMillis());
    test.getBank().getBankApi().execute(BankCalls.updatePolicy(0, policy));
    wallet = test.createWallet(shard);
    payee = test.createWallet(shard);
  }

  private void waitUntilSpoolIsEmpty() {
    waitUntilAsserted(
        () ->
            assertThat(cluster.getDataDirectory(GATEWAY).resolve("spool"))
                .isDirectoryNotContaining("glob:**.spool"));
  }

  private SamplePayer createShortLivedPayer() throws IOException {
    return test.getBank()
        .createPayer(
            wallet,
            ESCROW_AMOUNT,
            new AllowanceRequest(ESCROW_AMOUNT, null, ALLOWANCE_LIFETIME.toMillis(), 0L, null));
  }

  private List<byte[]> createPackets(SamplePayer payer, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> payer.createPayment(index, payee, 1).packet())
        .toList();
  }

  /** A gateway that reaches no node has no second copy, so it must not answer pending. */
  private void assertOnlySpooled(List<byte[]> packets) throws IOException {
    assertThat(test.getBank().uploadPackets(GATEWAY.index(), packets)).containsOnly(RETRY);
    StringBuilder spooled = new StringBuilder();
    try (var files =
        Files.newDirectoryStream(
            cluster.getDataDirectory(GATEWAY).resolve("spool"), "{shard-*,unconfirmed_*}.spool")) {
      for (Path file : files) {
        spooled.append(Files.readString(file, ISO_8859_1));
      }
    }
    assertThat(
            packets.stream()
                .filter(packet -> spooled.indexOf(new String(packet, ISO_8859_1)) < 0)
                .count())
        .as("packets that are not in the spool")
        .isZero();
  }

  private void assertPending(List<byte[]> packets) {
    assertThat(test.getBank().uploadPackets(GATEWAY.index(), packets)).containsOnly(PENDING);
  }

  private void waitPastDeadline(SamplePayer payer) {
    long endMillis =
        Math.max(System.currentTimeMillis(), payer.allowance().uploadDeadlineMillis())
            + REPLAY_DELAY.toMillis();
    waitUntilAsserted(() -> assertThat(readShardTimeMillis()).isGreaterThan(endMillis));
  }

  private void assertSettledFromSpool(SamplePayment payment) throws IOException {
    waitUntilAsserted(
        () -> assertThat(test.getBank().readBalance(payee).balance()).isEqualTo(AMOUNT));
    test.setExpiryMargin(SHORT_MARGIN);
    waitUntilAsserted(() -> assertThat(readAvailableFunds().escrow()).isZero());
    assertThat(test.getBank().readBalance(payee).balance()).isEqualTo(AMOUNT);
    assertThat(test.getBank().readBalance(wallet).balance()).isEqualTo(ESCROW_AMOUNT - AMOUNT);
    test.settlePayment(payment);
    test.assertLedgerConsistent();
  }

  private Balance readAvailableFunds() throws IOException {
    return test.getBank()
        .createWalletClient(wallet)
        .execute(calls -> calls.getBalance(Consistency.AVAILABLE));
  }

  private long readShardTimeMillis() {
    return readShardState().timeMillis();
  }

  private ShardState readShardState() {
    return cluster.getAdmin().getLedger().callShard(wallet.id().shard(), new ReadShard()).join();
  }
}
