package org.offpay.protocol.keys;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteWriter;

/** One version of the bank's secret key for payee addresses. Versions are never removed. */
public record AddressKey(BankId bankId, int version, SecretBytes secret) {
  /** Returns the address of {@code wallet}. Call it only after the registration has committed. */
  public PayeeAddress issueAddress(WalletId wallet) {
    byte[] body =
        new ByteWriter(Long.BYTES + Short.BYTES)
            .writeInt64(wallet.value())
            .writeUint16(version)
            .toBytes();
    ByteBuffer mac =
        ByteBuffer.wrap(
            Sha256.computeMac(
                secret.exposeBytes(), Domain.PAYEE_ADDRESS.bindMessage(bankId, body)));
    return new PayeeAddress(wallet, version, mac.getLong(), mac.getLong());
  }

  /** Returns whether this key issued {@code address}. The comparison takes constant time. */
  public boolean verifyAddress(PayeeAddress address) {
    return MessageDigest.isEqual(issueAddress(address.wallet()).encode(), address.encode());
  }
}
