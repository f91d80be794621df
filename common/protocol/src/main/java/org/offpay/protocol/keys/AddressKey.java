package org.offpay.protocol.keys;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import javax.crypto.Mac;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * One version of the bank's secret key for payee addresses. Versions are never removed.
 * Thread-safe.
 */
public final class AddressKey {
  private final BankId bankId;
  private final int version;
  private final Supplier<Mac> threadMac;

  public AddressKey(BankId bankId, int version, SecretBytes secret) {
    this.bankId = bankId;
    this.version = version;
    this.threadMac = ThreadLocal.withInitial(() -> Sha256.createMac(secret.exposeBytes()))::get;
  }

  /** Returns the address of {@code wallet}. Call it only after the registration has committed. */
  public PayeeAddress issueAddress(WalletId wallet) {
    byte[] body =
        new ByteWriter(Long.BYTES + Short.BYTES)
            .writeInt64(wallet.value())
            .writeUint16(version)
            .toBytes();
    ByteBuffer mac =
        ByteBuffer.wrap(threadMac.get().doFinal(Domain.PAYEE_ADDRESS.bindMessage(bankId, body)));
    return new PayeeAddress(wallet, version, mac.getLong(), mac.getLong());
  }

  /** Returns whether this key issued {@code address}. The MACs are compared in constant time. */
  public boolean verifyAddress(PayeeAddress address) {
    PayeeAddress expected = issueAddress(address.wallet());
    long difference =
        (expected.macHigh() ^ address.macHigh()) | (expected.macLow() ^ address.macLow());
    return difference == 0 && address.keyVersion() == version;
  }

  @Override
  public String toString() {
    return "AddressKey[version=" + version + ", secret redacted]";
  }
}
