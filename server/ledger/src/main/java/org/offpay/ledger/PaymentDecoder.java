package org.offpay.ledger;

import static org.offpay.ledger.PackedPayment.OMITS_ALLOWANCE;
import static org.offpay.ledger.PackedPayment.PAYEE_DISTANCE_SHIFT;
import static org.offpay.ledger.api.Decision.PAYMENT_LENGTH;
import static org.offpay.protocol.PaymentLayout.ALLOWANCE_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.AMOUNT_OFFSET;
import static org.offpay.protocol.PaymentLayout.CREATED_AT_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYEE_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYER_KEY_OFFSET;
import static org.offpay.protocol.PaymentLayout.REQUEST_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.SERIAL_OFFSET;

import java.nio.ByteBuffer;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.store.ByteCursor;
import org.offpay.protocol.PayeeAddress;

/** Reads the payments that a {@link LogEntryEncoder} wrote, in order. */
final class PaymentDecoder {
  private final boolean isPacked;
  private final long timeMillis;
  private final int count;
  private final ByteCursor input;

  @SuppressWarnings("ByteBufferBackingArray") // The position includes the array offset.
  PaymentDecoder(int formatVersion, long timeMillis, ByteBuffer payments) {
    this.timeMillis = timeMillis;
    isPacked = formatVersion != LogEntryEncoder.PLAIN_FORMAT;
    count = isPacked ? payments.getInt() : PaymentView.countPayments(payments.remaining());
    input = new ByteCursor(payments.array(), payments.arrayOffset() + payments.position());
  }

  int getCount() {
    return count;
  }

  /**
   * Writes the next payment to {@code offset} of {@code target}. Returns true if it omits the id
   * and the key of its allowance, whose bytes in {@code target} are then unchanged.
   */
  boolean readPayment(byte[] target, int offset) {
    if (!isPacked) {
      readFields(target, offset, 0, PAYMENT_LENGTH);
      return false;
    }
    int start = input.getPosition();
    int header = (int) input.readVarint();
    boolean omitsAllowance = (header & OMITS_ALLOWANCE) != 0;
    int payeeDistance = header >>> PAYEE_DISTANCE_SHIFT;
    readFields(target, offset, 0, ALLOWANCE_ID_OFFSET);
    if (!omitsAllowance) {
      readFields(target, offset, ALLOWANCE_ID_OFFSET, SERIAL_OFFSET);
      readFields(target, offset, PAYER_KEY_OFFSET, PAYEE_OFFSET);
    }
    if (payeeDistance == 0) {
      readFields(target, offset, PAYEE_OFFSET, AMOUNT_OFFSET);
    } else {
      System.arraycopy(
          input.getArray(),
          start - payeeDistance,
          target,
          offset + PAYEE_OFFSET,
          PayeeAddress.LENGTH);
    }
    BigEndian.setLong(target, offset + SERIAL_OFFSET, input.readVarint());
    BigEndian.setLong(target, offset + AMOUNT_OFFSET, input.readVarint());
    BigEndian.setLong(target, offset + CREATED_AT_OFFSET, input.readVarint() ^ timeMillis);
    readFields(target, offset, REQUEST_ID_OFFSET, PAYMENT_LENGTH);
    return omitsAllowance;
  }

  private void readFields(byte[] target, int offset, int fieldStart, int fieldEnd) {
    input.readBytes(target, offset + fieldStart, fieldEnd - fieldStart);
  }
}
