package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.TestCluster;

/** Nodes 0 and 1 lose their hosts, so node 2 has the only disk of each shard. */
class MajorityLossTest {
  private static final ServerId SURVIVOR = ServerId.ofNode(2);
  private static final String[] OVERRIDE = {
    "override-recovery", "node-1", "--accept-data-loss", "--export-only"
  };

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));
  @TempDir Path backup;

  @Test
  void overrideRecovery_survivorIsCurrent_exportsAllReceiptsForARestore() throws IOException {
    SamplePayer payer = test.createPayer(0);
    SampleWallet payee = test.createWallet(1);
    SamplePayment payment = payer.createPayment(0, payee, 100);
    LocalCluster cluster = test.getCluster();
    // Every later commit needs node 2, also that of a transfer which is still in flight.
    cluster.killServer(ServerId.ofNode(0));
    cluster.waitUntilCaughtUp(SURVIVOR);
    Verdict receipt = test.settlePayment(payment);
    List<ServerId> lostNodes = List.of(ServerId.ofNode(0), ServerId.ofNode(1));
    for (ServerId node : lostNodes) {
      cluster.powerOffNode(node);
      cluster.wipeDisk(node);
    }
    for (ServerId node : lostNodes) {
      cluster.startServer(node);
    }

    waitUntilAsserted(
        () ->
            assertThat(
                    test.tryCommand("override-recovery", "node-1", "--accept-data-loss")
                        .requireFailure())
                .contains("shards [0, 1, 2] have no intact majority"));
    assertThat(test.tryCommand(OVERRIDE).requireFailure()).contains("gateway-0 is running");
    cluster.killServer(ServerId.ofGateway(0));
    long overrideMillis = System.currentTimeMillis();
    test.runCommand(OVERRIDE);
    cluster.waitForLeader(0);
    test.runCommand("backup", "create", backup.toString());

    assertThat(cluster.getAdmin().readTimeMillis()).isLessThan(overrideMillis);
    assertThat(test.tryCommand("status").output()).contains("export-only");
    assertThatThrownBy(
            cluster.getAdmin().getLedger().callShard(0, new SetFeedCursor("core", 0), 2_000)::join)
        .hasCauseInstanceOf(ShardUnavailableException.class);
    NodeAdminClient leader =
        new NodeAdminClient(
            cluster.getAdmin().getLedger().getShardClient(), cluster.waitForLeader(0).index());
    assertThatThrownBy(leader.readLog(0, 1)::join).hasMessageContaining("export-only");
    test.restoreCluster(backup);
    assertThat(test.uploadPayment(payment)).isEqualTo(receipt);
    test.settlePayment(payer.createPayment(1, payee, 20));
    test.assertTransferred(payer, payee, 120);
    test.assertLedgerConsistent();
  }
}
