package org.offpay.protocol;

import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.encoding.ByteReader;

/** A payment with the payer's signature. */
public record SignedPayment(Payment payment, Signature signature) {
  public static SignedPayment decode(byte[] encoded) {
    return ByteReader.parseMessage("payment", encoded, SignedPayment::readFrom);
  }

  public static SignedPayment readFrom(ByteReader reader) {
    return new SignedPayment(Payment.readFrom(reader), Signature.readFrom(reader));
  }

  public byte[] encode() {
    return signature.appendTo(payment.encode());
  }

  /** Returns whether the key in the body signed it. Only an allowance says whose key that is. */
  public boolean verifySignature(CryptoProvider crypto, BankId bankId) {
    return payment
        .payerKey()
        .verifySignature(crypto, Domain.PAYMENT, bankId, payment.encode(), signature);
  }

  /** Returns the hint of the signature. It costs as much as a verification. */
  public ParityHint computeHint(BankId bankId) {
    return ParityHint.compute(
        payment.payerKey().toBytes(),
        Domain.PAYMENT.bindMessage(bankId, payment.encode()),
        signature.toBytes());
  }
}
