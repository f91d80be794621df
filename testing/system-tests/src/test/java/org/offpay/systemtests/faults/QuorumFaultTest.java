package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.TIMEOUT;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.DirectedLink;
import org.offpay.localcluster.network.NetworkPartition;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** Faults of the replicas of one shard, which holds both payer and payee. */
class QuorumFaultTest extends ShardFaultFixture {
  QuorumFaultTest() {
    super(new LocalClusterOptions(3, 1).withPartitionSupport(), /* payeeShard= */ SHARD);
  }

  @Test
  void pausedLeader_resumesUnawareOfItsSuccessor_answersNeitherReadsNorWrites() throws IOException {
    assertThat(callOldLeader(new ReadWallet(payee.id())).join().homeBalance()).isZero();
    cluster.pauseServer(leader);
    // Without the partition, the first message from its successor would depose it.
    NetworkPartition partition = cluster.getNetwork().isolateServer(leader);
    SamplePayment payment = payer.createPayment(0, payee, 100);
    Verdict receipt = test.settlePayment(payment);

    cluster.resumeServer(leader);

    do {
      assertThat(callOldLeader(new ReadWallet(payee.id()))).failsWithin(TIMEOUT);
      assertThat(callOldLeader(new CutSnapshot(1))).failsWithin(TIMEOUT);
    } while (!hasSteppedDown());
    partition.heal();
    test.waitForReplicas(SHARD);
    assertThat(test.uploadPayment(payer.resealPayment(payment))).isEqualTo(receipt);
    assertThat(test.uploadPayment(payer.createPayment(0, payee, 200)).outcome())
        .isEqualTo(Outcome.SERIAL_CONFLICT);
    test.assertTransferred(payer, payee, 100);
    test.assertLedgerConsistent();
  }

  @Test
  void twoOfThreeKilled_oneRestarted_resumesWithEveryCommit() throws IOException {
    SamplePayment earlier = payer.createPayment(0, payee, 100);
    SamplePayment delayed = payer.createPayment(1, payee, 20);
    Verdict receipt = test.settlePayment(earlier);
    cluster.killServer(leader);
    cluster.killServer(replicas.get(1));
    assertThat(test.getBank().uploadPackets(0, List.of(delayed.packet())))
        .containsExactly(Undecided.PENDING);

    cluster.startServer(replicas.get(1));
    cluster.waitUntilCaughtUp(replicas.get(1));

    waitUntilAsserted(() -> test.assertTransferred(payer, payee, 120));
    assertThat(test.uploadPayment(payer.resealPayment(earlier))).isEqualTo(receipt);
    test.settlePayment(delayed);
    cluster.startServer(leader);
    test.assertLedgerConsistent();
    test.assertTransferred(payer, payee, 120);
  }

  @Test
  void oneWayPartitions_ofTheLeader_doNotStopSettlement() throws IOException {
    List<Predicate<DirectedLink>> blockedTraffic =
        List.of(
            traffic -> traffic.sender().equals(leader),
            traffic -> traffic.receiver().equals(leader),
            traffic -> traffic.sender().equals(leader) && traffic.receiver().isNode(),
            traffic -> traffic.receiver().equals(leader) && traffic.sender().isNode(),
            new DirectedLink(leader, replicas.get(1))::equals,
            new DirectedLink(replicas.get(1), leader)::equals);

    for (int index = 0; index < blockedTraffic.size(); index++) {
      NetworkPartition partition = cluster.getNetwork().blockTraffic(blockedTraffic.get(index));
      SamplePayment payment = payer.createPayment(index, payee, 1);
      Verdict receipt = test.settlePayment(payment);
      test.assertTransferred(payer, payee, index + 1L);

      partition.heal();
      cluster.getAdmin().waitUntilHealthy(TIMEOUT);
      test.waitForReplicas(SHARD);
      assertThat(test.uploadPayment(payer.resealPayment(payment))).isEqualTo(receipt);
    }
    test.assertLedgerConsistent();
  }

  private <R> CompletableFuture<R> callOldLeader(ShardRequest<R> request) {
    return cluster
        .getAdmin()
        .getLedger()
        .getShardClient()
        .callReplica(leader.index(), SHARD, request, ShardClient.DEFAULT_TIMEOUT_MILLIS);
  }

  private boolean hasSteppedDown() {
    ReplicaStatus status = cluster.getAdmin().readShardStatus(SHARD).replicas().get(leader.index());
    return status != null && status.role() != ReplicaRole.LEADER;
  }
}
