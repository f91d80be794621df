package org.offpay.protocol.keys;

import static java.util.Objects.requireNonNull;

import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.SecretBytes;

/** Seals signed payments to one of the bank's sealing keys. Thread-safe. */
public final class PacketSealer {
  private final CryptoProvider crypto;
  private final Hpke hpke;
  private final KeyCertificate sealingKey;

  public PacketSealer(CryptoProvider crypto, BankId bankId, KeyCertificate sealingKey) {
    if (sealingKey.purpose() != KeyPurpose.SEALING) {
      throw new IllegalArgumentException("sealingKey has purpose " + sealingKey.purpose());
    }
    this.crypto = crypto;
    this.hpke = Domain.PACKET.createHpke(bankId);
    this.sealingKey = sealingKey;
  }

  /** Returns the packet. Equal arguments give equal bytes; each payment needs a fresh seed. */
  public byte[] sealPayment(SignedPayment payment, long uploadDeadlineMillis, SecretBytes seed) {
    byte[] plaintext = payment.encode();
    PacketHeader header =
        new PacketHeader(
            sealingKey.keyId(),
            PaymentId.compute(plaintext, 0),
            PacketHeader.computeDropDay(uploadDeadlineMillis));
    return requireNonNull(
        hpke.seal(crypto, sealingKey.publicKey().toBytes(), seed, header.encode(), plaintext),
        "the certified sealing key has low order");
  }
}
