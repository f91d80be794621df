package org.offpay.consensus.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.transport.Service;

class GroupChannelTest {
  /** Answers unordered calls at once, and ordered calls never. */
  private static final class BackloggedNetwork implements PeerNetwork {
    @Override
    public CompletableFuture<byte[]> call(
        int nodeId, Service service, ByteBuf request, long timeoutMillis) {
      request.release();
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<byte[]> callUnordered(
        int nodeId, Service service, ByteBuf request, long timeoutMillis) {
      request.release();
      return CompletableFuture.completedFuture(new byte[Long.BYTES]);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "heartbeat,false,false,true",
    "probe,false,true,false",
    "empty entry,true,false,false",
    "entry with data,true,true,false"
  })
  void sendProtobuf_backlog_onlyHeartbeatOvertakesIt(
      String kind, boolean hasEntry, boolean hasData, boolean expected) {
    AppendEntriesRequest.Builder request = AppendEntriesRequest.newBuilder();
    if (hasEntry) {
      request.addEntries(EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_DATA));
    }
    if (hasData) {
      request.setData(ByteString.EMPTY);
    }
    GroupChannel channel =
        new GroupChannel(
            new BackloggedNetwork(), new MemberClocks(0, InstantSource.system()), 0, 0);

    CompletableFuture<?> response =
        channel.sendProtobuf(1, MessageType.APPEND_ENTRIES, request.buildPartial(), 1_000);

    assertThat(response.isDone()).as(kind).isEqualTo(expected);
  }
}
