package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.SellerId;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.SaleMessage.SaleOffer;
import org.offpay.radio.SaleMessage.SaleQuery;

/** The page's values were computed from its text, in another language. */
class RadioVectorsTest {
  private static final Path DOCUMENTS = Path.of("../../docs/integration");
  private static final String REQUEST_PREFIX = "payment_request = ";

  @Test
  void specification_hasTheValuesOfThisImplementation() throws IOException {
    PaymentRequest request =
        Files.readAllLines(DOCUMENTS.resolve("protocol-vectors.txt")).stream()
            .filter(line -> line.startsWith(REQUEST_PREFIX))
            .map(line -> HexFormat.of().parseHex(line.substring(REQUEST_PREFIX.length())))
            .map(bytes -> PeerMessage.decode(bytes).requireType(PaymentRequest.class))
            .findFirst()
            .orElseThrow();
    BankId bankId = request.terms().bankId();
    SellerId seller = SellerId.of(bankId, request.terms().payee().key());
    SaleQuery query = new SaleQuery(null, null, 0, createNonce("01"));
    SaleOffer offer =
        new SaleOffer(request, Sha256.computeDigest(createNonce("03")), request.signature());

    assertThat(DOCUMENTS.resolve("radio.md"))
        .content()
        .contains(
            RadioContext.getSellerService(seller).toString(),
            RadioContext.deriveService(bankId, RadioPort.SALE_PURPOSE).toString(),
            RadioContext.deriveService(bankId, RadioPort.RELAY_PURPOSE).toString(),
            PeerText.formatMessage(new StallCode(bankId, seller, 1250)),
            offer.computeCode(bankId, query, createNonce("02"), createNonce("03")));
  }

  private static byte[] createNonce(String repeatedByte) {
    return HexFormat.of().parseHex(repeatedByte.repeat(SaleMessage.NONCE_LENGTH));
  }
}
