package org.offpay.radio;

import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.SellerId;

/** The messages of a sale. The buyer sends the odd types, and the seller answers each. */
sealed interface SaleMessage {
  int NONCE_LENGTH = 16;

  byte[] encode();

  /** Asks for an offer. Without a seller, it begins a comparison. An amount of 0 is open. */
  record SaleQuery(
      @Nullable SellerId seller, @Nullable RequestId requestId, long amount, byte[] nonce)
      implements SaleMessage {
    static final int TYPE = 1;

    public SaleQuery {
      Protocol.requireRange("amount", amount, 0, Long.MAX_VALUE);
    }

    @Override
    public byte[] encode() {
      return startMessage(TYPE)
          .writeOptional(seller, SellerId::toBytes)
          .writeOptional(requestId, RequestId::toBytes)
          .writeInt64(amount)
          .writeBytes(nonce)
          .toBytes();
    }
  }

  /** A request that is open now, with the digest of the nonce that a comparison reveals. */
  record SaleOffer(PaymentRequest request, byte[] commitment, Signature signature)
      implements SaleMessage {
    static final int TYPE = 2;

    /** Returns what {@code signature} covers. */
    static byte[] encodeTranscript(SaleQuery query, PaymentRequest request, byte[] commitment) {
      return new ByteWriter()
          .writeBytes(query.encode())
          .writeBytes(request.encode())
          .writeBytes(commitment)
          .toBytes();
    }

    /** Returns the six digits that both people compare. */
    String computeCode(BankId bankId, SaleQuery query, byte[] buyerNonce, byte[] sellerNonce) {
      byte[] transcript =
          new ByteWriter()
              .writeBytes(encodeTranscript(query, request, commitment))
              .writeBytes(buyerNonce)
              .writeBytes(sellerNonce)
              .toBytes();
      byte[] digest = Sha256.computeDigest(Domain.COMPARISON_CODE.bindMessage(bankId, transcript));
      long value = Long.remainderUnsigned(ByteBuffer.wrap(digest).getLong(), 1_000_000);
      return String.format(Locale.ROOT, "%06d", value);
    }

    @Override
    public byte[] encode() {
      return signature.appendTo(
          startMessage(TYPE).writeBytes(request.encode()).writeBytes(commitment).toBytes());
    }
  }

  record BuyerNonce(byte[] nonce) implements SaleMessage {
    static final int TYPE = 3;

    @Override
    public byte[] encode() {
      return startMessage(TYPE).writeBytes(nonce).toBytes();
    }
  }

  record SellerNonce(byte[] nonce) implements SaleMessage {
    static final int TYPE = 4;

    @Override
    public byte[] encode() {
      return startMessage(TYPE).writeBytes(nonce).toBytes();
    }
  }

  record SaleReply(PaymentReply reply) implements SaleMessage {
    static final int TYPE = 5;

    @Override
    public byte[] encode() {
      return startMessage(TYPE).writeBytes(reply.encode()).toBytes();
    }
  }

  record SaleAcknowledgement(Acknowledgement acknowledgement) implements SaleMessage {
    static final int TYPE = 6;

    @Override
    public byte[] encode() {
      return startMessage(TYPE).writeBytes(acknowledgement.encode()).toBytes();
    }
  }

  /** Ends a channel. It is not authenticated, so it never leads to a payment. */
  enum SaleRefusal implements SaleMessage {
    OTHER_SELLER(1),
    BUSY(2),
    SALE_CLOSED(3),
    AMOUNT_REQUIRED(4),
    AMOUNT_REFUSED(5);

    static final int TYPE = 8;

    private final int code;

    SaleRefusal(int code) {
      this.code = code;
    }

    @Override
    public byte[] encode() {
      return startMessage(TYPE).writeUint8(code).toBytes();
    }
  }

  static SaleMessage decode(byte[] encoded) {
    return ByteReader.parseMessage("sale message", encoded, SaleMessage::readFrom);
  }

  default MalformedMessageException createOrderError() {
    return new MalformedMessageException(
        "sale message " + getClass().getSimpleName() + " is out of order");
  }

  private static SaleMessage readFrom(ByteReader reader) {
    int type = reader.readUint8();
    return switch (type) {
      case SaleQuery.TYPE ->
          new SaleQuery(
              reader.readOptional(SellerId::readFrom),
              reader.readOptional(RequestId::readFrom),
              reader.readInt64(),
              reader.readBytes(NONCE_LENGTH));
      case SaleOffer.TYPE ->
          new SaleOffer(
              PeerMessage.readFrom(reader).requireType(PaymentRequest.class),
              reader.readBytes(Sha256.LENGTH),
              Signature.readFrom(reader));
      case BuyerNonce.TYPE -> new BuyerNonce(reader.readBytes(NONCE_LENGTH));
      case SellerNonce.TYPE -> new SellerNonce(reader.readBytes(NONCE_LENGTH));
      case SaleReply.TYPE ->
          new SaleReply(PeerMessage.readFrom(reader).requireType(PaymentReply.class));
      case SaleAcknowledgement.TYPE ->
          new SaleAcknowledgement(PeerMessage.readFrom(reader).requireType(Acknowledgement.class));
      case SaleRefusal.TYPE ->
          reader.readCode("refusal", SaleRefusal.values(), refusal -> refusal.code);
      default -> throw new MalformedMessageException("sale message has unknown type " + type);
    };
  }

  private static ByteWriter startMessage(int type) {
    return new ByteWriter().writeUint8(type);
  }
}
