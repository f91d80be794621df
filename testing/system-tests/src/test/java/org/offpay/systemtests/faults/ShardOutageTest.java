package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.ESCROW_AMOUNT;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Policy;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.systemtests.support.TestCluster;

/** Six nodes form two copysets: shards 0 to 2 on nodes 0 to 2, and the rest on nodes 3 to 5. */
class ShardOutageTest {
  /** It also holds the cluster documents. */
  private static final int FAILED_SHARD = 0;

  private static final int HEALTHY_SHARD = 3;
  private static final Duration ALLOWANCE_LIFETIME = Duration.ofSeconds(25);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(40);

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(6, 1));

  @Test
  void outage_outlastsUploadDeadline_delaysOnlyItsOwnPayersAndLosesNothing() throws Exception {
    LocalCluster cluster = test.getCluster();
    SampleBank bank = test.getBank();
    SamplePayer healthyPayer = test.createPayer(HEALTHY_SHARD);
    SampleWallet unreachablePayee = test.createWallet(FAILED_SHARD);
    SampleWallet payee = test.createWallet(HEALTHY_SHARD);
    List<ServerId> replicas = test.waitForReplicas(FAILED_SHARD);
    SamplePayer delayedPayer = createPayerWithoutGracePeriod();
    SamplePayment delayed = delayedPayer.createPayment(0, payee, 100);

    cluster.killServer(replicas.get(0));
    cluster.killServer(replicas.get(1));

    assertThat(bank.uploadPackets(0, List.of(delayed.packet()))).containsExactly(Undecided.PENDING);
    for (int second = 0; second < OUTAGE_DURATION.toSeconds(); second++) {
      test.settlePayment(healthyPayer.createPayment(second, unreachablePayee, 1));
      Thread.sleep(1_000);
    }
    Balance partial =
        bank.getBankApi().execute(BankCalls.getWallet(payee.id(), Consistency.AVAILABLE)).funds();
    assertThat(partial.lowerBound()).isTrue();

    cluster.getServers().startAll();

    waitUntilAsserted(() -> assertThat(bank.readBalance(delayedPayer.wallet()).escrow()).isZero());
    assertThat(bank.readBalance(payee).balance()).isEqualTo(100);
    assertThat(bank.readBalance(delayedPayer.wallet()).balance()).isEqualTo(ESCROW_AMOUNT - 100);
    test.settlePayment(delayed);
    assertThat(test.uploadPayment(delayedPayer.createPayment(1, payee, 1)).outcome())
        .isEqualTo(Outcome.EXPIRED);
    test.assertTransferred(healthyPayer, unreachablePayee, OUTAGE_DURATION.toSeconds());
    test.assertLedgerConsistent();
  }

  private SamplePayer createPayerWithoutGracePeriod() throws IOException {
    Policy policy =
        Policy.DEFAULT
            .withAllowanceLimits(AllowanceLimits.UNRESTRICTED)
            .withExpiryMarginMillis(10_000L);
    test.getBank().getBankApi().execute(BankCalls.updatePolicy(0, policy));
    return test.getBank()
        .createPayer(
            test.createWallet(FAILED_SHARD),
            ESCROW_AMOUNT,
            new AllowanceRequest(ESCROW_AMOUNT, null, ALLOWANCE_LIFETIME.toMillis(), 0L, null));
  }
}
