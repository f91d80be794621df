package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.health.ReplicaHealth;
import org.offpay.consensus.health.TransmissionAllowance;
import org.offpay.consensus.jraft.MessageSender;
import org.offpay.consensus.leader.FollowerProgress;
import org.offpay.consensus.leader.Followers;
import org.offpay.consensus.log.JraftLogStorage;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.snapshot.SnapshotStore;
import org.offpay.transport.RpcException;

/** Sends the library's requests, filters them, and notes what the responses say of followers. */
final class OutboundMessages implements MessageSender {
  /** Only bounds the life of a call. A lack of progress ends an installation much earlier. */
  private static final long MAX_INSTALL_MILLIS = TimeUnit.DAYS.toMillis(7);

  private final ReplicaContext context;
  private final ElectionFilter electionFilter;
  private final Followers followers;
  private final ReplicaHealth health;
  private final JraftLogStorage log;
  private final SnapshotStore snapshots;

  OutboundMessages(
      ReplicaContext context,
      ElectionFilter electionFilter,
      Followers followers,
      ReplicaHealth health,
      ReplicaStorage storage) {
    this.health = health;
    this.context = context;
    log = storage.getLogStorage();
    snapshots = storage.getSnapshots();
    this.electionFilter = electionFilter;
    this.followers = followers;
  }

  @Override
  public void sendMessage(
      int peerId, Message request, InvokeCallback callback, long timeoutMillis) {
    AtomicBoolean hasReturned = new AtomicBoolean();
    sendRequest(peerId, request, timeoutMillis)
        .whenComplete(
            (response, error) -> {
              if (hasReturned.get() && isRoutineAcknowledgement(request, response)) {
                callback.complete(response, null);
              } else {
                context
                    .messageThread()
                    .execute(() -> deliverResponse(request, response, error, callback));
              }
            });
    hasReturned.set(true);
  }

  private void deliverResponse(
      Message request, Message response, @Nullable Throwable error, InvokeCallback callback) {
    if (request instanceof RequestVoteRequest vote && !electionFilter.allowsCandidacy(vote)) {
      callback.complete(null, createSuppressionError(request));
    } else {
      callback.complete(response, error);
    }
  }

  /** The library handles these without disk access, so they need not leave the network thread. */
  private boolean isRoutineAcknowledgement(Message request, @Nullable Message response) {
    return request instanceof AppendEntriesRequest append
        && response instanceof AppendEntriesResponse result
        && result.getSuccess()
        && log.isInMemory(getLastIndex(append));
  }

  private static long getLastIndex(AppendEntriesRequest request) {
    return request.getPrevLogIndex() + request.getEntriesCount();
  }

  private CompletableFuture<Message> sendRequest(int peerId, Message request, long timeoutMillis) {
    MessageType type = findSendableType(request);
    if (type == null) {
      return CompletableFuture.failedFuture(createSuppressionError(request));
    }
    if (type == MessageType.INSTALL_SNAPSHOT) {
      CompletableFuture<ByteBuffer> response =
          context.channel().sendProtobuf(peerId, type, request, MAX_INSTALL_MILLIS);
      failWithoutProgress(
          response, sinceNanos -> snapshots.hasReadSince(peerId, sinceNanos), timeoutMillis);
      return response.thenApply(
          body -> inspectResponse(peerId, request, RaftResponse.decode(type, body)));
    }
    // The library's timeouts assume a fast disk and link, and it discards a later response.
    long allowanceMillis = 2 * health.getRequestMillis(peerId);
    TransmissionAllowance transmission = health.getTransmission();
    int dataBytes = request instanceof AppendEntriesRequest append ? append.getData().size() : 0;
    if (dataBytes > 0) {
      transmission.addUnansweredBytes(peerId, dataBytes);
      allowanceMillis += transmission.getMillis(List.of(peerId));
    }
    return context
        .channel()
        .sendProtobuf(peerId, type, request, timeoutMillis + allowanceMillis)
        .whenComplete((body, error) -> transmission.addUnansweredBytes(peerId, -dataBytes))
        .thenApply(body -> inspectResponse(peerId, request, RaftResponse.decode(type, body)));
  }

  /** Fails {@code response} after the first interval of {@code timeoutMillis} without progress. */
  static void failWithoutProgress(
      CompletableFuture<?> response, LongPredicate hasProgressedSince, long timeoutMillis) {
    long startNanos = System.nanoTime();
    CompletableFuture.delayedExecutor(timeoutMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (!response.isDone() && hasProgressedSince.test(startNanos)) {
                failWithoutProgress(response, hasProgressedSince, timeoutMillis);
              } else {
                response.completeExceptionally(
                    new RpcException(
                        RpcException.Reason.TIMEOUT,
                        "the follower has read no snapshot file for " + timeoutMillis + " ms"));
              }
            });
  }

  /** Returns null for a request that must not be sent. */
  private @Nullable MessageType findSendableType(Message request) {
    if (request instanceof AppendEntriesRequest append) {
      return hasCompactedEntry(append) || electionFilter.isAbandoned(append.getTerm())
          ? null
          : MessageType.APPEND_ENTRIES;
    } else if (request instanceof RequestVoteRequest vote) {
      return electionFilter.allowsCandidacy(vote) ? MessageType.REQUEST_VOTE : null;
    } else if (request instanceof TimeoutNowRequest) {
      return MessageType.TIMEOUT_NOW;
    } else if (request instanceof InstallSnapshotRequest) {
      return MessageType.INSTALL_SNAPSHOT;
    }
    return null; // A read index that a deposed leader would forward: only leaders serve reads.
  }

  private Message inspectResponse(int peerId, Message request, RaftResponse response) {

    if (request instanceof AppendEntriesRequest append
        && response.message() instanceof AppendEntriesResponse result
        && result.getSuccess()) {
      followers.recordProgress(
          new FollowerProgress(
              peerId,
              append.getTerm(),
              getLastIndex(append),
              response.appliedIndex(),
              response.acceptsLeadership(),
              response.latestEntryFormat(),
              System.nanoTime()));
    }
    return response.message();
  }

  /** See {@link JraftLogStorage#getEntry}. After the failure the library sends a snapshot. */
  private static boolean hasCompactedEntry(AppendEntriesRequest request) {
    for (EntryMeta entry : request.getEntriesList()) {
      if (entry.getType() == EntryType.ENTRY_TYPE_UNKNOWN) {
        return true;
      }
    }
    return false;
  }

  private static RpcException createSuppressionError(Message request) {
    return new RpcException(
        RpcException.Reason.FAILED, request.getClass().getSimpleName() + " was suppressed");
  }
}
