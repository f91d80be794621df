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
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.FixedBytes;
import org.offpay.protocol.encoding.MalformedMessageException;

/** The second message of a payment: a {@link PaymentProof} that only the payee can decrypt. */
public final class PaymentReply extends FixedBytes implements PeerMessage {
  static final int HPKE_TYPE = 2;
  static final int TICKET_TYPE = 5;

  private static final int TYPE_OFFSET = 1;
  private static final int REQUEST_ID_OFFSET = 2;
  private static final int REQUEST_ID_END = REQUEST_ID_OFFSET + RequestId.LENGTH;

  /** The length with an {@link HpkeProof}, which the longest {@link TicketProof} equals. */
  public static final int MAX_LENGTH = REQUEST_ID_END + Hpke.OVERHEAD_LENGTH + HpkeProof.LENGTH;

  private PaymentReply(byte[] encoded) {
    super("payment reply", encoded.length, encoded);
  }

  /** Encrypts {@code proof} to the request's reply key, under a fresh {@code seed}. */
  public static PaymentReply encryptProof(
      CryptoProvider crypto, RequestTerms request, PaymentProof proof, SecretBytes seed) {
    byte[] header =
        proof instanceof TicketProof ticketProof
            ? startHeader(TICKET_TYPE, request.requestId())
                .writeUint8(ticketProof.path().size())
                .toBytes()
            : startHeader(HPKE_TYPE, request.requestId()).toBytes();
    byte[] sealed =
        Domain.PAYMENT_REPLY
            .createHpke(request.bankId())
            .seal(crypto, request.replyKey().toBytes(), seed, header, proof.encode());
    if (sealed == null) {
      throw new MalformedMessageException("reply key " + request.replyKey() + " has low order");
    }
    return new PaymentReply(sealed);
  }

  static PaymentReply readFields(int type, ByteReader reader) {
    ByteWriter writer = startHeader(type, RequestId.readFrom(reader));
    int proofLength = HpkeProof.LENGTH;
    if (type == TICKET_TYPE) {
      int pathLength = reader.readUint8();
      Protocol.requireRange("path_length", pathLength, 0, TicketProof.MAX_PATH_LENGTH);
      writer.writeUint8(pathLength);
      proofLength = TicketProof.computeLength(pathLength);
    }
    return new PaymentReply(
        writer.writeBytes(reader.readBytes(Hpke.OVERHEAD_LENGTH + proofLength)).toBytes());
  }

  public RequestId getRequestId() {
    return new RequestId(Arrays.copyOfRange(toBytes(), REQUEST_ID_OFFSET, REQUEST_ID_END));
  }

  /**
   * Returns the proof, not yet verified.
   *
   * @throws MalformedMessageException if the reply is damaged or not for {@code replyKey}
   */
  public PaymentProof decryptProof(BankId bankId, AgreementKey replyKey) {
    byte[] encoded = toBytes();
    boolean hasTicket = encoded[TYPE_OFFSET] == TICKET_TYPE;
    int headerLength = hasTicket ? REQUEST_ID_END + 1 : REQUEST_ID_END;
    byte[] plaintext =
        Domain.PAYMENT_REPLY.createHpke(bankId).open(replyKey, encoded, headerLength);
    if (plaintext == null) {
      throw new MalformedMessageException(
          "reply to request " + getRequestId() + " fails authentication");
    }
    return hasTicket ? TicketProof.decode(plaintext) : HpkeProof.decode(plaintext);
  }

  @Override
  public byte[] encode() {
    return toBytes();
  }

  private static ByteWriter startHeader(int type, RequestId requestId) {
    return Protocol.startMessage(MAX_LENGTH).writeUint8(type).writeBytes(requestId);
  }
}
