package org.offpay.consensus.network;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.offpay.consensus.format.Encoding;

/**
 * Frames the messages of one group. A request is a {@link RequestHeader} and a body; a response is
 * {@code clock:i64} and a body.
 */
public final class GroupChannel {
  private final PeerNetwork network;
  private final MemberClocks clocks;
  private final int groupId;
  private final int nodeId;

  public GroupChannel(PeerNetwork network, MemberClocks clocks, int groupId, int nodeId) {
    this.network = network;
    this.clocks = clocks;
    this.groupId = groupId;
    this.nodeId = nodeId;
  }

  public int getNodeId() {
    return nodeId;
  }

  /** Completes with the body of the response, usually on a network thread. */
  public CompletableFuture<ByteBuffer> sendRequest(
      int peerId, MessageType type, Encoding.Encoder body, long timeoutMillis) {
    byte[] bytes = Encoding.encode(body);
    ByteBuf request = startRequest(type, bytes.length).writeBytes(bytes);
    boolean mayOvertake = type == MessageType.REPORT_DELAYS || type == MessageType.REPORT_LOAD;
    return sendFrame(peerId, type, request, timeoutMillis, mayOvertake);
  }

  /** Copies {@code body} before it returns, because the library reuses the buffer behind it. */
  public CompletableFuture<ByteBuffer> sendProtobuf(
      int peerId, MessageType type, Message body, long timeoutMillis) {
    int bodyBytes = body.getSerializedSize();
    ByteBuf request = startRequest(type, bodyBytes);
    try {
      CodedOutputStream output =
          CodedOutputStream.newInstance(request.nioBuffer(RequestHeader.BYTES, bodyBytes));
      body.writeTo(output);
      output.flush();
    } catch (IOException e) {
      request.release();
      return CompletableFuture.failedFuture(e);
    }
    request.writerIndex(RequestHeader.BYTES + bodyBytes);
    return sendFrame(peerId, type, request, timeoutMillis, /* mayOvertake= */ isHeartbeat(body));
  }

  /** A probe has no entries either, but has empty data. It must stay in order with the appends. */
  private static boolean isHeartbeat(Message body) {
    return body instanceof AppendEntriesRequest append
        && append.getEntriesCount() == 0
        && !append.hasData();
  }

  public void recordRequest(RequestHeader header) {
    clocks.recordReading(header.senderId(), header.clockMillis());
  }

  public byte[] encodeResponse(ByteBuffer body) {
    byte[] response = new byte[Long.BYTES + body.remaining()];
    ByteBuffer.wrap(response).putLong(clocks.getLocalTimeMillis()).put(body);
    return response;
  }

  private ByteBuf startRequest(MessageType type, int bodyBytes) {
    ByteBuf request = ByteBufAllocator.DEFAULT.directBuffer(RequestHeader.BYTES + bodyBytes);
    new RequestHeader(type, groupId, nodeId, clocks.getLocalTimeMillis()).writeTo(request);
    return request;
  }

  private CompletableFuture<ByteBuffer> sendFrame(
      int peerId, MessageType type, ByteBuf request, long timeoutMillis, boolean mayOvertake) {
    CompletableFuture<byte[]> call =
        mayOvertake
            ? network.callUnordered(peerId, type.getService(), request, timeoutMillis)
            : network.call(peerId, type.getService(), request, timeoutMillis);
    return call.thenApply(
        bytes -> {
          ByteBuffer response = ByteBuffer.wrap(bytes);
          clocks.recordReading(peerId, response.getLong());
          return response;
        });
  }
}
