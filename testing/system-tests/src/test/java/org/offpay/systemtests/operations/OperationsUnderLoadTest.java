package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.CheckedLoad;
import org.offpay.systemtests.support.TestCluster;

/** Follows the runbooks through the {@code offpay} command. */
class OperationsUnderLoadTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));
  @AutoClose private final ServerReplacer replacer = new ServerReplacer(test);

  @Test
  void runbooks_underLoad_keepEveryPromise() throws Exception {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    SamplePayment settled = payer.createPayment(0, payee, 100);
    SamplePayment carried = payer.createPayment(1, payee, 20);
    Verdict receipt = test.settlePayment(settled);

    // Each load reads its TLS credentials when it starts, like a client that is given new files.
    CheckedLoad.runWithLoad(
        cluster,
        20,
        () -> {
          test.runCommand("tls", "add-authority");
          test.runCommand("keys", "rotate", "signing", "sealing", "address", "enrolment");
          replacer.replaceDeadNode();
        });
    CheckedLoad.runWithLoad(
        cluster,
        20,
        () -> {
          test.runCommand("tls", "renew");
          test.runCommand("topology", "add-shards", "--total=4");
          replacer.replaceGateway();
        });
    CheckedLoad.runWithLoad(
        cluster,
        60,
        () -> {
          test.runCommand("tls", "revoke-superseded");
          test.runCommand("tls", "retire-authorities");
          cluster.getServers().restartAll(cluster.getAdmin(), server -> {});
        });

    test.reconnectBank();
    assertThat(test.uploadPayment(payer.resealPayment(settled))).isEqualTo(receipt);
    assertThat(test.settlePayment(carried).signingKeyId()).isNotEqualTo(receipt.signingKeyId());
    test.assertTransferred(payer, payee, 120);
    test.assertLedgerConsistent();
    assertThat(cluster.getAdmin().readStatus().shards())
        .hasSize(4)
        .allSatisfy(
            shard -> {
              assertThat(shard.findLeader().orElseThrow().memberIds())
                  .containsExactlyInAnyOrder(1, 2, 3);
              assertThat(shard.findLeader().orElseThrow().paymentCount()).isPositive();
            });
    test.runCommand("audit", "--full");
  }
}
