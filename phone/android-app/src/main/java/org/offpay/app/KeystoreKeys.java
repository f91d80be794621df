package org.offpay.app;

import android.content.Context;
import android.content.SharedPreferences;
import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyPermanentlyInvalidatedException;
import android.security.keystore.KeyProperties;
import android.security.keystore.UserNotAuthenticatedException;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.UnrecoverableKeyException;
import java.security.spec.ECGenParameterSpec;
import java.util.Arrays;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.util.BigIntegers;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.sdk.KeyRepository;

/**
 * Keys in the Android Keystore, which signs only for some hours after the screen was unlocked.
 * Removing the screen lock destroys them. The public keys are stored separately, so that the wallet
 * still opens then, and can upload its payments and be enrolled again.
 */
public final class KeystoreKeys implements KeyRepository {
  private static final String PROVIDER = "AndroidKeyStore";

  /** A working day, in which a stall sells and synchronizes with its screen off. */
  private static final int UNLOCK_VALIDITY_SECONDS = 12 * 60 * 60;

  private static final int POINT_LENGTH = 65;
  private static final int SCALAR_LENGTH = 32;

  private final SharedPreferences publicKeys;

  /** The key cannot sign until the user unlocks the screen or, if it is lost, enrols again. */
  public static final class UnusableKeyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final boolean isLost;

    UnusableKeyException(String alias, boolean isLost, @Nullable Throwable cause) {
      super("key " + alias + (isLost ? " is lost" : " requires authentication"), cause);
      this.isLost = isLost;
    }
  }

  KeystoreKeys(Context context) {
    publicKeys = context.getSharedPreferences("public-keys", Context.MODE_PRIVATE);
  }

  @Override
  public SigningKey openKey(String alias) throws IOException {
    String publicKey = publicKeys.getString(alias, null);
    if (publicKey == null) {
      publicKey = ByteText.encodeHex(generateKey(alias));
      if (!publicKeys.edit().putString(alias, publicKey).commit()) {
        throw new IOException("cannot store the public key of " + alias);
      }
    }
    return new StoredKey(alias, ByteText.decodeHex("public key", publicKey));
  }

  @SuppressWarnings("deprecation") // Its replacement needs Android 11.
  private static byte[] generateKey(String alias) {
    try {
      KeyPairGenerator generator =
          KeyPairGenerator.getInstance(KeyProperties.KEY_ALGORITHM_EC, PROVIDER);
      generator.initialize(
          new KeyGenParameterSpec.Builder(alias, KeyProperties.PURPOSE_SIGN)
              .setAlgorithmParameterSpec(new ECGenParameterSpec("secp256r1"))
              .setDigests(KeyProperties.DIGEST_SHA256)
              .setUserAuthenticationRequired(true)
              .setUserAuthenticationValidityDurationSeconds(UNLOCK_VALIDITY_SECONDS)
              .build());
      // A SubjectPublicKeyInfo ends with the point.
      byte[] encoded = generator.generateKeyPair().getPublic().getEncoded();
      return Arrays.copyOfRange(encoded, encoded.length - POINT_LENGTH, encoded.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Keystore cannot create key " + alias, e);
    }
  }

  private record StoredKey(String alias, byte[] publicKey) implements SigningKey {
    @Override
    public byte[] getPublicKey() {
      return publicKey.clone();
    }

    @Override
    public byte[] sign(byte[] message) {
      ASN1Sequence scalars = ASN1Sequence.getInstance(signDer(message));
      byte[] signature = new byte[2 * SCALAR_LENGTH];
      for (int index = 0; index < 2; index++) {
        BigInteger scalar = ASN1Integer.getInstance(scalars.getObjectAt(index)).getValue();
        BigIntegers.asUnsignedByteArray(scalar, signature, index * SCALAR_LENGTH, SCALAR_LENGTH);
      }
      return signature;
    }

    private byte[] signDer(byte[] message) {
      try {
        KeyStore keystore = KeyStore.getInstance(PROVIDER);
        keystore.load(null);
        if (!(keystore.getKey(alias, null) instanceof PrivateKey key)) {
          throw new UnusableKeyException(alias, /* isLost= */ true, null);
        }
        Signature signer = Signature.getInstance("SHA256withECDSA");
        signer.initSign(key);
        signer.update(message);
        return signer.sign();
      } catch (UserNotAuthenticatedException e) {
        throw new UnusableKeyException(alias, /* isLost= */ false, e);
      } catch (KeyPermanentlyInvalidatedException | UnrecoverableKeyException e) {
        throw new UnusableKeyException(alias, /* isLost= */ true, e);
      } catch (GeneralSecurityException | IOException e) {
        throw new IllegalStateException("the Keystore cannot sign with key " + alias, e);
      }
    }
  }
}
