package org.offpay.consensus;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Set<Link> refusedLinks = ConcurrentHashMap.newKeySet();
  private final Map<MessageType, Integer> requestCounts = new ConcurrentHashMap<>();
  private final ExecutorService eventLoop = Executors.newSingleThreadExecutor();
  private volatile Predicate<MessageType> dropRule = type -> false;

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

  void dropRequests(Predicate<MessageType> rule) {
    dropRule = rule;
  }

  void healLinks() {
    cutLinks.clear();
    dropRule = type -> false;
  }

  int getRequestCount(MessageType type) {
    return requestCounts.getOrDefault(type, 0);
  }

  PeerNetwork createEndpoint(int sourceId) {
    return (targetId, service, request, timeoutMillis) -> {
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      eventLoop.execute(() -> deliverRequest(sourceId, targetId, request, response));
      return response.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
    };
  }

  private void deliverRequest(
      int sourceId, int targetId, ByteBuf request, CompletableFuture<byte[]> response) {
    try {
      MessageType type = RequestHeader.readFrom(request.duplicate()).type();
      RaftHost target = hosts.get(targetId);
      if (refusedLinks.contains(new Link(sourceId, targetId))) {
        throw new RpcException(RpcException.Reason.UNREACHABLE, "connection refused");
      }
      if (target == null || !isConnected(sourceId, targetId) || dropRule.test(type)) {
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
                }
              },
              eventLoop);
    } catch (RpcException e) {
      response.completeExceptionally(e);
    } finally {
      request.release();
    }
  }

  /** The real transport fails the calls to a silent node after the same time. */
  private static void dropCall(CompletableFuture<byte[]> response) {
    response.orTimeout(600, TimeUnit.MILLISECONDS);
  }

  private boolean isConnected(int senderId, int receiverId) {
    return hosts.containsKey(senderId) && !cutLinks.contains(new Link(senderId, receiverId));
  }

  @Override
  public void close() {
    eventLoop.shutdown();
  }
}
