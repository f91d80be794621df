package org.offpay.consensus.leader;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.LeaderLoad;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.network.PeerNetwork;
import org.offpay.transport.RpcException;

/**
 * Connects a node's {@link LeaderAllocator} to those of the nodes that follow its leaders. It polls
 * each of them once for all groups. Thread-safe and non-blocking.
 */
public final class LoadExchange {
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long TIMEOUT_MILLIS = 1_000;

  /** The receiver ignores the group of a {@link MessageType#REPORT_LOAD}. */
  private static final int UNUSED_GROUP_ID = 0;

  private final GroupChannel channel;
  private final LeaderAllocator allocator;
  private final Map<Integer, LoadReport> reports = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastPollPeriods = new ConcurrentHashMap<>();
  private final Set<Integer> polledIds = ConcurrentHashMap.newKeySet();
  private volatile Supplier<LeaderLoad> loadSource = () -> LeaderLoad.IDLE;

  public LoadExchange(int nodeId, PeerNetwork network, MemberClocks clocks) {
    channel = new GroupChannel(network, clocks, UNUSED_GROUP_ID, nodeId);
    allocator = new LeaderAllocator(nodeId, () -> loadSource.get());
  }

  public void setLoadSource(Supplier<LeaderLoad> source) {
    loadSource = source;
  }

  /** Returns the response to another node's poll. */
  public byte[] answerPoll() {
    LoadReport report = allocator.createReport(getMonotonicMillis());
    return channel.encodeResponse(ByteBuffer.wrap(Encoding.encode(report::writeTo)));
  }

  public void recordRole(int groupId, boolean isLeader) {
    allocator.recordRole(groupId, isLeader);
  }

  void pollIfDue(Collection<FollowerProgress> followers) {
    Long period = Math.floorDiv(getMonotonicMillis(), POLL_INTERVAL_MILLIS);
    for (FollowerProgress follower : followers) {
      int nodeId = follower.nodeId();
      if (!period.equals(lastPollPeriods.put(nodeId, period)) && polledIds.add(nodeId)) {
        channel
            .sendRequest(nodeId, MessageType.REPORT_LOAD, output -> {}, TIMEOUT_MILLIS)
            .thenApply(body -> Encoding.decode(body, LoadReport::readFrom))
            .whenComplete(
                (report, error) -> {
                  reports.compute(
                      nodeId, (unused, previous) -> error == null ? report : findSubstitute(error));
                  polledIds.remove(nodeId);
                });
      }
    }
  }

  /** Only release 0.7.0 refuses a poll. A node that does not answer in time must get no leader. */
  private static @Nullable LoadReport findSubstitute(Throwable error) {
    return RpcException.from(error).getReason() == RpcException.Reason.FAILED
        ? null
        : new LoadReport(
            Double.MIN_NORMAL, /* isSaturated= */ true, /* isBackingOff= */ true, Set.of());
  }

  Optional<LeaderAllocator.Move> selectMove(LeaderAllocator.Group group) {
    return allocator.selectMove(group, reports, getMonotonicMillis());
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
