package org.offpay.protocol.peer;

import java.util.Arrays;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.crypto.AgreementKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.Hpke;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.FixedBytes;
import org.offpay.protocol.encoding.MalformedMessageException;

/** The second message of a payment: a {@link PaymentProof} that only the payee can decrypt. */
public final class PaymentReply extends FixedBytes implements PeerMessage {
  static final int TYPE = 2;

  private static final int REQUEST_ID_OFFSET = 2;
  private static final int HEADER_LENGTH = REQUEST_ID_OFFSET + RequestId.LENGTH;

  public static final int LENGTH = HEADER_LENGTH + Hpke.OVERHEAD_LENGTH + PaymentProof.LENGTH;

  private PaymentReply(byte[] encoded) {
    super("payment reply", LENGTH, encoded);
  }

  /** Encrypts {@code proof} to the request's reply key, under a fresh {@code seed}. */
  public static PaymentReply encryptProof(
      CryptoProvider crypto, RequestTerms request, PaymentProof proof, SecretBytes seed) {
    byte[] header =
        Protocol.startMessage(HEADER_LENGTH)
            .writeUint8(TYPE)
            .writeBytes(request.requestId())
            .toBytes();
    byte[] sealed =
        Domain.PAYMENT_REPLY
            .createHpke(request.bankId())
            .seal(crypto, request.replyKey().toBytes(), seed, header, proof.encode());
    if (sealed == null) {
      throw new MalformedMessageException("reply key " + request.replyKey() + " has low order");
    }
    return new PaymentReply(sealed);
  }

  static PaymentReply readFields(ByteReader reader) {
    return new PaymentReply(
        Protocol.startMessage(LENGTH)
            .writeUint8(TYPE)
            .writeBytes(reader.readBytes(LENGTH - REQUEST_ID_OFFSET))
            .toBytes());
  }

  public RequestId getRequestId() {
    return new RequestId(Arrays.copyOfRange(toBytes(), REQUEST_ID_OFFSET, HEADER_LENGTH));
  }

  /**
   * Returns the proof, not yet verified.
   *
   * @throws MalformedMessageException if the reply is damaged or not for {@code replyKey}
   */
  public PaymentProof decryptProof(BankId bankId, AgreementKey replyKey) {
    byte[] plaintext =
        Domain.PAYMENT_REPLY.createHpke(bankId).open(replyKey, toBytes(), HEADER_LENGTH);
    if (plaintext == null) {
      throw new MalformedMessageException(
          "reply to request " + getRequestId() + " fails authentication");
    }
    return PaymentProof.decode(plaintext);
  }

  @Override
  public byte[] encode() {
    return toBytes();
  }
}
