package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.admin.ServerId;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.systemtests.support.TestCluster;

/** A replica loses a commit whose only other holder is down. Raft alone would lose that commit. */
class DiskLossTest {
  private static final int SHARD = 1;

  /** Each upload waits 2 s for a leader, which is several election timeouts. */
  private static final int UNAVAILABLE_UPLOAD_COUNT = 4;

  enum DiskFault {
    OLD_COPY,
    EMPTY
  }

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));

  @ParameterizedTest
  @EnumSource
  void restart_diskLacksCommitWhileOnlyOtherHolderIsDown_waitsAndLosesNothing(DiskFault fault)
      throws IOException {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(SHARD);
    SampleWallet payee = test.createWallet(SHARD);
    List<ServerId> replicas = test.waitForReplicas(SHARD);
    ServerId holder = replicas.get(0);
    ServerId damaged = replicas.get(1);
    ServerId lagging = replicas.get(2);
    cluster.waitUntilCaughtUp(lagging);
    cluster.saveDiskCopy(damaged);
    cluster.killServer(lagging);
    SamplePayment payment = payer.createPayment(0, payee, 100);
    Verdict receipt = test.settlePayment(payment);

    cluster.killServer(holder);
    switch (fault) {
      case OLD_COPY -> cluster.rollBackDisk(damaged);
      case EMPTY -> cluster.wipeDisk(damaged);
    }
    cluster.startServer(damaged);
    cluster.startServer(lagging);

    waitUntilAsserted(
        () -> {
          Map<Integer, ReplicaStatus> reports =
              cluster.getAdmin().readShardStatus(SHARD).replicas();
          assertThat(reports).containsKey(lagging.index());
          assertThat(reports.get(damaged.index()).awaitedNodeIds()).containsExactly(holder.index());
        });
    SamplePayment doubleSpend = payer.createPayment(0, payee, 200);
    for (int attempt = 0; attempt < UNAVAILABLE_UPLOAD_COUNT; attempt++) {
      assertThat(test.getBank().uploadPackets(0, List.of(doubleSpend.packet())))
          .containsExactly(Undecided.PENDING);
    }

    cluster.startServer(holder);
    test.assertLedgerConsistent();
    assertThat(test.uploadPayment(payer.resealPayment(payment))).isEqualTo(receipt);
    assertThat(test.uploadPayment(doubleSpend).outcome()).isEqualTo(Outcome.SERIAL_CONFLICT);
    test.assertTransferred(payer, payee, 100);
  }
}
