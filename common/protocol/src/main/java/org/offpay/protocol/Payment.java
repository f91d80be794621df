package org.offpay.protocol;

import java.nio.ByteBuffer;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;

/** The body of a payment, in the order of {@link PaymentLayout}. The amount is in minor units. */
public record Payment(
    WalletId payer,
    AllowanceId allowanceId,
    long serial,
    WalletKey payerKey,
    PayeeAddress payee,
    long amount,
    long createdAtMillis,
    RequestId requestId,
    Nonce nonce) {
  public Payment {
    Protocol.requireRange("serial", serial, 0, Long.MAX_VALUE);
    Protocol.requirePositive("amount", amount);
  }

  /** Returns whether a signed payment of the right length decodes, without decoding it. */
  public static boolean isWellFormed(byte[] signedPayment) {
    ByteBuffer fields = ByteBuffer.wrap(signedPayment);
    return fields.get(PaymentLayout.VERSION_OFFSET) == Protocol.VERSION
        && fields.getLong(PaymentLayout.SERIAL_OFFSET) >= 0
        && fields.getLong(PaymentLayout.AMOUNT_OFFSET) > 0;
  }

  static Payment readFrom(ByteReader reader) {
    reader.requireVersion(Protocol.VERSION);
    return new Payment(
        new WalletId(reader.readInt64()),
        AllowanceId.readFrom(reader),
        reader.readInt64(),
        WalletKey.readFrom(reader),
        PayeeAddress.readFrom(reader),
        reader.readInt64(),
        reader.readInt64(),
        RequestId.readFrom(reader),
        new Nonce(reader.readBytes(Nonce.LENGTH)));
  }

  public byte[] encode() {
    return Protocol.startMessage(PaymentLayout.BODY_LENGTH)
        .writeInt64(payer.value())
        .writeBytes(allowanceId.toBytes())
        .writeInt64(serial)
        .writeBytes(payerKey)
        .writeBytes(payee.encode())
        .writeInt64(amount)
        .writeInt64(createdAtMillis)
        .writeBytes(requestId)
        .writeBytes(nonce)
        .toBytes();
  }

  public PaymentId computeId() {
    return PaymentId.compute(encode(), 0);
  }

  public SignedPayment sign(BankId bankId, SigningKey key) {
    return new SignedPayment(this, Signature.create(key, Domain.PAYMENT, bankId, encode()));
  }

  /** Returns whether the payer returns escrow to its own balance. */
  public boolean isUnload() {
    return payee.wallet().equals(payer);
  }
}
