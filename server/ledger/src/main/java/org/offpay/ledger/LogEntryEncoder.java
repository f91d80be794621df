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

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.store.ByteCursor;
import org.offpay.protocol.PayeeAddress;

/** Encodes one {@link LogEntry}. Not thread-safe. */
public final class LogEntryEncoder {
  /** Payments are stored as gateways send them. Every release reads it. */
  public static final int PLAIN_FORMAT = EntryFormat.V1;

  /** The payments are {@code count:i32} and that many of {@link PackedPayment}. */
  public static final int LATEST_FORMAT = EntryFormat.V6;

  /** A leader commits an entry every second, so most of a longer interval was an outage. */
  private static final int MAX_LEADER_ELAPSED_MILLIS = 2_000;

  private static final int LEADER_ELAPSED_OFFSET = 2 + Long.BYTES;

  /** Enough for a packed payment without its allowance, so that the array rarely grows. */
  private static final int EXPECTED_PACKED_LENGTH = 148;

  private final boolean isPacked;
  private final boolean hasLeaderElapsed;
  private final long timeMillis;
  private final int countOffset;

  /** By hash of the payee, the offset of an address in this entry, or 0. */
  private final int[] payeeOffsets;

  private final ByteCursor output;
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
    hasLeaderElapsed = formatVersion >= EntryFormat.V6;
    int commandCountOffset = LEADER_ELAPSED_OFFSET + (hasLeaderElapsed ? Character.BYTES : 0);
    countOffset =
        commandCountOffset
            + Integer.BYTES
            + commands.stream().mapToInt(command -> Integer.BYTES + command.length).sum();
    int length = countOffset + (isPacked ? Integer.BYTES : 0);
    byte[] bytes =
        new byte
            [length
                + expectedPaymentCount * (isPacked ? EXPECTED_PACKED_LENGTH : PAYMENT_LENGTH)
                + PackedPayment.MAX_LENGTH];
    ByteBuffer header =
        ByteBuffer.wrap(bytes)
            .put((byte) formatVersion)
            .put((byte) (holdsExpiry ? 1 : 0))
            .putLong(timeMillis)
            .position(commandCountOffset)
            .putInt(commands.size());
    commands.forEach(command -> header.putInt(command.length).put(command));
    output = new ByteCursor(bytes, length);
  }

  /** Sets {@link LogEntry#leaderElapsedMillis}, up to its cap, if the format has that field. */
  public LogEntryEncoder setLeaderElapsed(long elapsedMillis) {
    if (hasLeaderElapsed) {
      ByteBuffer.wrap(output.getArray())
          .putChar(
              LEADER_ELAPSED_OFFSET, (char) Math.min(elapsedMillis, MAX_LEADER_ELAPSED_MILLIS));
    }
    return this;
  }

  /**
   * Adds the payment at {@code offset} of a batch.
   *
   * @param matchesAllowance from {@link PaymentScreening#matchingIndexes} on any replica of the
   *     shard
   */
  public void addPayment(byte[] payments, int offset, boolean matchesAllowance) {
    output.reserveBytes(PackedPayment.MAX_LENGTH);
    paymentCount++;
    if (isPacked) {
      packPayment(payments, offset, matchesAllowance);
    } else {
      writeFields(payments, offset, 0, PAYMENT_LENGTH);
    }
  }

  /** Returns the entry in an array-backed buffer. */
  public ByteBuffer finishEntry() {
    ByteBuffer entry = ByteBuffer.wrap(output.getArray(), 0, output.getPosition());
    return isPacked ? entry.putInt(countOffset, paymentCount) : entry;
  }

  private void packPayment(byte[] payments, int offset, boolean omitsAllowance) {
    int payeeSlot =
        (int) HashCommon.mix(BigEndian.getLong(payments, offset + PAYEE_OFFSET))
            & (payeeOffsets.length - 1);
    int knownOffset = payeeOffsets[payeeSlot];
    boolean isPayeeKnown =
        knownOffset != 0
            && Arrays.equals(
                output.getArray(),
                knownOffset,
                knownOffset + PayeeAddress.LENGTH,
                payments,
                offset + PAYEE_OFFSET,
                offset + AMOUNT_OFFSET);
    long payeeDistance = isPayeeKnown ? output.getPosition() - knownOffset : 0;
    output.writeVarint(
        (payeeDistance << PAYEE_DISTANCE_SHIFT) | (omitsAllowance ? OMITS_ALLOWANCE : 0));
    writeFields(payments, offset, 0, ALLOWANCE_ID_OFFSET);
    if (!omitsAllowance) {
      writeFields(payments, offset, ALLOWANCE_ID_OFFSET, SERIAL_OFFSET);
      writeFields(payments, offset, PAYER_KEY_OFFSET, PAYEE_OFFSET);
    }
    if (!isPayeeKnown) {
      payeeOffsets[payeeSlot] = output.getPosition();
      writeFields(payments, offset, PAYEE_OFFSET, AMOUNT_OFFSET);
    }
    output.writeVarint(BigEndian.getLong(payments, offset + SERIAL_OFFSET));
    output.writeVarint(BigEndian.getLong(payments, offset + AMOUNT_OFFSET));
    output.writeVarint(BigEndian.getLong(payments, offset + CREATED_AT_OFFSET) ^ timeMillis);
    writeFields(payments, offset, REQUEST_ID_OFFSET, PAYMENT_LENGTH);
  }

  private void writeFields(byte[] payments, int offset, int fieldStart, int fieldEnd) {
    output.writeBytes(payments, offset + fieldStart, fieldEnd - fieldStart);
  }
}
