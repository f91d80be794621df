package org.offpay.systemtests.operations;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CheckedLoad;
import org.offpay.systemtests.support.TestCluster;

/** One checked history spans all operations, so its allowances and copies outlive each of them. */
class ContinuousHistoryTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));
  @AutoClose private final ServerReplacer replacer = new ServerReplacer(test);

  @Test
  void history_keysRotatedTopologyChangedAndServersRestarted_passesEveryCheck() throws Exception {
    LocalCluster cluster = test.getCluster();
    // The load reads the operator's TLS files once, so it gets the new ones before it starts.
    test.runCommand("tls", "add-authority");
    test.runCommand("tls", "renew", "operator");
    test.runCommand("status", "--wait=120");

    CheckedLoad.runWithLoad(
        cluster,
        150,
        () -> {
          test.runCommand("keys", "rotate", "signing", "sealing", "address", "enrolment");
          test.runCommand("tls", "renew", "node-0", "node-1", "node-2", "gateway-0", "gateway-1");
          test.runCommand("tls", "revoke-superseded");
          test.runCommand("tls", "retire-authorities");
          replacer.replaceDeadNode();
          test.runCommand("topology", "add-shards", "--total=4");
          cluster.getServers().restartAll(cluster.getAdmin(), server -> {});
        });

    test.runCommand("audit", "--full");
  }
}
