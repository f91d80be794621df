package org.offpay.ledger.api.feed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.PaymentLayout;

/**
 * The fixed-size encoding of a {@link FeedEvent}: a tag byte, then for a payment the packed
 * decision and the signed payment, for a double spend the time and the signed payment, and for any
 * other event {@link Cbor} padded with zeros.
 */
public final class FeedCodec {
  /** The first byte of a payment's record. */
  public static final int PAYMENT_TAG = 0;

  private static final int DECISION_OFFSET = 1;

  /** The offset of the signed payment in a payment's record. */
  public static final int PAYMENT_OFFSET = DECISION_OFFSET + Long.BYTES;

  public static final int RECORD_LENGTH = PAYMENT_OFFSET + PaymentLayout.SIGNED_LENGTH;

  /** Lies in the padding after the longest {@code Refunded}, which earlier releases ignore. */
  private static final int REFUND_ORIGIN_OFFSET = 128;

  /** The offset of the request id in the padding of a claim's payout. */
  public static final int CLAIM_REQUEST_ID_OFFSET = REFUND_ORIGIN_OFFSET;

  /** An event's tag is its index here. Archives store the tags, so only append. */
  private static final List<Class<? extends FeedEvent>> EVENT_TYPES =
      List.of(
          FeedEvent.PaymentDecided.class,
          FeedEvent.Deposited.class,
          FeedEvent.Withdrawn.class,
          FeedEvent.AllowanceIssued.class,
          FeedEvent.EscrowReleased.class,
          FeedEvent.Refunded.class,
          FeedEvent.Compensated.class,
          FeedEvent.Transferred.class,
          FeedEvent.Registered.class,
          FeedEvent.StatusChanged.class,
          FeedEvent.DoubleSpent.class,
          FeedEvent.KeyChanged.class,
          FeedEvent.DeviceChanged.class,
          FeedEvent.Amended.class);

  private FeedCodec() {}

  /** Overwrites {@code record} with the signed payment at {@code offset} and its decision. */
  public static void encodePayment(
      long packedDecision, byte[] payments, int offset, byte[] record) {
    record[0] = PAYMENT_TAG;
    BigEndian.setLong(record, DECISION_OFFSET, packedDecision);
    System.arraycopy(payments, offset, record, PAYMENT_OFFSET, PaymentLayout.SIGNED_LENGTH);
  }

  /** Returns the packed decision in a payment's record. */
  public static long getPackedDecision(byte[] record) {
    return BigEndian.getLong(record, DECISION_OFFSET);
  }

  /** Returns the signed payment in a payment's record. */
  public static byte[] getSignedPayment(byte[] record) {
    return Arrays.copyOfRange(record, PAYMENT_OFFSET, RECORD_LENGTH);
  }

  /** Encodes {@code event} in {@link #RECORD_LENGTH} bytes. */
  public static byte[] encode(FeedEvent event) {
    byte[] record = new byte[RECORD_LENGTH];
    if (event instanceof FeedEvent.PaymentDecided payment) {
      Decision decision = payment.decision();
      long packed =
          Decision.pack(decision.outcome(), decision.signingKeyId(), decision.decidedAtMillis());
      encodePayment(packed, payment.signedPayment(), 0, record);
    } else if (event instanceof FeedEvent.DoubleSpent conflict) {
      ByteBuffer.wrap(record)
          .put((byte) EVENT_TYPES.indexOf(FeedEvent.DoubleSpent.class))
          .putLong(conflict.timeMillis())
          .put(conflict.signedPayment());
    } else {
      ByteBuffer.wrap(record)
          .put((byte) EVENT_TYPES.indexOf(event.getClass()))
          .put(Cbor.encode(event));
    }
    return record;
  }

  /** Encodes a refund that has an id. */
  public static byte[] encodeRefund(FeedEvent.Refunded refund, RefundOrigin origin) {
    return ByteBuffer.allocate(RECORD_LENGTH)
        .put(encode(refund))
        .put(REFUND_ORIGIN_OFFSET, Cbor.encode(origin))
        .array();
  }

  /**
   * Encodes the payout of a claim with the id of its sale's request, which names the selling
   * device.
   */
  public static byte[] encodeClaimPayout(FeedEvent.Compensated payout, byte[] requestId) {
    return ByteBuffer.allocate(RECORD_LENGTH)
        .put(encode(payout))
        .put(CLAIM_REQUEST_ID_OFFSET, requestId)
        .array();
  }

  /** Returns null unless {@link #encodeRefund} wrote {@code record}. */
  public static @Nullable RefundOrigin findRefundOrigin(byte[] record) {
    boolean hasOrigin =
        record[0] == EVENT_TYPES.indexOf(FeedEvent.Refunded.class)
            && record[REFUND_ORIGIN_OFFSET] != 0;
    return hasOrigin
        ? Cbor.decode(
            Arrays.copyOfRange(record, REFUND_ORIGIN_OFFSET, RECORD_LENGTH), RefundOrigin.class)
        : null;
  }

  /** Returns whether the type of {@code record} can have an {@link EventNote}. */
  public static boolean mayHaveNote(byte[] record) {
    Class<?> type = EVENT_TYPES.get(record[0]);
    return type != FeedEvent.PaymentDecided.class
        && type != FeedEvent.AllowanceIssued.class
        && type != FeedEvent.EscrowReleased.class;
  }

  /** Appends an encoded {@link EventNote}. Earlier releases ignore the bytes after a record. */
  public static byte[] attachNote(byte[] record, byte[] note) {
    return ByteBuffer.allocate(RECORD_LENGTH + note.length).put(record).put(note).array();
  }

  /** Returns null unless {@link #attachNote} wrote {@code record}. */
  public static @Nullable EventNote findNote(byte[] record) {
    return record.length == RECORD_LENGTH
        ? null
        : Cbor.decode(Arrays.copyOfRange(record, RECORD_LENGTH, record.length), EventNote.class);
  }

  /** Decodes a record. */
  public static FeedEvent decode(byte[] record) {
    int tag = Byte.toUnsignedInt(record[0]);
    if (tag >= EVENT_TYPES.size()) {
      throw new IllegalArgumentException("unknown feed record tag " + tag);
    }
    if (tag == PAYMENT_TAG) {
      return new FeedEvent.PaymentDecided(
          Decision.unpack(getPackedDecision(record)), getSignedPayment(record));
    }
    if (EVENT_TYPES.get(tag) == FeedEvent.DoubleSpent.class) {
      return new FeedEvent.DoubleSpent(
          BigEndian.getLong(record, DECISION_OFFSET), getSignedPayment(record));
    }
    return Cbor.decode(Arrays.copyOfRange(record, 1, RECORD_LENGTH), EVENT_TYPES.get(tag));
  }
}
