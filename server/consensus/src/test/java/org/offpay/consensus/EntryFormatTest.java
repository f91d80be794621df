package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryFormatTest extends ClusterTestBase {
  @Test
  void getCommonEntryFormat_rollingUpgrade_isTheMinimumOfAllMembers() {
    node1.latestEntryFormat = 3;
    node2.latestEntryFormat = 2;
    cluster.startNodes(3);
    assertNegotiatedFormat(1);

    restartNode(node3, 4);
    assertNegotiatedFormat(2);

    restartNode(node2, 4);
    assertNegotiatedFormat(3);

    restartNode(node1, 4);
    assertNegotiatedFormat(4);
  }

  @Test
  void getCommonEntryFormat_olderMemberDownAcrossElection_risesOnlyAfterItsUpgrade() {
    node1.latestEntryFormat = 2;
    node2.latestEntryFormat = 2;
    cluster.startNodes(3);

    node3.kill();
    cluster.commitValues(10);
    assertThat(node1.getGroup().getCommonEntryFormat()).isEqualTo(1);

    cluster.setMembership(2, 1, 3);
    cluster.waitUntil(() -> node2.getGroup().isLeader());
    cluster.commitValues(10);
    assertThat(node2.getGroup().getCommonEntryFormat()).isEqualTo(1);

    node3.start();
    assertNegotiatedFormat(1);

    restartNode(node3, 2);
    assertNegotiatedFormat(2);
  }

  private static void restartNode(TestNode node, int latestEntryFormat) {
    node.kill();
    node.latestEntryFormat = latestEntryFormat;
    node.start();
  }

  /** Waits until the leader reports {@code expectedFormat}, and fails on any higher format. */
  private void assertNegotiatedFormat(int expectedFormat) {
    cluster.commitValues(10);
    cluster.waitUntilConverged();
    TestNode leader = cluster.getNode(cluster.membership.getPreferredLeaderId());
    cluster.waitUntil(
        () -> {
          int format = leader.getGroup().getCommonEntryFormat();
          assertThat(format).isLessThanOrEqualTo(expectedFormat);
          return format == expectedFormat;
        });
  }
}
