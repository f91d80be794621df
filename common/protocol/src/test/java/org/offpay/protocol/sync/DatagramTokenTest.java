package org.offpay.protocol.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.SyncExamples.ANSWER;
import static org.offpay.protocol.SyncExamples.DATAGRAM;
import static org.offpay.protocol.SyncExamples.DATAGRAM_REQUEST;
import static org.offpay.protocol.SyncExamples.RESPONSE;
import static org.offpay.protocol.SyncExamples.TOKEN;
import static org.offpay.protocol.SyncExamples.TOKEN_KEYS;

import java.util.Arrays;
import java.util.Random;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Examples;
import org.offpay.protocol.SyncExamples;
import org.offpay.protocol.crypto.AesGcm;

class DatagramTokenTest {
  private final Cipher cipher = AesGcm.createCipher();
  private final Random random = new Random(1);

  @Test
  void decryptRequest_recoveredToken_acceptsOnlyTheExactDatagram() {
    assertThat(openDatagram(DATAGRAM)).isEqualTo(DATAGRAM_REQUEST.encode());
    for (int index = 0; index < DATAGRAM.length; index++) {
      assertThat(openDatagram(flipBit(DATAGRAM, index))).isNull();
      assertThat(openDatagram(Arrays.copyOf(DATAGRAM, index))).isNull();
    }
  }

  @Test
  void decryptResponse_changedOrTruncatedAnswer_returnsNull() {
    assertThat(TOKEN.decryptResponse(cipher, DATAGRAM, ANSWER)).isEqualTo(RESPONSE.encode());
    for (int index = 0; index < ANSWER.length; index++) {
      assertThat(TOKEN.decryptResponse(cipher, DATAGRAM, flipBit(ANSWER, index))).isNull();
      assertThat(TOKEN.decryptResponse(cipher, DATAGRAM, Arrays.copyOf(ANSWER, index))).isNull();
    }
  }

  @Test
  void decryptResponse_answerToAnotherRequestWithTheSameEcho_returnsNull() {
    int lastNonceIndex = 30;

    assertThat(TOKEN.decryptResponse(cipher, flipBit(DATAGRAM, lastNonceIndex), ANSWER)).isNull();
  }

  @Test
  void encryptResponse_repeatedDatagram_usesAnotherNonce() {
    byte[] first = TOKEN.encryptResponse(cipher, random, DATAGRAM, RESPONSE.encode());
    byte[] second = TOKEN.encryptResponse(cipher, random, DATAGRAM, RESPONSE.encode());

    assertThat(Arrays.copyOf(first, 16)).isNotEqualTo(Arrays.copyOf(second, 16));
  }

  @Test
  void bindMessage_otherTokenOrHttps_doesNotVerify() {
    SyncSection section = DATAGRAM_REQUEST.section();

    assertThat(verifySection(section, TOKEN, null)).isTrue();
    assertThat(verifySection(section, TOKEN_KEYS.issueToken(random), null)).isFalse();
    assertThat(verifySection(section, null, null)).isFalse();
    assertThat(verifySection(section, null, SyncExamples.HTTPS_REQUEST.holdings())).isFalse();
  }

  @Test
  void shortenTo_everyPermittedLength_fitsAndKeepsTheVerdicts() {
    int fullLength = RESPONSE.encode().length;
    assertThat(SyncResponse.computeMaxLength(DATAGRAM_REQUEST, 1))
        .isGreaterThanOrEqualTo(fullLength);
    for (int length = SyncResponse.computeMinLength(DATAGRAM_REQUEST);
        length <= fullLength;
        length++) {
      SyncResponse shortened = RESPONSE.shortenTo(length);

      assertThat(shortened.encode().length).isLessThanOrEqualTo(length);
      assertThat(shortened.results()).isEqualTo(RESPONSE.results());
      assertThat(shortened.tokens()).hasSize(length == fullLength ? 1 : 0);
      assertThat(shortened.status() == null).isEqualTo(length < fullLength - DatagramToken.LENGTH);
      assertThat(shortened.refusal() != null).isEqualTo(shortened.status() == null);
    }
  }

  @Test
  void shortenTo_requestNotPaddedForUpdates_keepsTheTokenAndTheStatus() {
    SyncResponse withUpdates =
        new SyncResponse(
            RESPONSE.bankVersion(),
            0,
            RESPONSE.results(),
            RESPONSE.tokens(),
            null,
            RESPONSE.status(),
            RESPONSE.balance(),
            new byte[44]);

    assertThat(withUpdates.shortenTo(RESPONSE.encode().length).encode())
        .isEqualTo(RESPONSE.encode());
  }

  private byte[] openDatagram(byte[] datagram) {
    return DatagramToken.findKeyId(datagram) < 0
        ? null
        : TOKEN_KEYS.recoverToken(datagram).decryptRequest(cipher, datagram);
  }

  private static boolean verifySection(
      SyncSection section, DatagramToken token, SyncHoldings holdings) {
    return Examples.CRYPTO.verifyP256(
        section.claims().key().toBytes(),
        section.claims().bindMessage(Examples.BANK_ID, token, holdings),
        section.signature().toBytes());
  }

  private static byte[] flipBit(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 1;
    return changed;
  }
}
