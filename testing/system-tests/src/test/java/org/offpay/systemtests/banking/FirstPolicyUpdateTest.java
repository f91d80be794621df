package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.api.ErrorCode;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Policy;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.TestCluster;

/** Of four nodes, those of shard 0 keep a majority while another shard has none. */
class FirstPolicyUpdateTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(4, 1));

  @Test
  void updatePolicy_firstUpdateWithoutTheMajorityOfAShard_storesNothing() throws IOException {
    Topology topology = test.getCluster().getAdmin().getLedger().getTopology();
    List<Integer> documentNodes = topology.getShard(0).replicas();
    List<Integer> otherNodes =
        topology.shards().stream()
            .map(Topology.Shard::replicas)
            .filter(replicas -> !documentNodes.containsAll(replicas))
            .findFirst()
            .orElseThrow();
    for (int node :
        otherNodes.stream()
            .sorted(Comparator.comparing(documentNodes::contains))
            .limit(2)
            .toList()) {
      test.getCluster().killServer(ServerId.ofNode(node));
    }
    ApiClient bank = test.getBank().getBankApi();
    assertThat(bank.execute(BankCalls.getPolicy()).version()).isZero();
    Policy policy = Policy.DEFAULT.withAllowanceLimits(AllowanceLimits.UNRESTRICTED);

    SharedCluster.assertRefused(
        ErrorCode.UNAVAILABLE,
        () -> bank.withRetryTimeout(Duration.ZERO).execute(BankCalls.updatePolicy(0, policy)));

    assertThat(bank.execute(BankCalls.getPolicy()).version()).isZero();
  }
}
