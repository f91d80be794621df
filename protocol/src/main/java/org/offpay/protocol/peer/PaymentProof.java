package org.offpay.protocol.peer;

import org.offpay.protocol.BankId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.PacketSealer;

/**
 * The plaintext of a reply: all that a payee needs to verify a payment and rebuild its packet, even
 * if the bank has rotated its keys since she was last online.
 */
public record PaymentProof(
    SignedPayment payment,
    SignedAllowance allowance,
    SecretBytes sealSeed,
    KeyCertificate signingKey,
    KeyCertificate sealingKey) {
  static final int LENGTH =
      PaymentLayout.SIGNED_LENGTH
          + SignedAllowance.LENGTH
          + SecretBytes.LENGTH
          + 2 * KeyCertificate.LENGTH;

  public PaymentProof {
    if (sealingKey.purpose() != KeyPurpose.SEALING) {
      throw new MalformedMessageException("sealing key has purpose " + sealingKey.purpose());
    }
  }

  public static PaymentProof decode(byte[] encoded) {
    return ByteReader.parseMessage(
        "payment proof",
        encoded,
        reader ->
            new PaymentProof(
                SignedPayment.readFrom(reader),
                SignedAllowance.readFrom(reader),
                new SecretBytes(reader.readBytes(SecretBytes.LENGTH)),
                KeyCertificate.readFrom(reader),
                KeyCertificate.readFrom(reader)));
  }

  public byte[] encode() {
    return new ByteWriter(LENGTH)
        .writeBytes(payment.encode())
        .writeBytes(allowance.encode())
        .writeBytes(sealSeed.exposeBytes())
        .writeBytes(signingKey.encode())
        .writeBytes(sealingKey.encode())
        .toBytes();
  }

  /** Returns the packet. Payer and payee each compute it, and get the same bytes. */
  public byte[] sealPacket(CryptoProvider crypto, BankId bankId) {
    return new PacketSealer(crypto, bankId, sealingKey)
        .sealPayment(payment, allowance.allowance().uploadDeadlineMillis(), sealSeed);
  }
}
