package org.offpay.ledger;

import static org.offpay.ledger.PackedPayment.LONG_FIELD;
import static org.offpay.ledger.PackedPayment.OMITS_ALLOWANCE;
import static org.offpay.ledger.PackedPayment.PAYEE_DISTANCE_SHIFT;
import static org.offpay.ledger.PackedPayment.VARINT_BITS;
import static org.offpay.ledger.PackedPayment.VARINT_MASK;
import static org.offpay.ledger.api.Decision.PAYMENT_LENGTH;
import static org.offpay.protocol.PaymentLayout.ALLOWANCE_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.AMOUNT_OFFSET;
import static org.offpay.protocol.PaymentLayout.CREATED_AT_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYEE_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYER_KEY_OFFSET;
import static org.offpay.protocol.PaymentLayout.REQUEST_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.SERIAL_OFFSET;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.protocol.PayeeAddress;

/** Encodes one {@link LogEntry}. Not thread-safe. */
public final class LogEntryEncoder {
  /** Payments are stored as gateways send them. Every release reads it. */
  public static final int PLAIN_FORMAT = 1;

  /** The payments are {@code count:i32} and that many of {@link PackedPayment}. */
  public static final int LATEST_FORMAT = 2;

  private static final int HEADER_LENGTH = 2 + Long.BYTES + Integer.BYTES;

  /** Enough for a packed payment without its allowance, so that the array rarely grows. */
  private static final int EXPECTED_PACKED_LENGTH = 148;

  private final boolean isPacked;
  private final long timeMillis;
  private final int countOffset;

  /** By hash of the payee, the offset of an address in this entry, or 0. */
  private final int[] payeeOffsets;

  private byte[] bytes;
  private int length;
  private int paymentCount;

  /** Each of {@code commands} is as {@link ShardCodec#encodeRequest} returns it. */
  public LogEntryEncoder(
      int formatVersion,
      long timeMillis,
      boolean holdsExpiry,
      List<byte[]> commands,
      int expectedPaymentCount) {
    this.timeMillis = timeMillis;
    isPacked = formatVersion != PLAIN_FORMAT;
    payeeOffsets = new int[HashCommon.nextPowerOfTwo(expectedPaymentCount + 1)];
    countOffset =
        HEADER_LENGTH + commands.stream().mapToInt(command -> Integer.BYTES + command.length).sum();
    length = countOffset + (isPacked ? Integer.BYTES : 0);
    bytes =
        new byte
            [length
                + expectedPaymentCount * (isPacked ? EXPECTED_PACKED_LENGTH : PAYMENT_LENGTH)
                + PackedPayment.MAX_LENGTH];
    ByteBuffer header =
        ByteBuffer.wrap(bytes)
            .put((byte) formatVersion)
            .put((byte) (holdsExpiry ? 1 : 0))
            .putLong(timeMillis)
            .putInt(commands.size());
    commands.forEach(command -> header.putInt(command.length).put(command));
  }

  /**
   * Adds the payment at {@code offset} of a batch.
   *
   * @param matchesAllowance from {@link PaymentScreening#matchingIndexes} on any replica of the
   *     shard
   */
  public void addPayment(byte[] payments, int offset, boolean matchesAllowance) {
    bytes = ByteArrays.grow(bytes, length + PackedPayment.MAX_LENGTH);
    paymentCount++;
    if (isPacked) {
      packPayment(payments, offset, matchesAllowance);
    } else {
      writeFields(payments, offset, 0, PAYMENT_LENGTH);
    }
  }

  /** Returns the entry in an array-backed buffer. */
  public ByteBuffer finishEntry() {
    ByteBuffer entry = ByteBuffer.wrap(bytes, 0, length);
    return isPacked ? entry.putInt(countOffset, paymentCount) : entry;
  }

  private void packPayment(byte[] payments, int offset, boolean omitsAllowance) {
    int payeeSlot =
        (int) HashCommon.mix(getLong(payments, offset + PAYEE_OFFSET)) & (payeeOffsets.length - 1);
    int knownOffset = payeeOffsets[payeeSlot];
    boolean isPayeeKnown =
        knownOffset != 0
            && Arrays.equals(
                bytes,
                knownOffset,
                knownOffset + PayeeAddress.LENGTH,
                payments,
                offset + PAYEE_OFFSET,
                offset + AMOUNT_OFFSET);
    long payeeDistance = isPayeeKnown ? length - knownOffset : 0;
    writeVarint((payeeDistance << PAYEE_DISTANCE_SHIFT) | (omitsAllowance ? OMITS_ALLOWANCE : 0));
    writeFields(payments, offset, 0, ALLOWANCE_ID_OFFSET);
    if (!omitsAllowance) {
      writeFields(payments, offset, ALLOWANCE_ID_OFFSET, SERIAL_OFFSET);
      writeFields(payments, offset, PAYER_KEY_OFFSET, PAYEE_OFFSET);
    }
    if (!isPayeeKnown) {
      payeeOffsets[payeeSlot] = length;
      writeFields(payments, offset, PAYEE_OFFSET, AMOUNT_OFFSET);
    }
    writeVarint(getLong(payments, offset + SERIAL_OFFSET));
    writeVarint(getLong(payments, offset + AMOUNT_OFFSET));
    writeVarint(getLong(payments, offset + CREATED_AT_OFFSET) ^ timeMillis);
    writeFields(payments, offset, REQUEST_ID_OFFSET, PAYMENT_LENGTH);
  }

  private void writeFields(byte[] payments, int offset, int fieldStart, int fieldEnd) {
    System.arraycopy(payments, offset + fieldStart, bytes, length, fieldEnd - fieldStart);
    length += fieldEnd - fieldStart;
  }

  private void writeVarint(long value) {
    long remaining = value;
    for (; remaining >>> VARINT_BITS != 0; remaining >>>= VARINT_BITS) {
      bytes[length++] = (byte) (remaining | ~VARINT_MASK);
    }
    bytes[length++] = (byte) remaining;
  }

  private static long getLong(byte[] payments, int offset) {
    return (long) LONG_FIELD.get(payments, offset);
  }
}
