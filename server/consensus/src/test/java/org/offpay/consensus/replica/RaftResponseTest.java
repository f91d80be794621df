package org.offpay.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.offpay.consensus.network.MessageType;

class RaftResponseTest {
  /** Applied index 9, accepts leadership, no error, term 7, success. */
  private static final String WITHOUT_ENTRY_FORMAT =
      "0000000000000009" + "01" + "00" + "0807" + "1001";

  @Test
  void decode_responseOfEarlierRelease_hasFirstEntryFormat() {
    assertThat(RaftResponse.decode(MessageType.APPEND_ENTRIES, parseHex(WITHOUT_ENTRY_FORMAT)))
        .isEqualTo(createResponse(1));
  }

  @Test
  void encode_entryFormat_followsTheBytesOfEarlierReleases() {
    ByteBuffer encoded = createResponse(2).encode();

    assertThat(encoded).isEqualTo(parseHex(WITHOUT_ENTRY_FORMAT + "c03e02"));
    assertThat(RaftResponse.decode(MessageType.APPEND_ENTRIES, encoded).latestEntryFormat())
        .isEqualTo(2);
  }

  private static RaftResponse createResponse(int entryFormat) {
    return new RaftResponse(
        9,
        true,
        entryFormat,
        AppendEntriesResponse.newBuilder().setTerm(7).setSuccess(true).build());
  }

  private static ByteBuffer parseHex(String digits) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(digits));
  }
}
