package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.tls.Identity;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;

class EmptyVerdictCacheTest {
  @Test
  void handleCall_releasedRequestWithStoreAndTwoLookups_answersTwoClaimedMisses() {
    String digest = "dd".repeat(PacketDigest.LENGTH);
    String request = "0100070001" + digest + "ee".repeat(Verdict.LENGTH) + "0002" + digest + digest;

    byte[] response =
        new EmptyVerdictCache()
            .handleCall(
                Identity.ofGateway(0), Unpooled.wrappedBuffer(HexFormat.of().parseHex(request)))
            .join();

    assertThat(response).asHexString().isEqualTo("00020101");
  }
}
