package org.offpay.consensus.recovery;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.transport.RpcException;

/**
 * Asks a member for its {@link MemberReport}. The response is the nonce and the report.
 *
 * @param lastIndex the sender's last durable index, which tells a leader that it lost entries
 */
public record StateQuery(long nonce, long lastIndex) {
  private static final long TIMEOUT_MILLIS = 3_000;

  public static StateQuery readFrom(DataInput input) throws IOException {
    return new StateQuery(input.readLong(), input.readLong());
  }

  /** Asks {@code nodeIds} under a new nonce, and completes with the reports that arrive. */
  public static CompletableFuture<Map<Integer, MemberReport>> collectReports(
      GroupChannel channel, Collection<Integer> nodeIds, long lastIndex) {
    StateQuery query = new StateQuery(ThreadLocalRandom.current().nextLong(), lastIndex);
    Map<Integer, MemberReport> reports = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        nodeIds.stream()
            .filter(nodeId -> nodeId != channel.getNodeId())
            .map(
                nodeId ->
                    channel
                        .sendRequest(
                            nodeId, MessageType.REPORT_STATE, query::writeTo, TIMEOUT_MILLIS)
                        .thenAccept(body -> reports.put(nodeId, query.decodeResponse(body))))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((unused, error) -> reports);
  }

  /** Completes with whether {@code nodeId} refuses the connection or runs no such replica. */
  public static CompletableFuture<Boolean> probeUnreachable(GroupChannel channel, int nodeId) {
    StateQuery query = new StateQuery(/* nonce= */ 0, Long.MAX_VALUE);
    return channel
        .sendRequest(nodeId, MessageType.REPORT_STATE, query::writeTo, TIMEOUT_MILLIS)
        .handle(
            (response, error) ->
                error != null
                    && RpcException.from(error).getReason() == RpcException.Reason.UNREACHABLE);
  }

  public ByteBuffer encodeResponse(MemberReport report) {
    byte[] bytes = Encoding.encode(report::writeTo);
    return ByteBuffer.allocate(Long.BYTES + bytes.length).putLong(nonce).put(bytes).flip();
  }

  private MemberReport decodeResponse(ByteBuffer body) {
    long echoedNonce = body.getLong();
    if (echoedNonce != nonce) {
      throw new IllegalStateException("expected nonce " + nonce + ", got " + echoedNonce);
    }
    return Encoding.decode(body, MemberReport::readFrom);
  }

  private void writeTo(DataOutput output) throws IOException {
    output.writeLong(nonce);
    output.writeLong(lastIndex);
  }
}
