package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.network.MessageType;

/**
 * The body of the response to one of the library's requests: {@code applied_index:i64
 * accepts_leadership:u8 is_error:u8 protobuf}. The entry format is an additional protobuf field,
 * which releases before 0.4.0 neither send nor read.
 */
record RaftResponse(
    long appliedIndex, boolean acceptsLeadership, int latestEntryFormat, Message message) {
  private static final int ENTRY_FORMAT_FIELD = 1000;

  static RaftResponse decode(MessageType type, ByteBuffer body) {
    long appliedIndex = body.getLong();
    boolean acceptsLeadership = body.get() != 0;
    Parser<? extends Message> parser = body.get() != 0 ? ErrorResponse.parser() : getParser(type);
    try {
      Message message = parser.parseFrom(body);
      List<Long> formats = message.getUnknownFields().getField(ENTRY_FORMAT_FIELD).getVarintList();
      int format = formats.isEmpty() ? RaftGroup.FIRST_ENTRY_FORMAT : formats.get(0).intValue();
      return new RaftResponse(appliedIndex, acceptsLeadership, format, message);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("invalid response to " + type, e);
    }
  }

  ByteBuffer encode() {
    byte[] bytes =
        message.toBuilder()
            .mergeUnknownFields(
                UnknownFieldSet.newBuilder()
                    .mergeVarintField(ENTRY_FORMAT_FIELD, latestEntryFormat)
                    .build())
            .build()
            .toByteArray();
    return ByteBuffer.allocate(Long.BYTES + 2 + bytes.length)
        .putLong(appliedIndex)
        .put((byte) (acceptsLeadership ? 1 : 0))
        .put((byte) (message instanceof ErrorResponse ? 1 : 0))
        .put(bytes)
        .flip();
  }

  private static Parser<? extends Message> getParser(MessageType type) {
    return switch (type) {
      case APPEND_ENTRIES -> AppendEntriesResponse.parser();
      case REQUEST_VOTE -> RequestVoteResponse.parser();
      case TIMEOUT_NOW -> TimeoutNowResponse.parser();
      case INSTALL_SNAPSHOT -> InstallSnapshotResponse.parser();
      default -> throw new IllegalArgumentException(type + " has no protobuf response");
    };
  }
}
