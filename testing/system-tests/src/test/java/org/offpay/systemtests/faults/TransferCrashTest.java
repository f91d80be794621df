package org.offpay.systemtests.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.TIMEOUT;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.WalletCalls;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.NetworkPartition;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

/**
 * Holds a transfer to the hot payee at each of its steps with a partition, and kills the leaders of
 * both shards there. The shards are on disjoint copysets, so the partition affects neither group.
 */
class TransferCrashTest {
  private static final int SOURCE_SHARD = 1;
  private static final int DESTINATION_SHARD = 4;
  private static final int MAX_ATTEMPT_COUNT = 10;

  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(6, 1).withPartitionSupport());

  private final List<NetworkPartition> partitions = new ArrayList<>();
  private LocalCluster cluster;
  private SamplePayer payer;
  private SampleWallet payee;
  private List<ServerId> sourceNodes;
  private List<ServerId> destinationNodes;
  private int paymentCount;
  private long settledAmount;

  @Test
  void transfer_leadersKilledAtEachStep_creditsThePayeeExactlyOnce() throws Exception {
    cluster = test.getCluster();
    payer = test.createPayer(SOURCE_SHARD);
    payee = test.createWallet(DESTINATION_SHARD);
    waitForLeaders();

    completeTransfer();
    crashLeadersAndVerify();

    holdSealedBatchAndOpenOutbox();
    crashLeadersAndVerify();

    crashLeadersUntilReached(this::holdBeforeDestinationCommit);

    holdAcknowledgement();
    crashLeadersAndVerify();

    crashLeadersUntilReached(this::holdBeforeSourceCommit);
  }

  @Test
  void refund_paymentSettledAfterOnlyItsShardWasCut_isOutsideThatSnapshotToo() throws IOException {
    cluster = test.getCluster();
    payer = test.createPayer(SOURCE_SHARD);
    payee = test.createWallet(DESTINATION_SHARD);
    test.getBank()
        .getBankApi()
        .execute(BankCalls.depositFunds(TransactionRequest.of(payee.id(), 100, "funding")));
    GatewayClients gateways = GatewayClients.load(cluster.getDirectory().configFile());

    try (ApiClient client = gateways.createPublicClient().withRetryTimeout(TIMEOUT)) {
      // A periodic transfer may also deliver the epoch in time, but hardly in every round.
      for (int round = 0; round < 10; round++) {
        long epoch = callShard(SOURCE_SHARD, new ReadShard()).snapshotEpoch() + 1;
        callShard(SOURCE_SHARD, new CutSnapshot(epoch));
        long endBeforeRefund = callShard(DESTINATION_SHARD, new ReadShard()).feedEndPosition();
        SamplePayment payment = payer.createPayment(round, payee, 1);
        test.settlePayment(payment);
        client.execute(
            new WalletCalls(gateways.bankId(), payee.id(), payee.key(), System.currentTimeMillis())
                .refundPayment(RefundRequest.of(payment.body(), 1), round + 1));

        callShard(DESTINATION_SHARD, new CutSnapshot(epoch));
        assertThat(callShard(DESTINATION_SHARD, new ReadSnapshotSummary(epoch)).feedPosition())
            .isEqualTo(endBeforeRefund);
      }
    }
  }

  /** Crashes and verifies after every attempt, including one that does not reach the step. */
  private void crashLeadersUntilReached(Callable<Boolean> holdAtStep) throws Exception {
    boolean isReached = false;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !isReached; attempt++) {
      isReached = holdAtStep.call();

      crashLeadersAndVerify();
    }
    assertThat(isReached).as("the leader appended the message before it stepped down").isTrue();
  }

  private void completeTransfer() throws IOException {
    settlePayment();
    waitUntilAsserted(() -> assertThat(readPendingCredits()).isEmpty());
  }

  private void holdSealedBatchAndOpenOutbox() throws IOException {
    holdSealedBatch();
    assertThat(readHomeBalance()).isLessThan(settledAmount);
  }

  private boolean holdBeforeDestinationCommit() throws IOException {
    NetworkPartition delivery = holdSealedBatch();
    PendingCredits.Credit credit = readPendingCredits().get(0);
    byte[] batch =
        Cbor.encode(
            new TransferBatch(
                DESTINATION_SHARD,
                credit.sequence(),
                new long[] {payee.id().value()},
                new long[] {credit.amount()}));
    blockTraffic(destinationNodes.subList(1, 3), destinationNodes.subList(0, 1));
    deliverToLeaderWithoutQuorum(delivery, DESTINATION_SHARD, destinationNodes.get(0));
    return isInLog(batch, DESTINATION_SHARD, destinationNodes.get(0));
  }

  /** Returns the partition that holds the acknowledgement of an applied batch. */
  private NetworkPartition holdAcknowledgement() throws IOException {
    // A first transfer opens the connection, whose handshake needs both directions.
    completeTransfer();
    NetworkPartition acknowledgement = blockTraffic(destinationNodes, sourceNodes);
    settlePayment();
    waitUntilAsserted(() -> assertThat(readHomeBalance()).isEqualTo(settledAmount));
    assertThat(readPendingCredits()).hasSize(1);
    test.assertTransferred(payer, payee, settledAmount);
    return acknowledgement;
  }

  private boolean holdBeforeSourceCommit() throws IOException {
    NetworkPartition acknowledgement = holdAcknowledgement();
    long sequence = readPendingCredits().get(0).sequence();
    long epoch = callShard(DESTINATION_SHARD, new ReadShard()).snapshotEpoch();
    byte[] command =
        ShardCodec.encodeRequest(new AcknowledgeTransfer(DESTINATION_SHARD, sequence, epoch));
    blockTraffic(sourceNodes.subList(1, 3), sourceNodes.subList(0, 1));
    deliverToLeaderWithoutQuorum(acknowledgement, SOURCE_SHARD, sourceNodes.get(0));
    return isInLog(command, SOURCE_SHARD, sourceNodes.get(0));
  }

  /** Returns the partition that holds a sealed batch. A later credit is in the open outbox. */
  private NetworkPartition holdSealedBatch() throws IOException {
    NetworkPartition delivery = blockTraffic(sourceNodes, destinationNodes);
    waitUntilAsserted(
        () -> {
          settlePayment();
          assertThat(readPendingCredits()).hasSizeGreaterThan(1);
        });
    test.assertTransferred(payer, payee, settledAmount);
    return delivery;
  }

  /**
   * Releases the held message to a leader that can append it but hears no follower, and waits until
   * that leader steps down. On a slow machine it may step down first and refuse the message.
   */
  private void deliverToLeaderWithoutQuorum(NetworkPartition held, int shardId, ServerId leader) {
    held.heal();
    waitUntilAsserted(
        () ->
            assertThat(cluster.getAdmin().readShardStatus(shardId).leaderId())
                .isNotEqualTo((Integer) leader.index()));
  }

  private boolean isInLog(byte[] message, int shardId, ServerId node) throws IOException {
    Path logDirectory =
        cluster.getDataDirectory(node).resolve("shard-" + shardId + "/raft/current/log");
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(logDirectory)) {
      for (Path segment : segments) {
        if (Files.readString(segment, ISO_8859_1).contains(new String(message, ISO_8859_1))) {
          return true;
        }
      }
    }
    return false;
  }

  private void crashLeadersAndVerify() throws IOException {
    cluster.killServer(sourceNodes.get(0));
    cluster.killServer(destinationNodes.get(0));
    test.assertTransferred(payer, payee, settledAmount);
    assertThat(test.getBank().takeSnapshot().balanced()).isTrue();

    partitions.forEach(NetworkPartition::heal);
    waitUntilAsserted(() -> assertThat(readPendingCredits()).isEmpty());
    assertThat(readHomeBalance()).isEqualTo(settledAmount);

    cluster.getServers().startAll();
    waitForLeaders();
    test.assertLedgerConsistent();
    test.assertTransferred(payer, payee, settledAmount);
  }

  private void waitForLeaders() {
    sourceNodes = test.waitForReplicas(SOURCE_SHARD);
    destinationNodes = test.waitForReplicas(DESTINATION_SHARD);
    assertThat(sourceNodes).doesNotContainAnyElementsOf(destinationNodes);
  }

  private void settlePayment() throws IOException {
    long amount = paymentCount + 1L;
    test.settlePayment(payer.createPayment(paymentCount, payee, amount));
    paymentCount++;
    settledAmount += amount;
  }

  private NetworkPartition blockTraffic(List<ServerId> senders, List<ServerId> receivers) {
    NetworkPartition partition =
        cluster
            .getNetwork()
            .blockTraffic(
                traffic ->
                    senders.contains(traffic.sender()) && receivers.contains(traffic.receiver()));
    partitions.add(partition);
    return partition;
  }

  private List<PendingCredits.Credit> readPendingCredits() {
    return callShard(SOURCE_SHARD, new ReadPendingCredits(payee.id())).credits();
  }

  private long readHomeBalance() {
    return callShard(DESTINATION_SHARD, new ReadWallet(payee.id())).homeBalance();
  }

  private <R> R callShard(int shardId, ShardRequest<R> request) {
    return cluster.getAdmin().getLedger().callShard(shardId, request, TIMEOUT.toMillis()).join();
  }
}
