package org.offpay.ledger;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.protocol.PaymentLayout;

/** Reads one payment after another from a batch, without decoding or allocating. */
final class PaymentView {

  private static final VarHandle UINT16_FIELD =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] payments;
  private int offset;

  PaymentView(byte[] payments) {
    this.payments = payments;
  }

  static int countPayments(int batchBytes) {
    if (batchBytes % Decision.PAYMENT_LENGTH != 0) {
      throw new IllegalArgumentException(
          "a batch of " + batchBytes + " bytes does not hold a whole number of payments");
    }
    return batchBytes / Decision.PAYMENT_LENGTH;
  }

  int getCount() {
    return countPayments(payments.length);
  }

  PaymentView moveTo(int index) {
    offset = index * Decision.PAYMENT_LENGTH;
    return this;
  }

  long getPayer() {
    return getLong(PaymentLayout.PAYER_OFFSET);
  }

  long getSerial() {
    return getLong(PaymentLayout.SERIAL_OFFSET);
  }

  long getPayee() {
    return getLong(PaymentLayout.PAYEE_OFFSET);
  }

  long getAmount() {
    return getLong(PaymentLayout.AMOUNT_OFFSET);
  }

  long getCreatedAtMillis() {
    return getLong(PaymentLayout.CREATED_AT_OFFSET);
  }

  int getSigningKeyId() {
    return (char) UINT16_FIELD.get(payments, offset + PaymentLayout.SIGNED_LENGTH);
  }

  long getLong(int fieldOffset) {
    return BigEndian.getLong(payments, offset + fieldOffset);
  }

  byte getByte(int fieldOffset) {
    return payments[offset + fieldOffset];
  }

  void setLong(int fieldOffset, long value) {
    BigEndian.setLong(payments, offset + fieldOffset, value);
  }

  void setByte(int fieldOffset, byte value) {
    payments[offset + fieldOffset] = value;
  }

  /** Compares bodies, which are equal exactly if the payment ids are. Signatures may differ. */
  boolean hasBodyOf(byte[] record) {
    return Arrays.equals(
        payments,
        offset,
        offset + PaymentLayout.BODY_LENGTH,
        record,
        FeedCodec.PAYMENT_OFFSET,
        FeedCodec.PAYMENT_OFFSET + PaymentLayout.BODY_LENGTH);
  }

  /** Returns the packed decision in {@code record} if this is a copy of its payment. */
  long matchDecision(byte @Nullable [] record) {
    return record != null && hasBodyOf(record)
        ? FeedCodec.getPackedDecision(record)
        : Decision.NONE;
  }

  byte[] copySignedPayment() {
    return Arrays.copyOfRange(payments, offset, offset + PaymentLayout.SIGNED_LENGTH);
  }

  void encodeRecord(long packedDecision, byte[] record) {
    FeedCodec.encodePayment(packedDecision, payments, offset, record);
  }
}
