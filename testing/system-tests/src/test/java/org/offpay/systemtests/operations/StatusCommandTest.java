package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.NetworkPartition;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

class StatusCommandTest {
  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1).withPartitionSupport());

  @Test
  void status_gatewayRestartedWithoutLinks_failsAtOnceAndUntilTheyWork() throws IOException {
    LocalCluster cluster = test.getCluster();
    ServerId gateway = ServerId.ofGateway(0);
    NetworkPartition partition = cluster.getNetwork().isolateServer(gateway);
    cluster.killServer(gateway);
    cluster.getServers().startAll();

    CommandResult status = test.tryCommand("status");

    status.requireFailure();
    assertThat(status.output()).contains("gateway-0: it gets no answer from 1 of the shards");
    partition.heal();
    test.runCommand("status", "--wait=60");
  }
}
