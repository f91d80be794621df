package org.offpay.ledgerclient.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.io.CriticalThreads;
import org.offpay.ledgerclient.cache.CacheAnswer.Hit;
import org.offpay.ledgerclient.cache.CacheAnswer.Miss;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;
import org.offpay.transport.Scheduler;

/** Fixes the bytes that servers exchange during a rolling upgrade. */
class CacheFormatTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String DIGEST_HEX = "dd".repeat(PacketDigest.LENGTH);
  private static final String VERDICT_HEX = "ee".repeat(Verdict.LENGTH);

  @Test
  void encode_version1_hasTheReleasedBytes() {
    PacketDigest digest = new PacketDigest(HEX.parseHex(DIGEST_HEX));
    byte[] verdict = HEX.parseHex(VERDICT_HEX);
    CacheRequest request =
        new CacheRequest(7, List.of(new CacheRequest.Store(digest, verdict)), List.of(digest));
    byte[] response =
        CacheRequest.encodeAnswers(List.of(Miss.CLAIMED, Miss.BUSY, new Hit(verdict)));

    assertThat(HEX.formatHex(request.encode()))
        .isEqualTo("0100070001" + DIGEST_HEX + VERDICT_HEX + "0001" + DIGEST_HEX);
    assertThat(HEX.formatHex(response)).isEqualTo("0003010200" + VERDICT_HEX);
  }

  @Test
  void answerRequest_version2_hasTheReleasedBytes() {
    byte[] request =
        new CacheRequest(false, 7, List.of(), List.of(new PacketDigest(HEX.parseHex(DIGEST_HEX))))
            .encode();

    assertThat(HEX.formatHex(request)).isEqualTo("02000700000001" + DIGEST_HEX);
    assertThat(
            HEX.formatHex(
                new VerdictCacheService(1, Scheduler.of(CriticalThreads.createScheduler("cache")))
                    .answerRequest(request)
                    .join()))
        .isEqualTo("000103");
  }
}
