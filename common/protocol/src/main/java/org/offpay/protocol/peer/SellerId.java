package org.offpay.protocol.peer;

import java.util.Arrays;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.FixedBytes;

/** A digest of a payee's key, which is long enough to authenticate that key. */
public final class SellerId extends FixedBytes {
  public static final int LENGTH = 16;

  private SellerId(byte[] bytes) {
    super("seller id", LENGTH, bytes);
  }

  public static SellerId of(BankId bankId, WalletKey payeeKey) {
    byte[] digest = Sha256.computeDigest(Domain.SELLER_ID.bindMessage(bankId, payeeKey.toBytes()));
    return new SellerId(Arrays.copyOf(digest, LENGTH));
  }

  public static SellerId readFrom(ByteReader reader) {
    return new SellerId(reader.readBytes(LENGTH));
  }
}
