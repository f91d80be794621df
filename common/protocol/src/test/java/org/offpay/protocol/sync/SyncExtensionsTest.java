package org.offpay.protocol.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.protocol.SyncExamples.DATAGRAM_REQUEST;
import static org.offpay.protocol.SyncExamples.RESPONSE;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.sync.SyncExtensions.Tag;

class SyncExtensionsTest {
  private static final byte[] VALUE = {1, 2, 3};
  private static final SyncRequest REQUEST =
      new SyncRequest(
          DATAGRAM_REQUEST.packets(),
          1,
          null,
          DATAGRAM_REQUEST.section(),
          SyncExtensions.EMPTY.with(Tag.LOAD, VALUE));
  private static final SyncResponse EXTENDED_RESPONSE =
      RESPONSE.withVersionOf(REQUEST).withExtension(Tag.GATEWAYS, VALUE);

  @Test
  void decode_version2_returnsTheExtensions() {
    assertThat(SyncRequest.decode(REQUEST.encodePadded(900)).extensions())
        .isEqualTo(REQUEST.extensions());
    assertThat(SyncResponse.decode(REQUEST, EXTENDED_RESPONSE.encode()).findExtension(Tag.GATEWAYS))
        .isEqualTo(VALUE);
  }

  @Test
  void withExtension_requestOfVersion1_keepsTheReleasedEncoding() {
    assertThat(RESPONSE.withVersionOf(DATAGRAM_REQUEST).withExtension(Tag.GATEWAYS, VALUE).encode())
        .isEqualTo(RESPONSE.encode());
  }

  @Test
  void decode_unknownTag_skipsIt() {
    byte[] encoded = EXTENDED_RESPONSE.encode();
    encoded[encoded.length - VALUE.length - Integer.BYTES - 1] = (byte) 200;

    assertThat(SyncResponse.decode(REQUEST, encoded).extensions()).isEqualTo(SyncExtensions.EMPTY);
  }

  @Test
  void decode_truncatedOrCorruptedRequest_failsOnlyAsMalformed() {
    byte[] encoded = REQUEST.encode();
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> SyncRequest.decode(truncated))
          .isInstanceOf(MalformedMessageException.class);
    }
    Random random = new Random(1);
    for (int trial = 0; trial < 2_000; trial++) {
      byte[] corrupted = encoded.clone();
      corrupted[encoded.length - 1 - random.nextInt(12)] = (byte) random.nextInt();
      try {
        assertThat(SyncRequest.decode(corrupted).packets()).hasSize(1);
      } catch (MalformedMessageException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }

  @Test
  void shortenTo_anyPermittedLength_fitsAndKeepsVersion2() {
    for (int length = SyncResponse.computeMinLength(REQUEST);
        length <= SyncResponse.computeMaxLength(REQUEST, 1);
        length++) {
      byte[] encoded = EXTENDED_RESPONSE.shortenTo(length).encode();

      assertThat(encoded.length).isLessThanOrEqualTo(length);
      assertThat(SyncResponse.decode(REQUEST, encoded).extensions()).isNotNull();
    }
  }
}
