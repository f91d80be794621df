package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

class ZoneCommandsTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));

  @Test
  void setZone_twoOfThreeReplicasInOneZone_failsTheStatusUntilTheyAreSpread() throws IOException {
    LocalCluster cluster = test.getCluster();
    assertThat(test.tryCommand("topology", "set-zone", "west", "node-7").requireFailure())
        .contains("the topology has no node-7");

    test.runCommand("topology", "set-zone", "east", "node-0", "gateway-0");
    test.runCommand("topology", "set-zone", "West", "node-1", "node-2");

    Topology topology = cluster.getAdmin().fetchTopology();
    assertThat(topology.getGateway(0).zone()).isEqualTo("east");
    CommandResult result = test.tryCommand("status", "--wait", "30");
    result.requireFailure();
    assertThat(result.output()).contains("the loss of zone west would stop shards [0, 1, 2]");
    assertThat(test.runCommand("status", "--wait", "30", "--ignore-zones")).contains("healthy");
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .getAdmin()
                        .getMonitoring()
                        .readMetric(
                            topology.getNode(0).getMonitoringAddress(), "offpay_shard_zone_risk"))
                .contains(3.0));

    test.runCommand("topology", "set-zone", "north", "node-2");

    assertThat(test.runCommand("status", "--wait", "30")).contains("healthy");
  }
}
