package org.offpay.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.Examples.CRYPTO;
import static org.offpay.protocol.Examples.SEALING_KEY;

import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.Examples;
import org.offpay.protocol.encoding.ByteWriter;

class HpkeTest {
  @Property(seed = "1", tries = 200)
  void seal_anyInput_equalsBouncyCastleAndOpens(
      @ForAll @Size(32) byte[] seed,
      @ForAll byte[] info,
      @ForAll byte[] header,
      @ForAll byte[] plaintext)
      throws InvalidCipherTextException {
    HPKE reference =
        new HPKE(
            HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
    HPKEContextWithEncapsulation sender =
        reference.setupBaseS(
            reference.deserializePublicKey(SEALING_KEY.getPublicKey()),
            info,
            reference.deriveKeyPair(seed));
    byte[] expected =
        new ByteWriter()
            .writeBytes(header)
            .writeBytes(sender.getEncapsulation())
            .writeBytes(sender.seal(header, plaintext))
            .toBytes();
    Hpke hpke = new Hpke(info);

    assertThat(
            hpke.seal(CRYPTO, SEALING_KEY.getPublicKey(), new SecretBytes(seed), header, plaintext))
        .isEqualTo(expected);
    assertThat(hpke.open(SEALING_KEY, expected, header.length)).isEqualTo(plaintext);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
      })
  void seal_lowOrderRecipientKey_returnsNull(String recipientKey) {
    assertThat(
            new Hpke(new byte[0])
                .seal(
                    CRYPTO,
                    HexFormat.of().parseHex(recipientKey),
                    Examples.SEAL_SEED,
                    new byte[0],
                    new byte[1]))
        .isNull();
  }
}
