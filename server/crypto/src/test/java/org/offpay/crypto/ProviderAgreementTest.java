package org.offpay.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.bouncycastle.util.Arrays.concatenate;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SigningKey;

/** A payee must never accept what the bank refuses, whichever provider each of them runs. */
class ProviderAgreementTest {
  private static final CryptoProvider PORTABLE = PortableCryptoProvider.INSTANCE;
  private static final X9ECParameters P256 = CustomNamedCurves.getByName("secp256r1");
  private static final BigInteger ORDER = P256.getN();
  private static final BigInteger PRIME = P256.getCurve().getField().getCharacteristic();
  private static final byte[] MESSAGE = "payment".getBytes(UTF_8);
  private static final BigInteger DIGEST = new BigInteger(1, Sha256.computeDigest(MESSAGE));

  private final Random random = new Random(1);

  static Stream<Named<CryptoProvider>> listProviders() {
    return Stream.of(
        Named.of("default", NativeCryptoProvider.INSTANCE),
        Named.of(
            "Conscrypt only",
            new NativeCryptoProvider(Optional.empty(), NativeCryptoProvider.loadConscrypt())),
        Named.of(
            "no native library", new NativeCryptoProvider(Optional.empty(), Optional.empty())));
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void load_onLinuxX86_findsBothLibraries() {
    assertThat(NativeCryptoProvider.loadCorretto()).isPresent();
    assertThat(NativeCryptoProvider.loadConscrypt()).isPresent();
  }

  @Test
  void computeSharedSecret_oneKeyOnManyThreads_matchesPortable() {
    SecretBytes secret = SecretBytes.generate(random);
    AgreementKey key = NativeCryptoProvider.INSTANCE.importX25519Key(secret);
    AgreementKey expected = PORTABLE.importX25519Key(secret);
    List<byte[]> points =
        Stream.generate(() -> SecretBytes.generate(random).exposeBytes()).limit(2_000).toList();

    assertThat(points.parallelStream().map(key::computeSharedSecret).toList())
        .containsExactlyElementsOf(points.stream().map(expected::computeSharedSecret).toList());
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void signEd25519_anyKey_matchesPortableBytes(CryptoProvider crypto) {
    for (int round = 0; round < 20; round++) {
      SecretBytes seed = SecretBytes.generate(random);
      SigningKey key = crypto.importEd25519Key(seed);
      byte[] signature = key.sign(MESSAGE);
      assertThat(signature)
          .isEqualTo(PORTABLE.importEd25519Key(seed).sign(MESSAGE))
          .isEqualTo(key.sign(MESSAGE));
      assertThat(crypto.verifyEd25519(key.getPublicKey(), MESSAGE, flipBit(signature))).isFalse();
      assertThat(crypto.verifyEd25519(key.getPublicKey(), MESSAGE, signature)).isTrue();
      assertThat(crypto.verifyEd25519(key.getPublicKey(), flipBit(MESSAGE), signature)).isFalse();
      assertThat(crypto.verifyEd25519(flipBit(key.getPublicKey()), MESSAGE, signature)).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void verifyEd25519_identityKeyOrWrongLength_refuses(CryptoProvider crypto) {
    byte[] identity = Arrays.copyOf(new byte[] {1}, 32);
    assertThat(crypto.verifyEd25519(identity, MESSAGE, Arrays.copyOf(identity, 64))).isFalse();
    assertThat(crypto.verifyEd25519(new byte[0], MESSAGE, new byte[0])).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void verifyP256_randomKeys_acceptsOnlyIntactInput(CryptoProvider crypto) {
    for (int round = 0; round < 200; round++) {
      SigningKey key =
          (round % 2 == 0 ? crypto : PORTABLE).importP256Key(SecretBytes.generate(random));
      byte[] publicKey = key.getPublicKey();
      byte[] signature = key.sign(MESSAGE);
      assertThat(crypto.verifyP256(flipBit(publicKey), MESSAGE, signature)).isFalse();
      assertThat(crypto.verifyP256(publicKey, flipBit(MESSAGE), signature)).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, flipBit(signature))).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, signature)).isTrue();
      assertThat(PORTABLE.verifyP256(publicKey, MESSAGE, signature)).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void verifyP256_edgeCaseScalars_acceptsOnlyCanonicalRange(CryptoProvider crypto) {
    // The second nonce point has x >= n, so its r is reduced.
    for (ECPoint noncePoint :
        List.of(findPoint(BigInteger.ONE), findPoint(ORDER.add(BigInteger.ONE)))) {
      BigInteger r = noncePoint.getXCoord().toBigInteger().mod(ORDER);
      BigInteger s = BigInteger.ONE;
      byte[] publicKey =
          noncePoint
              .subtract(P256.getG().multiply(DIGEST))
              .multiply(r.modInverse(ORDER))
              .getEncoded(false);
      assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(r.add(ORDER), s))).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(r, s.add(ORDER)))).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(r, BigInteger.ZERO))).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(BigInteger.ZERO, s))).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, new byte[64])).isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, Arrays.copyOf(encodePair(r, s), 65)))
          .isFalse();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(r, s))).isTrue();
      assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(r, ORDER.subtract(s)))).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void verifyP256_sumIsPointAtInfinity_refuses(CryptoProvider crypto) {
    byte[] publicKey = P256.getG().multiply(DIGEST).negate().getEncoded(false);
    assertThat(crypto.verifyP256(publicKey, MESSAGE, encodePair(BigInteger.ONE, BigInteger.ONE)))
        .isFalse();
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void verifyP256_nonCanonicalPoint_refuses(CryptoProvider crypto) {
    SigningKey key = crypto.importP256Key(SecretBytes.generate(random));
    byte[] signature = key.sign(MESSAGE);
    byte[] hybrid = key.getPublicKey();
    hybrid[0] = (byte) (6 + (hybrid[64] & 1));
    ECPoint smallPoint = findPoint(BigInteger.ZERO);
    for (byte[] publicKey :
        List.of(
            hybrid,
            P256.getCurve().decodePoint(key.getPublicKey()).getEncoded(true),
            concatenate(new byte[] {4}, new byte[64]),
            concatenate(
                new byte[] {4},
                encodePair(
                    smallPoint.getXCoord().toBigInteger().add(PRIME),
                    smallPoint.getYCoord().toBigInteger())),
            new byte[65],
            new byte[1],
            new byte[0])) {
      assertThat(crypto.verifyP256(publicKey, MESSAGE, signature)).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listProviders")
  void computeSharedSecret_anyPoint_matchesPortable(CryptoProvider crypto) {
    SecretBytes secret = SecretBytes.generate(random);
    AgreementKey key = crypto.importX25519Key(secret);
    AgreementKey expected = PORTABLE.importX25519Key(secret);
    assertThat(key.getPublicKey()).isEqualTo(expected.getPublicKey());
    for (String lowOrderPoint :
        List.of(
            "00".repeat(32),
            "01" + "00".repeat(31),
            "00".repeat(31) + "80",
            "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
            "ec" + "ff".repeat(30) + "7f",
            "ed" + "ff".repeat(30) + "7f",
            "ee" + "ff".repeat(30) + "7f")) {
      assertThat(key.computeSharedSecret(HexFormat.of().parseHex(lowOrderPoint))).isNull();
    }
    // Random bytes cover points on the twist and a set top bit.
    for (int round = 0; round < 100; round++) {
      byte[] point =
          round == 0
              ? HexFormat.of().parseHex("ff".repeat(32))
              : SecretBytes.generate(random).exposeBytes();
      assertThat(key.computeSharedSecret(point))
          .isNotNull()
          .isEqualTo(expected.computeSharedSecret(point));
    }
  }

  /** Returns the point with the least x coordinate that is at least {@code minimumX}. */
  private static ECPoint findPoint(BigInteger minimumX) {
    try {
      return P256.getCurve()
          .decodePoint(concatenate(new byte[] {2}, BigIntegers.asUnsignedByteArray(32, minimumX)));
    } catch (IllegalArgumentException notOnCurve) {
      return findPoint(minimumX.add(BigInteger.ONE));
    }
  }

  private static byte[] encodePair(BigInteger first, BigInteger second) {
    return concatenate(
        BigIntegers.asUnsignedByteArray(32, first), BigIntegers.asUnsignedByteArray(32, second));
  }

  private byte[] flipBit(byte[] source) {
    byte[] damaged = source.clone();
    damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
    return damaged;
  }
}
