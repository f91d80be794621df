package org.offpay.crypto;

import static org.bouncycastle.util.Arrays.concatenate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.security.auth.DestroyFailedException;
import javax.security.auth.Destroyable;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.signers.DSAEncoding;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;

/** Ed25519 and ECDSA P-256 on one JCA provider, with raw keys and signatures. */
final class JcaSignatures {
  private static final String ED25519 = "Ed25519";
  private static final BigInteger P256_ORDER = CustomNamedCurves.getByName("secp256r1").getN();
  private static final int UNCOMPRESSED_POINT_PREFIX = 4;

  // The DER encodings (SubjectPublicKeyInfo and PKCS #8) up to the raw key, which ends each one.
  private static final byte[] ED25519_PUBLIC_PREFIX = parseHex("302a300506032b6570032100");
  private static final byte[] ED25519_PRIVATE_PREFIX = parseHex("302e020100300506032b657004220420");
  private static final byte[] P256_PUBLIC_PREFIX =
      parseHex("3059301306072a8648ce3d020106082a8648ce3d030107034200");
  private static final byte[] P256_PRIVATE_PREFIX =
      parseHex("3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420");

  /** An engine that is initialized with {@code publicKey}, or null if that lacks prime order. */
  private record Ed25519Verifier(byte[] publicKey, @Nullable Signature engine) {}

  /** The public key is derived on demand, because that costs five times the import. */
  private record JcaSigningKey(Supplier<SigningKey> portableKey, UnaryOperator<byte[]> signer)
      implements SigningKey {
    @Override
    public byte[] getPublicKey() {
      return portableKey.get().getPublicKey();
    }

    @Override
    public byte[] sign(byte[] message) {
      return signer.apply(message);
    }
  }

  private final Provider provider;
  private final ThreadLocal<KeyFactory> p256KeyFactories;
  private final ThreadLocal<Signature> p256Engines;
  private final ThreadLocal<Ed25519Verifier> lastEd25519Verifiers =
      JcaCall.createPerThread(() -> new Ed25519Verifier(new byte[0], null));

  JcaSignatures(Provider provider) {
    this.provider = provider;
    p256KeyFactories = JcaCall.createPerThread(() -> KeyFactory.getInstance("EC", provider));
    p256Engines = JcaCall.createPerThread(() -> Signature.getInstance("SHA256withECDSA", provider));
  }

  SigningKey importEd25519Key(SecretBytes seed) {
    var encodedKey =
        new PKCS8EncodedKeySpec(concatenate(ED25519_PRIVATE_PREFIX, seed.exposeBytes()));
    ThreadLocal<Signature> engines =
        JcaCall.createPerThread(
            () -> {
              Signature engine = Signature.getInstance(ED25519, provider);
              engine.initSign(KeyFactory.getInstance(ED25519).generatePrivate(encodedKey));
              return engine;
            });
    SigningKey portableKey = PortableCryptoProvider.INSTANCE.importEd25519Key(seed);
    return new JcaSigningKey(
        () -> portableKey,
        message -> JcaCall.callUnchecked(() -> signMessage(engines.get(), message)));
  }

  SigningKey importP256Key(SecretBytes scalar) {
    var encodedKey =
        new PKCS8EncodedKeySpec(concatenate(P256_PRIVATE_PREFIX, scalar.exposeBytes()));
    try {
      PrivateKey key = p256KeyFactories.get().generatePrivate(encodedKey);
      return new JcaSigningKey(
          () -> PortableCryptoProvider.INSTANCE.importP256Key(scalar),
          message -> JcaCall.callUnchecked(() -> signP256(key, message)));
    } catch (InvalidKeySpecException e) {
      throw new IllegalArgumentException("the P-256 scalar is outside [1, n)", e);
    }
  }

  /** Verifies the cofactorless equation, for a public key of prime order only. */
  boolean verifyEd25519(byte[] publicKey, byte[] message, byte[] signature) {
    if (!Arrays.equals(lastEd25519Verifiers.get().publicKey(), publicKey)) {
      lastEd25519Verifiers.set(
          JcaCall.callUnchecked(() -> createEd25519Verifier(publicKey.clone())));
    }
    Signature engine = lastEd25519Verifiers.get().engine();
    if (engine == null || signature.length != Ed25519.SIGNATURE_SIZE) {
      return false;
    }
    try {
      engine.update(message);
      return engine.verify(signature);
    } catch (SignatureException malformedSignature) {
      lastEd25519Verifiers.remove();
      return false;
    }
  }

  boolean verifyP256(byte[] publicKey, byte[] message, byte[] signature) {
    if (publicKey.length != WalletKey.LENGTH || publicKey[0] != UNCOMPRESSED_POINT_PREFIX) {
      return false;
    }
    byte[] derSignature;
    PublicKey key;
    try {
      derSignature =
          convertSignature(signature, PlainDSAEncoding.INSTANCE, StandardDSAEncoding.INSTANCE);
      key =
          p256KeyFactories
              .get()
              .generatePublic(new X509EncodedKeySpec(concatenate(P256_PUBLIC_PREFIX, publicKey)));
    } catch (IllegalArgumentException | InvalidKeySpecException invalidScalarOrPoint) {
      return false;
    }
    try {
      Signature engine = p256Engines.get();
      engine.initVerify(key);
      engine.update(message);
      return engine.verify(derSignature);
    } catch (InvalidKeyException | SignatureException invalidKeyOrSignature) {
      return false;
    } finally {
      releaseHandle(key);
    }
  }

  private Ed25519Verifier createEd25519Verifier(byte[] publicKey) throws GeneralSecurityException {
    if (publicKey.length != Ed25519.PUBLIC_KEY_SIZE
        || !Ed25519.validatePublicKeyFull(publicKey, 0)) {
      return new Ed25519Verifier(publicKey, null);
    }
    Signature engine = Signature.getInstance(ED25519, provider);
    engine.initVerify(
        KeyFactory.getInstance(ED25519)
            .generatePublic(new X509EncodedKeySpec(concatenate(ED25519_PUBLIC_PREFIX, publicKey))));
    return new Ed25519Verifier(publicKey, engine);
  }

  private byte[] signP256(PrivateKey key, byte[] message) throws GeneralSecurityException {
    Signature engine = p256Engines.get();
    engine.initSign(key);
    return convertSignature(
        signMessage(engine, message), StandardDSAEncoding.INSTANCE, PlainDSAEncoding.INSTANCE);
  }

  private static byte[] signMessage(Signature engine, byte[] message) throws SignatureException {
    engine.update(message);
    return engine.sign();
  }

  private static byte[] convertSignature(byte[] signature, DSAEncoding source, DSAEncoding target) {
    try {
      BigInteger[] scalars = source.decode(P256_ORDER, signature);
      return target.encode(P256_ORDER, scalars[0], scalars[1]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One handle per payment left to the garbage collector lengthens its pauses. */
  private static void releaseHandle(PublicKey key) {
    if (key instanceof Destroyable handle) {
      try {
        handle.destroy();
      } catch (DestroyFailedException e) {
        throw new IllegalStateException("the provider did not release a public key", e);
      }
    }
  }

  private static byte[] parseHex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}
