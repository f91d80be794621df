package org.offpay.ledger;

import java.nio.ByteBuffer;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.protocol.PaymentLayout;

/** Reads one payment after another from a batch, without decoding or allocating. */
final class PaymentView {
  private final ByteBuffer payments;
  private int offset;

  PaymentView(ByteBuffer payments) {
    if (payments.remaining() % Decision.PAYMENT_LENGTH != 0) {
      throw new IllegalArgumentException(
          "a batch of " + payments.remaining() + " bytes does not hold a whole number of payments");
    }
    this.payments = payments.slice();
  }

  int getCount() {
    return payments.limit() / Decision.PAYMENT_LENGTH;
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
    return Short.toUnsignedInt(payments.getShort(offset + PaymentLayout.SIGNED_LENGTH));
  }

  long getLong(int fieldOffset) {
    return payments.getLong(offset + fieldOffset);
  }

  byte getByte(int fieldOffset) {
    return payments.get(offset + fieldOffset);
  }

  void setLong(int fieldOffset, long value) {
    payments.putLong(offset + fieldOffset, value);
  }

  void setByte(int fieldOffset, byte value) {
    payments.put(offset + fieldOffset, value);
  }

  /** Compares bodies, which are equal exactly if the payment ids are. Signatures may differ. */
  boolean hasBodyOf(byte[] record) {
    return payments
        .slice(offset, PaymentLayout.BODY_LENGTH)
        .equals(ByteBuffer.wrap(record, FeedCodec.PAYMENT_OFFSET, PaymentLayout.BODY_LENGTH));
  }

  byte[] copySignedPayment() {
    byte[] signedPayment = new byte[PaymentLayout.SIGNED_LENGTH];
    payments.get(offset, signedPayment);
    return signedPayment;
  }

  void encodeRecord(long packedDecision, byte[] record) {
    FeedCodec.encodePayment(packedDecision, payments, offset, record);
  }
}
