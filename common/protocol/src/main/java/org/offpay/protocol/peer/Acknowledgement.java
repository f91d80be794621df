package org.offpay.protocol.peer;

import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The third message of a payment, from payee to payer. The signature also covers the payment's
 * body, which is not sent: with a payment id here, a bystander could link the request to a packet.
 */
public record Acknowledgement(RequestId requestId, AcceptanceStatus status, Signature signature)
    implements PeerMessage {
  static final int TYPE = 3;

  private static final int LENGTH = 83;

  public static Acknowledgement sign(
      BankId bankId, SigningKey payeeKey, Payment payment, AcceptanceStatus status) {
    byte[] body = writeFields(payment.requestId(), status).writeBytes(payment.encode()).toBytes();
    return new Acknowledgement(
        payment.requestId(),
        status,
        Signature.create(payeeKey, Domain.ACKNOWLEDGEMENT, bankId, body));
  }

  static Acknowledgement readFields(ByteReader reader) {
    return new Acknowledgement(
        RequestId.readFrom(reader),
        reader.readCode("status", AcceptanceStatus.values(), AcceptanceStatus::getCode),
        Signature.readFrom(reader));
  }

  public boolean verifySignature(
      CryptoProvider crypto, BankId bankId, WalletKey payeeKey, Payment payment) {
    byte[] body = writeFields(requestId, status).writeBytes(payment.encode()).toBytes();
    return payeeKey.verifySignature(crypto, Domain.ACKNOWLEDGEMENT, bankId, body, signature);
  }

  @Override
  public byte[] encode() {
    return writeFields(requestId, status).writeBytes(signature).toBytes();
  }

  private static ByteWriter writeFields(RequestId requestId, AcceptanceStatus status) {
    return Protocol.startMessage(LENGTH)
        .writeUint8(TYPE)
        .writeBytes(requestId)
        .writeUint8(status.getCode());
  }
}
