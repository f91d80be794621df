package org.offpay.consensus.recovery;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.EOFException;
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
 * Asks a member for its {@link MemberReport}. The response is the nonce and a {@link Response}.
 * Release 0.6.0 neither sends nor reads what follows {@code lastIndex} and the report.
 *
 * @param lastIndex the sender's last durable index, which tells a leader that it lost entries
 * @param token that of a {@link ShutdownRecord}, or 0
 */
public record StateQuery(
    long nonce, long lastIndex, Purpose purpose, long token, Incarnations incarnations) {
  public static final long TIMEOUT_MILLIS = 3_000;

  /**
   * The receiver forgets the sender's earlier token, except for repetitions of the first query that
   * names it. The name is on the wire.
   */
  public enum Purpose {
    /** The receiver flushes its log first. */
    REPORT,
    /** The report need not be durable. */
    RESUME,
    /** As {@link #RESUME}, and the receiver keeps the token. */
    SHUT_DOWN
  }

  /** {@code hasToken} tells whether the receiver had the query's token, or now keeps it. */
  public record Response(MemberReport report, boolean hasToken, Incarnations incarnations) {
    private static Response readFrom(DataInput input) throws IOException {
      MemberReport report = MemberReport.readFrom(input);
      try {
        return new Response(report, input.readBoolean(), Incarnations.readFrom(input));
      } catch (EOFException earlierRelease) {
        return new Response(report, false, Incarnations.NONE);
      }
    }

    private void writeTo(DataOutput output) throws IOException {
      report.writeTo(output);
      output.writeBoolean(hasToken);
      incarnations.writeTo(output);
    }
  }

  /** Uses a new nonce. */
  public StateQuery(long lastIndex, Purpose purpose, long token, Incarnations incarnations) {
    this(ThreadLocalRandom.current().nextLong(), lastIndex, purpose, token, incarnations);
  }

  /** Returns a query that reports nothing about its sender. */
  public static StateQuery createProbe() {
    return new StateQuery(Long.MAX_VALUE, Purpose.REPORT, 0, Incarnations.NONE);
  }

  public static StateQuery readFrom(DataInput input) throws IOException {
    long nonce = input.readLong();
    long lastIndex = input.readLong();
    try {
      return new StateQuery(
          nonce,
          lastIndex,
          Purpose.valueOf(input.readUTF()),
          input.readLong(),
          Incarnations.readFrom(input));
    } catch (EOFException earlierRelease) {
      return new StateQuery(nonce, lastIndex, Purpose.REPORT, 0, Incarnations.NONE);
    }
  }

  /** Asks {@code nodeIds}, and completes with the responses that arrive, by node id. */
  public CompletableFuture<Map<Integer, Response>> collectResponses(
      GroupChannel channel, Collection<Integer> nodeIds, long timeoutMillis) {
    Map<Integer, Response> responses = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        nodeIds.stream()
            .filter(nodeId -> nodeId != channel.getNodeId())
            .map(
                nodeId ->
                    channel
                        .sendRequest(nodeId, MessageType.REPORT_STATE, this::writeTo, timeoutMillis)
                        .thenAccept(body -> responses.put(nodeId, decodeResponse(body))))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((unused, error) -> responses);
  }

  /** Completes with whether {@code nodeId} refuses the connection or runs no such replica. */
  public static CompletableFuture<Boolean> probeUnreachable(GroupChannel channel, int nodeId) {
    StateQuery query = createProbe();
    return channel
        .sendRequest(nodeId, MessageType.REPORT_STATE, query::writeTo, TIMEOUT_MILLIS)
        .handle(
            (response, error) ->
                error != null
                    && RpcException.from(error).getReason() == RpcException.Reason.UNREACHABLE);
  }

  public ByteBuffer encodeResponse(Response response) {
    byte[] bytes = Encoding.encode(response::writeTo);
    return ByteBuffer.allocate(Long.BYTES + bytes.length).putLong(nonce).put(bytes).flip();
  }

  private Response decodeResponse(ByteBuffer body) {
    long echoedNonce = body.getLong();
    if (echoedNonce != nonce) {
      throw new IllegalStateException("expected nonce " + nonce + ", got " + echoedNonce);
    }
    return Encoding.decode(body, Response::readFrom);
  }

  private void writeTo(DataOutput output) throws IOException {
    output.writeLong(nonce);
    output.writeLong(lastIndex);
    output.writeUTF(purpose.name());
    output.writeLong(token);
    incarnations.writeTo(output);
  }
}
