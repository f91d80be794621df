package org.offpay.relay.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Properties;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyRevocation;
import org.offpay.relay.wire.ContactMessage.EndOfTurn;
import org.offpay.relay.wire.ContactMessage.Hello;
import org.offpay.relay.wire.ContactMessage.Ids;
import org.offpay.relay.wire.ContactMessage.PacketCopy;
import org.offpay.relay.wire.ContactMessage.Revocation;
import org.offpay.relay.wire.ContactMessage.Symbols;
import org.offpay.relay.wire.ContactMessage.VerdictCopy;

/** Fixes the bytes of version 1, which phones that are not updated keep sending. */
class ContactFormatTest {
  @Test
  void encodeMessage_version1_hasTheReleasedBytes() {
    assertEncoding(
        new Hello(1, 2, 3, 4, 5, 6, new long[] {7}),
        "01 01 00000001 00000002 0000000000000003 04 0005 0006 0001 0000000000000007");
    assertEncoding(
        new Symbols(new Sketch(new long[] {1}, new int[] {2})),
        "04 0001 0000000000000001 00000002");
    assertEncoding(new Ids(true, new long[] {2}), "05 01 0001 0000000000000002");
    assertEncoding(new EndOfTurn(true), "08 01");
  }

  @Test
  void encodeMessage_version1WithProtocolMessage_hasTheReleasedBytes() throws IOException {
    Properties vectors = new Properties();
    vectors.load(
        new StringReader(Files.readString(Path.of("../../docs/integration/protocol-vectors.txt"))));
    Function<String, byte[]> readVector =
        name -> HexFormat.of().parseHex(vectors.getProperty(name));

    assertEncoding(
        new ContactMessage.Certificate(
            KeyCertificate.decode(readVector.apply("signing_key_certificate"))),
        "02" + vectors.get("signing_key_certificate"));
    assertEncoding(
        new Revocation(KeyRevocation.decode(readVector.apply("key_revocation"))),
        "03" + vectors.get("key_revocation"));
    assertEncoding(new PacketCopy(1, readVector.apply("packet")), "06 01" + vectors.get("packet"));
    assertEncoding(
        new VerdictCopy(1, Verdict.decode(readVector.apply("receipt"))),
        "07 0001" + vectors.get("receipt"));
  }

  private static void assertEncoding(ContactMessage message, String expectedHex) {
    byte[] expected = HexFormat.of().parseHex(expectedHex.replace(" ", ""));
    assertThat(ContactCodec.encodeMessage(message)).isEqualTo(expected);
    assertThat(ContactCodec.decodeMessage(expected)).usingRecursiveComparison().isEqualTo(message);
  }
}
