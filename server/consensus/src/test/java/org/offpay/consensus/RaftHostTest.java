package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.offpay.consensus.ValueListStateMachine.Write;

@Execution(ExecutionMode.CONCURRENT)
class RaftHostTest {
  @Test
  void startGroup_twoGroupsOverTls_replicateIndependently(@TempDir Path directory)
      throws IOException {
    try (TlsCluster cluster = new TlsCluster(directory)) {
      List<Member> first = startMembers(cluster, 0);
      List<Member> second = startMembers(cluster, 1);

      commitValue(first, 10);
      commitValue(second, 11);

      waitUntil(() -> first.stream().allMatch(member -> member.holdsOnly(10)));
      waitUntil(() -> second.stream().allMatch(member -> member.holdsOnly(11)));
      assertThatThrownBy(() -> startMember(cluster, 0, 1)).hasMessage("group 1 is already running");
    }
  }

  @Test
  void deleteRecoveryRecords_replicaRestartsAlone_waitsForTheOthers(@TempDir Path directory)
      throws IOException {
    try (TlsCluster cluster = new TlsCluster(directory)) {
      List<Member> members = startMembers(cluster, 0);
      waitUntil(() -> members.get(0).group().getStatus().caughtUp());
      members.forEach(member -> member.group().close());

      cluster.deleteRecoveryRecords();

      RaftGroup<Write> restarted = startMember(cluster, 0, 0).group();
      waitUntil(() -> restarted.getStatus().awaitedNodeIds().equals(List.of(1, 2)));
      assertThat(restarted.getStatus().detail()).contains("no recovery record");
    }
  }

  @Test
  void deleteRecoveryRecords_clusterIdIsAPath_isRefused() {
    assertThatThrownBy(() -> RaftHost.deleteRecoveryRecords("no/such-cluster"))
        .hasMessageContaining("clusterId \"no/such-cluster\" must match");
  }

  private record Member(RaftGroup<Write> group, ValueListStateMachine stateMachine) {
    boolean holdsOnly(long value) {
      return Set.copyOf(stateMachine.getValues()).equals(Set.of(value));
    }
  }

  private static List<Member> startMembers(TlsCluster cluster, int groupId) {
    return IntStream.range(0, TlsCluster.NODE_COUNT)
        .mapToObj(nodeId -> startMember(cluster, nodeId, groupId))
        .toList();
  }

  private static Member startMember(TlsCluster cluster, int nodeId, int groupId) {
    GroupOptions options = cluster.createOptions(nodeId, groupId);
    ValueListStateMachine stateMachine =
        new ValueListStateMachine(
            RaftGroup.FIRST_ENTRY_FORMAT, options.directory().resolve("shared"));
    return new Member(cluster.hosts.get(nodeId).startGroup(options, stateMachine), stateMachine);
  }

  private static void commitValue(List<Member> members, long value) {
    Predicate<Member> isCommitted =
        member -> {
          Write write = new Write();
          member.group().proposeEntry(ByteBuffer.allocate(1 << 20).putLong(0, value), write);
          return write.handle((unused, error) -> error == null).join();
        };
    waitUntil(() -> members.stream().anyMatch(isCommitted));
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(TestReplicaGroup.becomesTrue(condition, TestReplicaGroup.TIMEOUT)).isTrue();
  }
}
