package org.offpay.protocol.peer;

import java.util.List;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceCertificate;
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

/** The proof of a payment that has no usable ticket, and is sealed to a public key. */
public record HpkeProof(
    SignedPayment payment,
    SignedAllowance allowance,
    SecretBytes sealSeed,
    KeyCertificate signingKey,
    KeyCertificate sealingKey)
    implements PaymentProof {
  static final int LENGTH =
      PaymentLayout.SIGNED_LENGTH
          + SignedAllowance.LENGTH
          + SecretBytes.LENGTH
          + 2 * KeyCertificate.LENGTH;

  public HpkeProof {
    if (sealingKey.purpose() != KeyPurpose.SEALING) {
      throw new MalformedMessageException("sealing key has purpose " + sealingKey.purpose());
    }
  }

  public static HpkeProof decode(byte[] encoded) {
    return ByteReader.parseMessage(
        "payment proof",
        encoded,
        reader ->
            new HpkeProof(
                SignedPayment.readFrom(reader),
                SignedAllowance.readFrom(reader),
                new SecretBytes(reader.readBytes(SecretBytes.LENGTH)),
                KeyCertificate.readFrom(reader),
                KeyCertificate.readFrom(reader)));
  }

  @Override
  public Allowance terms() {
    return allowance.allowance();
  }

  @Override
  public AllowanceCertificate computeCertificate() {
    return allowance;
  }

  @Override
  public byte[] encode() {
    return new ByteWriter(LENGTH)
        .writeBytes(payment.encode())
        .writeBytes(allowance.encode())
        .writeBytes(sealSeed.exposeBytes())
        .writeBytes(signingKey.encode())
        .writeBytes(sealingKey.encode())
        .toBytes();
  }

  @Override
  public List<KeyCertificate> listCertificates() {
    return List.of(signingKey, sealingKey);
  }

  @Override
  public boolean verifyChain(CryptoProvider crypto, BankKeys keys) {
    return keys.tryAddCertificates(crypto, listCertificates())
            .filter(extended -> extended.verifyAllowanceSignature(crypto, allowance, terms()))
            .isPresent()
        && sealingKey.coversAllowance(terms())
        && payment.verifySignature(crypto, keys.getBankId());
  }

  @Override
  public byte[] sealPacket(CryptoProvider crypto, BankId bankId) {
    return new PacketSealer(crypto, bankId, sealingKey)
        .sealPayment(payment, terms().uploadDeadlineMillis(), sealSeed);
  }
}
