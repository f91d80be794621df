package org.offpay.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteText;

class EnrolmentGrantTest {
  private static final SecretBytes KEY = SecretBytes.generate(new Random(1));
  private static final SecretBytes OTHER_KEY = SecretBytes.generate(new Random(2));
  private static final EnrolmentGrant GRANT =
      new EnrolmentGrant(WalletId.of(2, 7), 3, 1_800_000_000_000L, "Gate 7");

  @Test
  void parseCode_dependingOnAcceptedKeys_acceptsOrRefuses() {
    String code = GRANT.formatCode(KEY);
    assertThat(EnrolmentGrant.parseCode(" " + code + "\n", List.of(OTHER_KEY, KEY)))
        .isEqualTo(GRANT);
    assertThatThrownBy(() -> EnrolmentGrant.parseCode(code, List.of(OTHER_KEY)))
        .hasMessageContaining("did not issue");
  }

  @Test
  void parseCode_anyFlippedBit_isRefused() {
    byte[] encoded = ByteText.decodeBase64Url("code", GRANT.formatCode(KEY));
    for (int bit = 0; bit < Byte.SIZE * encoded.length; bit++) {
      byte[] damaged = encoded.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(
              () -> EnrolmentGrant.parseCode(ByteText.encodeBase64Url(damaged), List.of(KEY)))
          .hasMessageStartingWith("invalid_enrolment_code");
    }
  }
}
