package org.offpay.protocol.crypto;

import java.math.BigInteger;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** The primitives in pure Java, from Bouncy Castle. ECDSA nonces follow RFC 6979. */
public final class PortableCryptoProvider implements CryptoProvider {
  public static final CryptoProvider INSTANCE = new PortableCryptoProvider();

  static final ECDomainParameters P256 =
      new ECDomainParameters(CustomNamedCurves.getByName("secp256r1"));
  private static final int UNCOMPRESSED_POINT_LENGTH = 65;
  private static final int UNCOMPRESSED_POINT_PREFIX = 4;

  private PortableCryptoProvider() {}

  @Override
  public SigningKey importEd25519Key(SecretBytes seed) {
    return new Ed25519Key(seed.exposeBytes());
  }

  @Override
  public SigningKey importP256Key(SecretBytes scalar) {
    return new P256Key(new BigInteger(1, scalar.exposeBytes()));
  }

  @Override
  public AgreementKey importX25519Key(SecretBytes privateKey) {
    return new X25519Key(privateKey.exposeBytes());
  }

  @Override
  public boolean verifyEd25519(byte[] publicKey, byte[] message, byte[] signature) {
    return publicKey.length == Ed25519.PUBLIC_KEY_SIZE
        && signature.length == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
  }

  @Override
  public boolean verifyP256(byte[] publicKey, byte[] message, byte[] signature) {

    try {
      BigInteger[] scalars = PlainDSAEncoding.INSTANCE.decode(P256.getN(), signature);
      ECDSASigner verifier = new ECDSASigner();
      verifier.init(false, decodeP256Key(publicKey));
      return verifier.verifySignature(Sha256.computeDigest(message), scalars[0], scalars[1]);
    } catch (IllegalArgumentException invalidPointOrScalar) {
      return false;
    }
  }

  /** Returns whether {@code publicKey} is an uncompressed point on P-256. */
  public static boolean isValidP256Key(byte[] publicKey) {
    try {
      return decodeP256Key(publicKey).getQ().isValid();
    } catch (IllegalArgumentException invalidPoint) {
      return false;
    }
  }

  private static ECPublicKeyParameters decodeP256Key(byte[] publicKey) {
    // Bouncy Castle also decodes the hybrid forms (prefix 6 or 7), which other providers refuse.
    if (publicKey.length != UNCOMPRESSED_POINT_LENGTH
        || publicKey[0] != UNCOMPRESSED_POINT_PREFIX) {
      throw new IllegalArgumentException("publicKey is not an uncompressed point");
    }
    return new ECPublicKeyParameters(P256.getCurve().decodePoint(publicKey), P256);
  }

  private static final class Ed25519Key implements SigningKey {
    private final byte[] seed;
    private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];

    Ed25519Key(byte[] seed) {
      this.seed = seed;
      Ed25519.generatePublicKey(seed, 0, publicKey, 0);
    }

    @Override
    public byte[] getPublicKey() {
      return publicKey.clone();
    }

    @Override
    public byte[] sign(byte[] message) {
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      Ed25519.sign(seed, 0, publicKey, 0, message, 0, message.length, signature, 0);
      return signature;
    }
  }

  private static final class P256Key implements SigningKey {
    private final ECPrivateKeyParameters privateKey;
    private final byte[] publicKey;

    P256Key(BigInteger scalar) {
      privateKey = new ECPrivateKeyParameters(scalar, P256);
      publicKey = new FixedPointCombMultiplier().multiply(P256.getG(), scalar).getEncoded(false);
    }

    @Override
    public byte[] getPublicKey() {
      return publicKey.clone();
    }

    @Override
    public byte[] sign(byte[] message) {
      ECDSASigner signer = new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest()));
      signer.init(true, privateKey);
      BigInteger[] scalars = signer.generateSignature(Sha256.computeDigest(message));
      return PlainDSAEncoding.INSTANCE.encode(P256.getN(), scalars[0], scalars[1]);
    }
  }

  private static final class X25519Key implements AgreementKey {
    private final byte[] privateKey;
    private final byte[] publicKey = new byte[X25519.POINT_SIZE];

    X25519Key(byte[] privateKey) {
      this.privateKey = privateKey;
      X25519.generatePublicKey(privateKey, 0, publicKey, 0);
    }

    @Override
    public byte[] getPublicKey() {
      return publicKey.clone();
    }

    @Override
    public byte @Nullable [] computeSharedSecret(byte[] peerPublicKey) {
      byte[] secret = new byte[X25519.POINT_SIZE];
      return X25519.calculateAgreement(privateKey, 0, peerPublicKey, 0, secret, 0) ? secret : null;
    }
  }
}
