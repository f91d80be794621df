package org.offpay.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.network.PeerNetwork;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.transport.RpcException;

/** An in-memory network whose links can be cut in one direction at a time. */
final class InMemoryPeerNetwork implements AutoCloseable {
  private record Link(int sourceId, int targetId) {}

  private final Map<Integer, RaftHost> hosts = new ConcurrentHashMap<>();
  private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<Integer> entryDroppingNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Link> refusedLinks = ConcurrentHashMap.newKeySet();
  private final Map<MessageType, Integer> requestCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> sendDelaysMillis = new ConcurrentHashMap<>();
  private final Map<Integer, Long> acknowledgedIndexes = new ConcurrentHashMap<>();
  private final ExecutorService eventLoop = Executors.newSingleThreadExecutor();
  private volatile Predicate<MessageType> dropRule = type -> false;

  /** Drops the appends of {@code sourceId} that hold entries, but not its heartbeats. */
  void dropEntriesFrom(int sourceId) {
    entryDroppingNodeIds.add(sourceId);
  }

  void attachHost(int nodeId, RaftHost host) {
    hosts.put(nodeId, host);
  }

  void detachHost(int nodeId) {
    hosts.remove(nodeId);
  }

  void cutLink(int sourceId, int targetId) {
    cutLinks.add(new Link(sourceId, targetId));
  }

  void refuseConnections(int sourceId, int targetId) {
    refusedLinks.add(new Link(sourceId, targetId));
  }

  /** Delays all that {@code nodeId} sends. */
  void setSendDelay(int nodeId, long delayMillis) {
    sendDelaysMillis.put(nodeId, delayMillis);
  }

  void acceptConnections() {
    refusedLinks.clear();
  }

  void dropRequests(Predicate<MessageType> rule) {
    dropRule = rule;
  }

  /** Returns once every request that was sent without a delay has been delivered or dropped. */
  void flushRequests() {
    CompletableFuture.runAsync(() -> {}, eventLoop).join();
  }

  void healLinks() {
    cutLinks.clear();
    entryDroppingNodeIds.clear();
    sendDelaysMillis.clear();
    dropRule = type -> false;
  }

  int getRequestCount(MessageType type) {
    return requestCounts.getOrDefault(type, 0);
  }

  /** Returns the last entry whose append the leader has seen {@code nodeId} answer. */
  long getAcknowledgedIndex(int nodeId) {
    return acknowledgedIndexes.getOrDefault(nodeId, 0L);
  }

  PeerNetwork createEndpoint(int sourceId) {
    return (targetId, service, request, timeoutMillis) -> {
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      getSender(sourceId).execute(() -> deliverRequest(sourceId, targetId, request, response));
      return response.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
    };
  }

  private void deliverRequest(
      int sourceId, int targetId, ByteBuf request, CompletableFuture<byte[]> response) {
    try {
      ByteBuf body = request.duplicate();
      MessageType type = RequestHeader.readFrom(body).type();
      long appendedIndex = type == MessageType.APPEND_ENTRIES ? readLastIndex(body) : 0;
      RaftHost target = hosts.get(targetId);
      if (refusedLinks.contains(new Link(sourceId, targetId))) {
        throw new RpcException(RpcException.Reason.UNREACHABLE, "connection refused");
      }
      if (target == null
          || !isConnected(sourceId, targetId)
          || dropRule.test(type)
          || (appendedIndex > 0 && entryDroppingNodeIds.contains(sourceId))) {
        dropCall(response);
        return;
      }
      requestCounts.merge(type, 1, Integer::sum);
      target
          .handleCall(Identity.ofNode(sourceId), request)
          .whenCompleteAsync(
              (bytes, error) -> {
                if (!isConnected(targetId, sourceId)) {
                  dropCall(response);
                } else if (error != null) {
                  response.completeExceptionally(error);
                } else {
                  response.complete(bytes);
                  acknowledgedIndexes.merge(targetId, appendedIndex, Math::max);
                }
              },
              getSender(targetId));
    } catch (RpcException | IOException e) {
      response.completeExceptionally(e);
    } finally {
      request.release();
    }
  }

  private static long readLastIndex(ByteBuf body) throws IOException {
    AppendEntriesRequest append = AppendEntriesRequest.parseFrom(body.nioBuffer());
    return append.getEntriesCount() == 0 ? 0 : append.getPrevLogIndex() + append.getEntriesCount();
  }

  /** The real transport fails the calls to a silent node after the same time. */
  private static void dropCall(CompletableFuture<byte[]> response) {
    response.orTimeout(600, TimeUnit.MILLISECONDS);
  }

  private Executor getSender(int nodeId) {
    Long delayMillis = sendDelaysMillis.get(nodeId);
    return delayMillis == null
        ? eventLoop
        : CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, eventLoop);
  }

  private boolean isConnected(int senderId, int receiverId) {
    return hosts.containsKey(senderId) && !cutLinks.contains(new Link(senderId, receiverId));
  }

  @Override
  public void close() {
    eventLoop.shutdown();
  }
}
