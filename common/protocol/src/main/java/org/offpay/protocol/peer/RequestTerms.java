package org.offpay.protocol.peer;

import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.keys.Curve25519Key;
import org.offpay.protocol.keys.KeyCertificate;

/**
 * What a payee asks for.
 *
 * @param amount in minor units
 * @param createdAtMillis the payee's time, so that the payer avoids an allowance she would decline
 * @param replyKey an X25519 key of this request alone, to which the payer encrypts the reply
 * @param signingKey certifies the bank key that signed {@code payee}, for a payer who lacks it
 */
public record RequestTerms(
    BankId bankId,
    RequestId requestId,
    long amount,
    long createdAtMillis,
    Curve25519Key replyKey,
    PayeeCertificate payee,
    KeyCertificate signingKey) {
  private static final int MAX_LENGTH = 416;

  public RequestTerms {
    Protocol.requirePositive("amount", amount);
  }

  public PaymentRequest sign(SigningKey payeeKey) {
    return new PaymentRequest(
        this, Signature.create(payeeKey, Domain.PAYMENT_REQUEST, bankId, encodeBody()));
  }

  static RequestTerms readFields(ByteReader reader) {
    return new RequestTerms(
        new BankId(reader.readBytes(BankId.LENGTH)),
        RequestId.readFrom(reader),
        reader.readInt64(),
        reader.readInt64(),
        Curve25519Key.readFrom(reader),
        PayeeCertificate.readFrom(reader),
        KeyCertificate.readFrom(reader));
  }

  byte[] encodeBody() {
    return Protocol.startMessage(MAX_LENGTH)
        .writeUint8(PaymentRequest.TYPE)
        .writeBytes(bankId)
        .writeBytes(requestId)
        .writeInt64(amount)
        .writeInt64(createdAtMillis)
        .writeBytes(replyKey)
        .writeBytes(payee.encode())
        .writeBytes(signingKey.encode())
        .toBytes();
  }
}
