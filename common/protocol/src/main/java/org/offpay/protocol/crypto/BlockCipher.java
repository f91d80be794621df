package org.offpay.protocol.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** The platform's AES as a permutation of single, distinct blocks. Not thread-safe. */
public final class BlockCipher {
  private final Cipher cipher;

  @SuppressWarnings("InsecureCryptoUsage") // No message is longer than a block.
  private BlockCipher(int mode, byte[] key) {
    try {
      cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform does not provide AES-256", e);
    }
  }

  public static BlockCipher createEncryption(byte[] key) {
    return new BlockCipher(Cipher.ENCRYPT_MODE, key);
  }

  public static BlockCipher createDecryption(byte[] key) {
    return new BlockCipher(Cipher.DECRYPT_MODE, key);
  }

  /** Fills {@code target} with the result on the blocks of {@code source} from {@code offset}. */
  public void transformBlocks(byte[] source, int offset, byte[] target) {
    try {
      cipher.doFinal(source, offset, target.length, target, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES failed on " + target.length + " bytes", e);
    }
  }
}
