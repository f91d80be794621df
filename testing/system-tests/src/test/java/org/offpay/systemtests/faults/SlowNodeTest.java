package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.offpay.admin.ServerId;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.DirectedLink;
import org.offpay.localcluster.network.NetworkPartition;
import org.offpay.systemtests.support.TestCluster;

/** Nodes that run, but are slow or can be reached only in part. */
class SlowNodeTest extends ShardFaultFixture {
  SlowNodeTest() {
    super(
        new LocalClusterOptions(3, 1).withPartitionSupport().withSlowDiskSupport(),
        /* payeeShard= */ 0);
  }

  /** The gateway and the two followers stay connected, which is all that P2 asks for. */
  @Test
  void leader_everyPatternOfOneWayCuts_doesNotStopSettlement() throws IOException {
    int patternCount = 3 * 3 * 3;
    for (int pattern = 0; pattern < patternCount; pattern++) {
      ServerId target = cluster.waitForLeader(SHARD);
      List<ServerId> peers =
          cluster.getDirectory().listServers().stream()
              .filter(server -> !server.equals(target))
              .toList();
      Set<DirectedLink> cuts = new HashSet<>();
      for (int index = 0, digits = pattern; index < peers.size(); index++, digits /= 3) {
        switch (digits % 3) {
          case 1 -> cuts.add(new DirectedLink(target, peers.get(index)));
          case 2 -> cuts.add(new DirectedLink(peers.get(index), target));
          default -> {}
        }
      }
      NetworkPartition partition = cluster.getNetwork().blockTraffic(cuts::contains);
      test.settlePayment(payer.createPayment(pattern, payee, 1));
      test.assertTransferred(payer, payee, pattern + 1);
      partition.heal();
    }
  }

  @Test
  void leader_cutOffFromTheGateway_settlesAndIsAvoided() throws IOException {
    cluster.getNetwork().isolateFromOtherKind(leader);

    test.settlePayment(payer.createPayment(0, payee, 100));
    waitUntilAvoided("gateways", "most gateways reach it only through another node");
  }

  @Test
  void leader_stutters_isAvoided() throws IOException {
    try (Closeable stutter =
        cluster.startStutter(leader, Duration.ofMillis(300), Duration.ofMillis(400))) {
      waitUntilAvoided("pauses", "its process pauses or lacks CPU");
      test.settlePayment(payer.createPayment(0, payee, 100));
    }
  }

  @Test
  void allDisksSlow_leaderKilled_settlesWithinThePromisedTime() throws IOException {
    for (ServerId node : replicas) {
      cluster.setSyncDelay(node, Duration.ofSeconds(2));
    }
    long startNanos = System.nanoTime();
    test.settlePayment(payer.createPayment(0, payee, 100));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(2));

    cluster.killServer(leader);

    test.settlePayment(payer.createPayment(1, payee, 20));
  }

  /** Phones set their clocks by the time in a read, which stops with the commits. */
  @Test
  void allDisksBlocked_walletRead_failsInsteadOfGivingAnOldTime() throws Exception {
    LedgerClient ledger = cluster.getAdmin().getLedger();
    ReadSyncState query =
        new ReadSyncState(payer.wallet().id(), new byte[Limits.PUBLIC_KEY_LENGTH]);
    assertThat(ledger.callHomeShard(query.wallet(), query).join().timeMillis()).isPositive();
    for (ServerId node : replicas) {
      cluster.setSyncDelay(node, Duration.ofMinutes(2));
    }
    Thread.sleep(Duration.ofSeconds(20).toMillis());

    assertThat(ledger.callHomeShard(query.wallet(), query))
        .failsWithin(TestCluster.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("shard " + SHARD);
  }

  private void waitUntilAvoided(String cause, String description) {
    waitUntilAsserted(
        () -> {
          assertThat(test.tryCommand("status").output())
              .contains(leader + ": avoided as leader, because " + description);
          assertThat(test.fetchMetrics(leader))
              .contains("offpay_shard_avoided{cause=\"" + cause + "\",shard=\"" + SHARD + "\"} 1");
          assertThat(cluster.waitForLeader(SHARD)).isNotEqualTo(leader);
        });
  }
}
