package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.offpay.consensus.network.MessageType;

/** The replicas of one group in one process, with the values that they have acknowledged. */
final class TestReplicaGroup implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final int ENTRY_BYTES = 200;

  /** One candidate sends this many in at least three election timeouts. */
  private static final int REFUSED_VOTE_REQUEST_COUNT = 24;

  final InMemoryPeerNetwork network = new InMemoryPeerNetwork();
  final Path recordDirectory;
  final Set<Long> acknowledgedValues = ConcurrentHashMap.newKeySet();
  volatile Membership membership;
  long snapshotLogBytes = 256 << 20;
  Duration snapshotInterval = Duration.ofHours(1);

  private final Path directory;
  private final Map<Integer, TestNode> nodes = new ConcurrentHashMap<>();
  private final AtomicLong lastValue = new AtomicLong();

  TestReplicaGroup(Path directory) throws IOException {
    this.directory = directory;
    this.recordDirectory = Files.createDirectory(directory.resolve("records"));
  }

  /** Starts nodes 1 to {@code nodeCount}, and waits until node 1 leads and all are caught up. */
  void startNodes(int nodeCount) {
    membership = new Membership(IntStream.rangeClosed(1, nodeCount).boxed().toList());
    membership.nodeIds().forEach(id -> getNode(id).start());
    waitUntilConverged();
  }

  TestNode getNode(int id) {
    return nodes.computeIfAbsent(
        id, key -> new TestNode(this, id, directory.resolve("node-" + id)));
  }

  List<TestNode> listStartedNodes() {
    return nodes.values().stream().filter(node -> node.process != null).toList();
  }

  void setMembership(Integer... nodeIds) {
    membership = new Membership(List.of(nodeIds));
    listStartedNodes().forEach(node -> node.getGroup().setDesiredMembership(membership));
  }

  void isolateNode(int nodeId) {
    for (int otherId : nodes.keySet()) {
      network.cutLink(nodeId, otherId);
      network.cutLink(otherId, nodeId);
    }
  }

  Optional<TestNode> findLeader() {
    return listStartedNodes().stream()
        .filter(node -> node.getGroup().isLeader())
        .max(Comparator.comparingLong(node -> node.getStatus().term()));
  }

  /** Proposes a new value, and completes with whether it was acknowledged. */
  CompletableFuture<Boolean> writeValue(TestNode node) {
    long value = lastValue.incrementAndGet();
    return node.proposeValue(value, ENTRY_BYTES)
        .handle((unused, error) -> error == null && acknowledgedValues.add(value))
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  /** Writes new values at whichever node leads until {@code count} more are acknowledged. */
  void commitValues(int count) {
    int expectedCount = acknowledgedValues.size() + count;
    waitUntil(
        () -> {
          findLeader()
              .ifPresent(
                  leader ->
                      IntStream.range(acknowledgedValues.size(), expectedCount)
                          .mapToObj(i -> writeValue(leader))
                          .toList()
                          .forEach(CompletableFuture::join));
          return acknowledgedValues.size() >= expectedCount;
        });
  }

  /** Waits for the desired members and leader, and checks that no acknowledged value is lost. */
  void waitUntilConverged() {
    List<TestNode> members = membership.nodeIds().stream().map(this::getNode).toList();
    TestNode leader = members.get(0);
    waitUntil(
        () ->
            leader.getGroup().isLeader()
                && members.stream().allMatch(node -> isConverged(node, leader)));
    List<Long> values = leader.getValues();
    Set<Long> distinctValues = new HashSet<>(values);
    assertThat(values).as("applied values").hasSameSizeAs(distinctValues);
    assertThat(acknowledgedValues.stream().filter(value -> !distinctValues.contains(value)))
        .as("lost values")
        .isEmpty();
  }

  private boolean isConverged(TestNode node, TestNode leader) {
    GroupStatus status = node.getStatus();
    return status.caughtUp()
        && Set.copyOf(status.memberIds()).equals(Set.copyOf(membership.nodeIds()))
        && status.appliedIndex() == leader.getStatus().lastLogIndex()
        && node.getValues().equals(leader.getValues());
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(becomesTrue(condition, TIMEOUT))
        .as(() -> listStartedNodes().stream().map(TestNode::getStatus).toList().toString())
        .isTrue();
  }

  /** Observes refused candidacies instead of time, in which a stalled host would try none. */
  void assertNoLeaderIsElected() {
    int expectedCount =
        network.getRequestCount(MessageType.REQUEST_VOTE) + REFUSED_VOTE_REQUEST_COUNT;
    waitUntil(
        () -> {
          assertThat(findLeader().map(leader -> leader.id)).as("elected leader").isEmpty();
          return network.getRequestCount(MessageType.REQUEST_VOTE) >= expectedCount;
        });
  }

  static boolean becomesTrue(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    return true;
  }

  @Override
  public void close() {
    listStartedNodes().forEach(TestNode::kill);
    network.close();
  }
}
