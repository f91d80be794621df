package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

class PolicyShardOutageTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(4, 1));

  @Test
  void bankCommands_shard0Down_serveAWalletOnAHealthyShard() throws IOException {
    Topology topology = test.getCluster().getAdmin().getLedger().getTopology();
    List<Integer> killedNodes = topology.getShard(0).replicas().subList(0, 2);
    int healthyShard =
        IntStream.range(1, 4)
            .filter(shard -> !topology.getShard(shard).replicas().containsAll(killedNodes))
            .findFirst()
            .orElseThrow();
    SampleWallet wallet = test.createWallet(healthyShard);
    // The command also looks an id up as a reference, on the shard that the id's text selects.
    while (test.getCluster().getAdmin().getLedger().getDirectoryShard(wallet.id().toString())
        != 0) {
      wallet = test.createWallet(healthyShard);
    }
    test.runCommand("bank", "policy", "--currency=JPY", "--minor-unit-digits=0");
    for (int node : killedNodes) {
      test.getCluster().killServer(ServerId.ofNode(node));
    }

    test.runCommand("bank", "deposit", wallet.name(), "500", "--reference=cash");
    test.runCommand("bank", "freeze", wallet.name());
    assertThat(test.runCommand("bank", "replace-key", wallet.name())).contains("Enrolment code");
    assertThat(test.runCommand("bank", "show", wallet.id().toString()))
        .contains("frozen", " 500 JPY or more")
        .containsPattern("Key +none");
  }
}
