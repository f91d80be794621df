package org.offpay.protocol.crypto;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** SHA-256 and HMAC-SHA256 from the platform, which uses the processor's hash instructions. */
public final class Sha256 {
  public static final int LENGTH = 32;

  // A provider lookup costs more than hashing a packet, so each thread keeps its instances.
  private static final ThreadLocal<Sha256> INSTANCES = ThreadLocal.withInitial(Sha256::new);

  private final MessageDigest digest;
  private final Mac mac;

  private Sha256() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
      mac = Mac.getInstance("HmacSHA256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform does not provide SHA-256", e);
    }
  }

  public static byte[] computeDigest(byte[] message) {
    return computeDigest(message, 0, message.length);
  }

  public static byte[] computeDigest(byte[] source, int offset, int length) {
    MessageDigest digest = INSTANCES.get().digest;
    digest.update(source, offset, length);
    return digest.digest();
  }

  /** Returns a new HMAC under {@code key}, for a caller that uses one key many times. */
  public static Mac createMac(byte[] key) {
    return initializeMac(new Sha256().mac, key);
  }

  /** Returns the HMAC of the concatenation of {@code parts} under a non-empty {@code key}. */
  public static byte[] computeMac(byte[] key, byte[]... parts) {
    Mac mac = initializeMac(INSTANCES.get().mac, key);
    for (byte[] part : parts) {
      mac.update(part);
    }
    return mac.doFinal();
  }

  private static Mac initializeMac(Mac mac, byte[] key) {
    try {
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HMAC refused a key of " + key.length + " bytes", e);
    }
  }
}
