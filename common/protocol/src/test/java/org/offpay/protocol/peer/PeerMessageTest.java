package org.offpay.protocol.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.protocol.Examples.ACKNOWLEDGEMENT;
import static org.offpay.protocol.Examples.BANK_ID;
import static org.offpay.protocol.Examples.CRYPTO;
import static org.offpay.protocol.Examples.REPLY;
import static org.offpay.protocol.Examples.REQUEST;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.protocol.Examples;
import org.offpay.protocol.Payment;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;

class PeerMessageTest {
  @Test
  void verifyChain_payerKnowsOnlyRootKey_isValid() {
    assertThat(
            REQUEST.verifyChain(CRYPTO, BankKeys.fromRootKey(Examples.ROOT.key().getPublicKey())))
        .isTrue();
  }

  @Test
  void verifyChain_anyByteChanged_isMalformedOrInvalid() {
    byte[] encoded = REQUEST.encode();

    assertThat(isValidRequest(encoded)).isTrue();
    assertThat(IntStream.range(0, encoded.length))
        .noneMatch(index -> isValidRequest(Examples.flipBit(encoded, index)));
  }

  @Test
  void decryptProof_anyByteChanged_isRefused() {
    assertThat(REPLY.decryptProof(BANK_ID, Examples.REPLY_KEY)).isEqualTo(Examples.PROOF);
    for (int index = 0; index < PaymentReply.MAX_LENGTH; index++) {
      byte[] changed = Examples.flipBit(REPLY.encode(), index);
      assertThatThrownBy(
              () ->
                  PeerMessage.decode(changed)
                      .requireType(PaymentReply.class)
                      .decryptProof(BANK_ID, Examples.REPLY_KEY))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  @Test
  void verifySignature_acknowledgementOfOtherPaymentOrStatus_isInvalid() {
    WalletKey payeeKey = WalletKey.of(Examples.PAYEE_KEY);
    Payment payment = Examples.PAYMENT.payment();
    Payment otherPayment =
        Examples.createPayment(Examples.ADDRESS_KEY.issueAddress(Examples.PAYER));
    Acknowledgement otherStatus =
        new Acknowledgement(
            Examples.REQUEST_ID, AcceptanceStatus.EXPIRED, ACKNOWLEDGEMENT.signature());

    assertThat(ACKNOWLEDGEMENT.verifySignature(CRYPTO, BANK_ID, payeeKey, payment)).isTrue();
    assertThat(ACKNOWLEDGEMENT.verifySignature(CRYPTO, BANK_ID, payeeKey, otherPayment)).isFalse();
    assertThat(otherStatus.verifySignature(CRYPTO, BANK_ID, payeeKey, payment)).isFalse();
  }

  @Test
  void encode_whatRelaysSee_sharesNoIdentifierWithTheExchange() {
    String relayed = ByteText.encodeHex(Examples.BUNDLE.encode());
    String exchange =
        Stream.of(REQUEST, REPLY, ACKNOWLEDGEMENT)
            .map(message -> ByteText.encodeHex(message.encode()))
            .collect(Collectors.joining());

    assertThat(relayed)
        .contains(Examples.PAYMENT_ID.toString())
        .doesNotContain(
            Examples.PAYER.toString(),
            Examples.PAYEE_ADDRESS.wallet().toString(),
            Examples.REQUEST_ID.toString(),
            HexFormat.of().toHexDigits(REQUEST.terms().amount()));
    assertThat(exchange).doesNotContain(Examples.PAYER.toString(), Examples.PAYMENT_ID.toString());
  }

  @Property(seed = "1", tries = 100)
  void parseMessage_anyLengthInLowerCaseWithLineBreaks_returnsMessage(
      @ForAll @IntRange(max = 10) int verdictCount,
      @ForAll @IntRange(min = 1, max = 80) int lineLength) {
    RelayBundle bundle =
        new RelayBundle(
            List.of(), Collections.nCopies(verdictCount, Examples.RECEIPT), List.of(), List.of());
    String text = PeerText.formatMessage(bundle);
    String pasted =
        " " + text.toLowerCase(Locale.ROOT).replaceAll(".{" + lineLength + "}", "$0\r\n");

    assertThat(text).matches("OFFPAY:[A-Z2-7]+");
    assertThat(PeerText.parseMessage(pasted)).isEqualTo(bundle);
  }

  @ParameterizedTest
  @CsvSource({
    "'', is empty",
    "AEAQ, must start with OFFPAY:",
    "OFFPAY:AE0B, at index 9",
    "OFFPAY:AEAQ, truncated",
    "OFFPAY:AEEQ, unknown type 9"
  })
  void parseMessage_malformed_namesCause(String text, String expectedCause) {
    assertThatThrownBy(() -> PeerText.parseMessage(text)).hasMessageContaining(expectedCause);
  }

  private static boolean isValidRequest(byte[] encoded) {
    try {
      return PeerMessage.decode(encoded)
          .requireType(PaymentRequest.class)
          .verifyChain(CRYPTO, Examples.KEYS);
    } catch (MalformedMessageException e) {
      return false;
    }
  }
}
