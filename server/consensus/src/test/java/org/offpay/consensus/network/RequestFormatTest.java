package org.offpay.consensus.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fixes the bytes of version 1, which nodes exchange during a rolling upgrade. */
class RequestFormatTest {
  @ParameterizedTest
  @CsvSource({
    "APPEND_ENTRIES,01",
    "REQUEST_VOTE,02",
    "TIMEOUT_NOW,03",
    "INSTALL_SNAPSHOT,04",
    "READ_MANIFEST,05",
    "READ_CHUNK,06",
    "VERIFY_FILE,07",
    "REPORT_STATE,08"
  })
  void readFrom_version1_returnsTheSameHeader(MessageType type, String typeHex) {
    byte[] encoded =
        HexFormat.of().parseHex("01" + typeHex + "00000002" + "00000003" + "0000000000000004");

    assertThat(RequestHeader.readFrom(Unpooled.wrappedBuffer(encoded)))
        .isEqualTo(new RequestHeader(type, 2, 3, 4));
  }
}
