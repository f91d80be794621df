package org.offpay.protocol.peer;

import java.util.List;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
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

  public List<KeyCertificate> listCertificates() {
    return List.of(signingKey, sealingKey);
  }

  /** Verifies all signatures, and that both bank keys are certified until the upload deadline. */
  public boolean verifyChain(CryptoProvider crypto, BankKeys keys) {
    Allowance terms = allowance.allowance();
    boolean isAllowanceAuthentic =
        keys.tryAddCertificates(crypto, listCertificates())
            .filter(extended -> extended.verifySignature(crypto, allowance))
            .flatMap(extended -> extended.findKey(KeyPurpose.SIGNING, allowance.signingKeyId()))
            .filter(key -> key.coversAllowance(terms))
            .isPresent();
    return isAllowanceAuthentic
        && sealingKey.coversAllowance(terms)
        && payment.verifySignature(crypto, keys.getBankId());
  }

  /** Returns the packet. Payer and payee each compute it, and get the same bytes. */
  public byte[] sealPacket(CryptoProvider crypto, BankId bankId) {
    return new PacketSealer(crypto, bankId, sealingKey)
        .sealPayment(payment, allowance.allowance().uploadDeadlineMillis(), sealSeed);
  }
}
