package org.offpay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.peer.PeerText;

/** Pins every wire format to the vectors that other implementations test against. */
class TestVectorsTest {
  private static final Path VECTORS_FILE = Path.of("../../docs/integration/protocol-vectors.txt");

  @Test
  void encode_documentedInputs_equalsCommittedVectors() throws IOException {
    List<String> lines =
        computeVectors().entrySet().stream()
            .map(entry -> entry.getKey() + " = " + entry.getValue())
            .toList();

    assertThat(lines).containsExactlyElementsOf(Files.readAllLines(VECTORS_FILE));
  }

  private static Map<String, String> computeVectors() {
    Map<String, String> vectors = new LinkedHashMap<>();
    vectors.put("root_public_key", Examples.KEYS.getRootKey().toString());
    vectors.put("bank_id", Examples.BANK_ID.toString());
    vectors.put("payer_public_key", WalletKey.of(Examples.PAYER_KEY).toString());
    vectors.put("payee_public_key", WalletKey.of(Examples.PAYEE_KEY).toString());
    for (WireFormat<?> format : WireFormat.ALL) {
      vectors.put(format.name(), ByteText.encodeHex(format.encodeExample()));
    }
    vectors.put(
        "payment_signature_input",
        ByteText.encodeHex(
            Domain.PAYMENT.bindMessage(Examples.BANK_ID, Examples.PAYMENT.payment().encode())));
    vectors.put("payment_id", Examples.PAYMENT_ID.toString());
    vectors.put("packet", ByteText.encodeHex(Examples.createPacket()));
    vectors.put("packet_digest", PacketDigest.compute(Examples.createPacket()).toString());
    vectors.put(
        "verdict_on_empty_packet",
        ByteText.encodeHex(
            Examples.SIGNER
                .signVerdict(PacketDigest.compute(new byte[0]), Outcome.TAMPERED, 0)
                .encode()));
    vectors.put("acknowledgement_text", PeerText.formatMessage(Examples.ACKNOWLEDGEMENT));
    vectors.put("authorization_header", Examples.AUTHORIZATION.formatHeader());
    vectors.put(
        "ticket_root",
        Examples.TICKET_BOOK.computeCertificate(Examples.ALLOWANCE.allowance()).root().toString());
    vectors.put(
        "ticket_packet",
        ByteText.encodeHex(Examples.TICKET_PROOF.sealPacket(Examples.CRYPTO, Examples.BANK_ID)));
    vectors.put("datagram_token", ByteText.encodeHex(SyncExamples.TOKEN.encode()));
    vectors.put("sync_datagram", ByteText.encodeHex(SyncExamples.DATAGRAM));
    vectors.put("sync_datagram_answer", ByteText.encodeHex(SyncExamples.ANSWER));
    return vectors;
  }
}
