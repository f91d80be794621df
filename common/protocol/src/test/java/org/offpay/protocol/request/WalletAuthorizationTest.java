package org.offpay.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.protocol.Examples.AUTHORIZATION;
import static org.offpay.protocol.Examples.BANK_ID;
import static org.offpay.protocol.Examples.CRYPTO;
import static org.offpay.protocol.Examples.HTTP_CALL;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullAndEmptySource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.Examples;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.encoding.ByteText;

class WalletAuthorizationTest {
  @Test
  void createHeaders_anySequence_includesHintOfSignature() {
    for (int sequence = 0; sequence < 8; sequence++) {
      Map<String, String> headers =
          WalletAuthorization.createHeaders(
              Examples.BANK_ID,
              Examples.PAYER,
              Examples.PAYER_KEY,
              Examples.HTTP_CALL,
              0,
              sequence);
      WalletAuthorization claims =
          WalletAuthorization.parseHeader(headers.getOrDefault("Authorization", ""));
      ParityHint expected =
          ParityHint.compute(
              claims.key().toBytes(),
              claims.encodeSignedMessage(Examples.BANK_ID, Examples.HTTP_CALL),
              claims.signature().toBytes());

      assertThat(WalletAuthorization.parseHint(headers.get(WalletAuthorization.HINT_HEADER)))
          .isEqualTo(expected)
          .isNotEqualTo(ParityHint.UNKNOWN);
    }
  }

  @ParameterizedTest
  @NullAndEmptySource
  @ValueSource(strings = {"0", "1", "x", "22"})
  void parseHint_absentOrUnassigned_isUnknown(String value) {
    assertThat(WalletAuthorization.parseHint(value)).isEqualTo(ParityHint.UNKNOWN);
  }

  @Test
  void parseHeader_formattedHeader_verifies() {
    WalletAuthorization parsed =
        WalletAuthorization.parseHeader(
            AUTHORIZATION.formatHeader().replace("Offpay ", "offpay  "));

    assertThat(parsed).isEqualTo(AUTHORIZATION);
    assertThat(parsed.verifySignature(CRYPTO, BANK_ID, HTTP_CALL)).isTrue();
  }

  @Test
  void verifySignature_otherMethodTargetOrBody_isInvalid() {
    assertThat(
            List.of(
                new HttpCall("PUT", HTTP_CALL.target(), HTTP_CALL.body()),
                new HttpCall("POST", HTTP_CALL.target() + "0", HTTP_CALL.body()),
                new HttpCall("POS", "T" + HTTP_CALL.target(), HTTP_CALL.body()),
                new HttpCall("POST", HTTP_CALL.target(), new byte[0])))
        .noneMatch(call -> AUTHORIZATION.verifySignature(CRYPTO, BANK_ID, call));
  }

  @Test
  void verifySignature_anyClaimByteChanged_isInvalid() {
    byte[] token =
        Base64.getUrlDecoder().decode(AUTHORIZATION.formatHeader().replace("Offpay ", ""));
    for (int index = 1; index < token.length; index++) {
      WalletAuthorization changed =
          WalletAuthorization.parseHeader(
              "Offpay " + ByteText.encodeBase64Url(Examples.flipBit(token, index)));
      assertThat(changed.verifySignature(CRYPTO, BANK_ID, HTTP_CALL))
          .as("byte %d", index)
          .isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Bearer AQ, scheme Offpay",
    "Offpay !, not base64url",
    "Offpay AQ, truncated",
    "Offpay Ag, unsupported version 2"
  })
  void parseHeader_malformed_namesCause(String header, String expectedCause) {
    assertThatThrownBy(() -> WalletAuthorization.parseHeader(header))
        .hasMessageContaining(expectedCause);
  }
}
