package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.jraft.JraftNode;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.consensus.recovery.VoteStore;

/** Filters the Raft requests of other members and passes them to the library. */
final class InboundMessages {
  private final ReplicaContext context;
  private final JraftNode node;
  private final ReplicaStorage storage;
  private final ElectionFilter electionFilter;
  private final CatchUpTracker catchUp;
  private final AtomicInteger queuedAppendCount = new AtomicInteger();

  InboundMessages(
      ReplicaContext context,
      JraftNode node,
      ReplicaStorage storage,
      ElectionFilter electionFilter,
      CatchUpTracker catchUp) {
    this.context = context;
    this.node = node;
    this.storage = storage;
    this.electionFilter = electionFilter;
    this.catchUp = catchUp;
  }

  /** Does not block. {@code body} is valid only during the call. */
  CompletableFuture<Message> handleMessage(RequestHeader header, ByteBuf body) throws IOException {
    Reply reply = new Reply();
    switch (header.type()) {
      case APPEND_ENTRIES -> handleAppend(body, reply);
      case REQUEST_VOTE -> {
        RequestVoteRequest request = RequestVoteRequest.parseFrom(body.nioBuffer());

        context
            .messageThread()
            .execute(() -> reply.runHandler(() -> handleVote(header.senderId(), request)));
      }
      case TIMEOUT_NOW -> {
        TimeoutNowRequest request = TimeoutNowRequest.parseFrom(body.nioBuffer());
        context
            .messageThread()
            .execute(() -> reply.runHandler(() -> handleTimeoutNow(request, reply)));
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequest request = InstallSnapshotRequest.parseFrom(body.nioBuffer());
        context.workers().execute(() -> reply.runHandler(() -> handleSnapshot(request, reply)));
      }
      default -> throw new IllegalArgumentException(header.type() + " is not a Raft message");
    }
    return reply.response;
  }

  private void handleAppend(ByteBuf body, Reply reply) throws IOException {
    // The request aliases the network buffer, from which the library copies each entry.
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(body.nioBuffer()).newCodedInput();
    input.enableAliasing(true);
    AppendEntriesRequest request = AppendEntriesRequest.parseFrom(input);
    if (request.getTerm() >= storage.getVotes().getTerm()) {
      catchUp.recordLeaderCommit(request.getCommittedIndex());
      electionFilter.recordLeaderMessage();
    }
    Runnable append =
        () -> reply.runHandler(() -> node.handleAppendEntriesRequest(trimAppend(request), reply));
    if (!isRoutineAppend(request) || !node.tryRunAsFollower(append)) {
      queueAppend(append, body);
    }
  }

  private AppendEntriesRequest trimAppend(AppendEntriesRequest request) {
    EntryId snapshotTail = storage.getSnapshots().getLastEntryId();
    boolean isLoaded = snapshotTail.index() <= node.getAppliedIndex();
    return isLoaded ? AppendTrimmer.trimAppend(request, snapshotTail) : request;
  }

  /** Such an append overtakes none and touches no file, so it need not leave the network thread. */
  private boolean isRoutineAppend(AppendEntriesRequest request) {
    return queuedAppendCount.get() == 0
        && request.getTerm() == storage.getVotes().getTerm()
        && storage.getLogStorage().isInMemory(request.getPrevLogIndex());
  }

  private void queueAppend(Runnable append, ByteBuf body) {
    queuedAppendCount.incrementAndGet();
    body.retain();
    CompletableFuture.completedFuture(body)
        .thenRunAsync(append, context.messageThread())
        .whenComplete(
            (unused, error) -> {
              body.release();
              queuedAppendCount.decrementAndGet();
            });
  }

  private Message handleVote(int candidateId, RequestVoteRequest request) {
    if (!electionFilter.allowsVote(request)) {
      long term = storage.getVotes().getTerm();
      return RequestVoteResponse.newBuilder().setTerm(term).setGranted(false).build();
    }
    Message response =
        request.getPreVote() ? handlePreVote(request) : node.handleRequestVoteRequest(request);
    if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
      if (request.getPreVote()) {
        electionFilter.recordGrantedPreVote(candidateId, request);
      } else {
        electionFilter.recordGrantedVote();
      }
    }
    return response;
  }

  private Message handlePreVote(RequestVoteRequest request) {
    // The library refuses a pre-vote from a node outside its own configuration. A follower that
    // missed a membership change would then block the only candidate that can win.
    List<PeerId> knownPeers = node.getCurrentConf().getPeers();
    return node.handlePreVoteRequest(
        request.toBuilder().setServerId(knownPeers.get(0).toString()).build());
  }

  private @Nullable Message handleTimeoutNow(TimeoutNowRequest request, Reply reply) {
    VoteStore votes = storage.getVotes();
    return votes.hasReachedFloor()
        ? node.handleTimeoutNowRequest(request, reply)
        : TimeoutNowResponse.newBuilder().setTerm(votes.getTerm()).setSuccess(false).build();
  }

  private @Nullable Message handleSnapshot(InstallSnapshotRequest request, Reply reply) {
    // The library would download a snapshot that it has already applied, refuse it, and repeat.
    if (request.getTerm() == storage.getVotes().getTerm()
        && request.getMeta().getLastIncludedIndex() <= node.getAppliedIndex()) {
      return InstallSnapshotResponse.newBuilder()
          .setTerm(request.getTerm())
          .setSuccess(true)
          .build();
    }
    return node.handleInstallSnapshot(request, reply);
  }

  /** A handler of the library returns its response, or returns null and sends it later. */
  private static final class Reply extends RpcRequestClosure {
    private final CompletableFuture<Message> response = new CompletableFuture<>();

    Reply() {
      super(null);
    }

    @Override
    public void sendResponse(Message message) {
      response.complete(message);
    }

    void runHandler(Supplier<@Nullable Message> handler) {
      try {
        Message message = handler.get();
        if (message != null) {
          response.complete(message);
        }
      } catch (RuntimeException e) {
        response.completeExceptionally(e);
      }
    }
  }
}
