package org.offpay.consensus.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.network.RequestHeader;
import org.offpay.consensus.recovery.MemberReport;
import org.offpay.consensus.recovery.StateQuery;
import org.offpay.consensus.snapshot.SnapshotServer;
import org.offpay.transport.RpcException;

/** Admits the requests of other nodes and passes each to the part of the replica that answers. */
final class RequestRouter {
  /** A peer that times out sends again, so a stalled replica would queue without limit. */
  private static final int MAX_RUNNING_BYTES = 32 << 20;

  private static final int REQUEST_OVERHEAD_BYTES = 64 << 10;

  private final ReplicaContext context;
  private final ReplicaStartup startup;
  private final Semaphore runningBytes = new Semaphore(MAX_RUNNING_BYTES);

  RequestRouter(ReplicaContext context, ReplicaStartup startup) {
    this.context = context;
    this.startup = startup;
  }

  /** Does not block. {@code active} is null until the replica takes part in Raft. */
  CompletableFuture<ByteBuffer> routeRequest(
      RequestHeader header, ByteBuf body, @Nullable ActiveReplica<?> active) {
    int chargedBytes = body.readableBytes() + REQUEST_OVERHEAD_BYTES;
    if (!runningBytes.tryAcquire(chargedBytes)) {
      throw new RpcException(
          RpcException.Reason.OVERLOADED,
          "running requests exceed " + MAX_RUNNING_BYTES + " bytes");
    }
    CompletableFuture<ByteBuffer> response;
    try {
      response = startRequest(header, body, active);
    } catch (IOException | RuntimeException e) {
      response = CompletableFuture.failedFuture(e);
    }
    return response.whenComplete((unused, error) -> runningBytes.release(chargedBytes));
  }

  private CompletableFuture<ByteBuffer> startRequest(
      RequestHeader header, ByteBuf body, @Nullable ActiveReplica<?> active) throws IOException {
    MemberReport localReport = startup.getLocalReport();
    if (header.type() == MessageType.REPORT_STATE && localReport != null) {
      StateQuery query = Encoding.decode(body.nioBuffer(), StateQuery::readFrom);
      Supplier<MemberReport> reportSource =
          () -> active == null ? localReport : active.createReport(header.senderId(), query);
      return CompletableFuture.supplyAsync(
              () -> startup.getRestarts().answerQuery(header.senderId(), query, reportSource),
              context.workers())
          .thenApply(query::encodeResponse);
    }
    if (active == null) {
      throw new RpcException(RpcException.Reason.UNREACHABLE, "the replica is recovering");
    }
    return switch (header.type()) {
      case READ_MANIFEST, READ_CHUNK, VERIFY_FILE, FIND_SNAPSHOT ->
          serveSnapshot(header, body, active);
      case COUNT_MISSING_BYTES -> {
        startup.getStorage().getFetcher().addLeavingNode(header.senderId());
        long byteCount = startup.getStorage().getIntegrity().countBytesToFetch();
        yield CompletableFuture.completedFuture(
            ByteBuffer.allocate(Long.BYTES).putLong(0, byteCount));
      }
      case REPORT_DELAYS ->
          CompletableFuture.completedFuture(active.answerProbe(header.senderId()));
      default -> active.handleMessage(header, body);
    };
  }

  private CompletableFuture<ByteBuffer> serveSnapshot(
      RequestHeader header, ByteBuf body, ActiveReplica<?> active) {
    startup.getStorage().getSnapshots().recordRead(header.senderId());
    ByteBuffer request = ByteBuffer.wrap(ByteBufUtil.getBytes(body));
    SnapshotServer server =
        new SnapshotServer(
            startup.getStorage().getSnapshots(), startup.getStorage().getIntegrity());
    return CompletableFuture.supplyAsync(
        () -> server.answerRequest(header.type(), request, () -> active.takeSnapshot().join()),
        context.workers());
  }
}
