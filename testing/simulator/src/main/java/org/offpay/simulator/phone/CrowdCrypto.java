package org.offpay.simulator.phone;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The native provider with two caches. About a hundred phones verify each verdict, so the phones of
 * a process share successful verifications, compared by all their bytes. Results are unchanged.
 */
public final class CrowdCrypto implements CryptoProvider {
  public static final CryptoProvider INSTANCE = new CrowdCrypto();

  private static final CryptoProvider DELEGATE = NativeCryptoProvider.INSTANCE;
  private static final int CACHE_SIZE = 1 << 20;

  private final AtomicReferenceArray<byte[]> verifiedInputs =
      new AtomicReferenceArray<>(CACHE_SIZE);

  private CrowdCrypto() {}

  @Override
  public boolean verifyEd25519(byte[] publicKey, byte[] message, byte[] signature) {
    byte[] input =
        new ByteWriter()
            .writeSizedBytes(publicKey)
            .writeSizedBytes(signature)
            .writeBytes(message)
            .toBytes();
    int index = Math.floorMod(Arrays.hashCode(signature), CACHE_SIZE);
    if (Arrays.equals(verifiedInputs.get(index), input)) {
      return true;
    }
    boolean isValid = DELEGATE.verifyEd25519(publicKey, message, signature);
    if (isValid) {
      verifiedInputs.set(index, input);
    }
    return isValid;
  }

  /** The key keeps its public key, as a hardware keystore does. */
  @Override
  public SigningKey importP256Key(SecretBytes scalar) {
    SigningKey key = DELEGATE.importP256Key(scalar);
    byte[] publicKey = key.getPublicKey();
    return new SigningKey() {
      @Override
      public byte[] getPublicKey() {
        return publicKey.clone();
      }

      @Override
      public byte[] sign(byte[] message) {
        return key.sign(message);
      }
    };
  }

  @Override
  public SigningKey importEd25519Key(SecretBytes seed) {
    return DELEGATE.importEd25519Key(seed);
  }

  @Override
  public AgreementKey importX25519Key(SecretBytes privateKey) {
    return DELEGATE.importX25519Key(privateKey);
  }

  @Override
  public boolean verifyP256(byte[] publicKey, byte[] message, byte[] signature) {
    return DELEGATE.verifyP256(publicKey, message, signature);
  }
}
