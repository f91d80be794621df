package org.offpay.protocol;

import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.FixedBytes;

/**
 * A wallet's P-256 public key as an uncompressed SEC 1 point. An invalid point verifies nothing.
 */
public final class WalletKey extends FixedBytes {
  public static final int LENGTH = 65;

  public WalletKey(byte[] bytes) {
    super("wallet public key", LENGTH, bytes);
  }

  public static WalletKey of(SigningKey key) {
    return new WalletKey(key.getPublicKey());
  }

  public static WalletKey readFrom(ByteReader reader) {
    return new WalletKey(reader.readBytes(LENGTH));
  }

  /** Returns whether this key signed {@code body} under {@code domain} and {@code bankId}. */
  public boolean verifySignature(
      CryptoProvider crypto, Domain domain, BankId bankId, byte[] body, Signature signature) {
    return crypto.verifyP256(toBytes(), domain.bindMessage(bankId, body), signature.toBytes());
  }
}
