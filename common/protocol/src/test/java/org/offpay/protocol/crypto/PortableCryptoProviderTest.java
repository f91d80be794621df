package org.offpay.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.Examples.CRYPTO;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Examples;
import org.offpay.protocol.encoding.ByteText;

class PortableCryptoProviderTest {
  private static final BigInteger ORDER =
      new BigInteger("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551", 16);

  private final byte[] message = {1, 2, 3};
  private final byte[] publicKey = Examples.PAYER_KEY.getPublicKey();
  private final byte[] signature = Examples.PAYER_KEY.sign(message);

  @Test
  void sign_bothAlgorithms_verifiesWithJdk() throws GeneralSecurityException {
    assertThat(
            verifyWithJdk(
                "EC",
                "SHA256withECDSAinP1363Format",
                "3059301306072a8648ce3d020106082a8648ce3d030107034200",
                Examples.PAYER_KEY))
        .isTrue();
    assertThat(
            verifyWithJdk("Ed25519", "Ed25519", "302a300506032b6570032100", Examples.SIGNER.key()))
        .isTrue();
  }

  @Test
  void verifyP256_negatedS_isValid() {
    BigInteger s = new BigInteger(1, signature, 32, 32);

    assertThat(CRYPTO.verifyP256(publicKey, message, replaceS(ORDER.subtract(s)))).isTrue();
  }

  @Test
  void verifyP256_scalarOutOfRangeOrWrongLength_isInvalid() {
    assertThat(
            List.of(
                replaceS(BigInteger.ZERO),
                replaceS(ORDER),
                new byte[64],
                new byte[0],
                Arrays.copyOf(signature, 65)))
        .noneMatch(invalid -> CRYPTO.verifyP256(publicKey, message, invalid));
  }

  @Test
  void verifyP256_hybridOrOffCurvePoint_isInvalid() {
    byte[] hybrid = publicKey.clone();
    hybrid[0] = (byte) (6 + (publicKey[64] & 1));

    assertThat(
            List.of(
                hybrid,
                Examples.flipBit(publicKey, 64),
                Arrays.copyOf(new byte[] {4}, 65),
                new byte[1],
                new byte[0]))
        .noneMatch(invalid -> CRYPTO.verifyP256(invalid, message, signature));
  }

  @Test
  void toString_recordWithSecret_omitsSecret() {
    assertThat(Examples.ADDRESS_KEY.toString()).contains("redacted").doesNotContain("0404");
  }

  private byte[] replaceS(BigInteger s) {
    return ByteBuffer.wrap(signature.clone())
        .put(32, BigIntegers.asUnsignedByteArray(32, s))
        .array();
  }

  private boolean verifyWithJdk(
      String keyAlgorithm, String algorithm, String keyPrefixHex, SigningKey key)
      throws GeneralSecurityException {
    byte[] encodedKey =
        HexFormat.of().parseHex(keyPrefixHex + ByteText.encodeHex(key.getPublicKey()));
    Signature verifier = Signature.getInstance(algorithm);
    verifier.initVerify(
        KeyFactory.getInstance(keyAlgorithm).generatePublic(new X509EncodedKeySpec(encodedKey)));
    verifier.update(message);
    return verifier.verify(key.sign(message));
  }
}
