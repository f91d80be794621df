package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.ledger.LogEntryEncoder.LATEST_FORMAT;
import static org.offpay.ledger.LogEntryEncoder.PLAIN_FORMAT;
import static org.offpay.ledger.api.Decision.PAYMENT_LENGTH;
import static org.offpay.protocol.PaymentLayout.ALLOWANCE_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.AMOUNT_OFFSET;
import static org.offpay.protocol.PaymentLayout.CREATED_AT_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYEE_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYER_KEY_OFFSET;
import static org.offpay.protocol.PaymentLayout.REQUEST_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.SERIAL_OFFSET;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LogEntryTest {
  private static final long TIME_MILLIS = 0x1234;
  private static final String HEADER = "01" + "0000000000001234" + "00000000";

  @Property(seed = "1", tries = 200)
  void decode_randomPayments_restoresAllButOmittedFields(
      @ForAll long seed,
      @ForAll @IntRange(min = PLAIN_FORMAT, max = LATEST_FORMAT) int format,
      @ForAll @IntRange(max = 300) int count) {
    Random random = new Random(seed);
    LogEntryEncoder encoder =
        new LogEntryEncoder(format, random.nextLong(), false, List.of(), random.nextInt(count + 1));
    byte[] expected = new byte[count * PAYMENT_LENGTH];
    boolean[] isOmitted = new boolean[count];
    for (int index = 0; index < count; index++) {
      int offset = index * PAYMENT_LENGTH;
      System.arraycopy(createRandomPayment(random), 0, expected, offset, PAYMENT_LENGTH);
      boolean matchesAllowance = random.nextBoolean();
      encoder.addPayment(expected, offset, matchesAllowance);
      isOmitted[index] = matchesAllowance && format != PLAIN_FORMAT;
      if (isOmitted[index]) {
        Arrays.fill(expected, offset + ALLOWANCE_ID_OFFSET, offset + SERIAL_OFFSET, (byte) 0);
        Arrays.fill(expected, offset + PAYER_KEY_OFFSET, offset + PAYEE_OFFSET, (byte) 0);
      }
    }
    ByteBuffer entry = encoder.finishEntry();
    ByteBuffer sliced =
        ByteBuffer.allocate(3 + entry.remaining()).position(3).slice().put(entry).flip();

    PaymentDecoder decoder = LogEntry.decode(sliced).payments();

    assertThat(decoder.getCount()).isEqualTo(count);
    byte[] actual = new byte[expected.length];
    for (int index = 0; index < count; index++) {
      assertThat(decoder.readPayment(actual, index * PAYMENT_LENGTH)).isEqualTo(isOmitted[index]);
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Example
  void finishEntry_format1_hasReleasedBytes() {
    String payment = HexFormat.of().formatHex(createFixedPayment());

    assertThat(encodeTwice(1)).isEqualTo("01" + HEADER + payment + payment);
  }

  @Example
  void finishEntry_format2_hasReleasedBytes() {
    String versionAndPayer = "01".repeat(9);
    String lastFields = "05" + "ac02" + "04" + "05".repeat(98);
    String whole =
        "00" + versionAndPayer + "02".repeat(16) + "03".repeat(65) + "04".repeat(26) + lastFields;
    // The payee address is 128 bytes back, and the allowance is omitted: 2 * 128 + 1.
    String shortest = "8102" + versionAndPayer + lastFields;

    assertThat(encodeTwice(2)).isEqualTo("02" + HEADER + "00000002" + whole + shortest);
  }

  @Example
  void decode_laterFormat_namesVersion() {
    assertThatThrownBy(() -> LogEntry.decode(ByteBuffer.wrap(new byte[] {7})))
        .hasMessage("unknown log entry format version 7");
  }

  /** Has numbers of every length, and few payees, whose addresses may differ in the last byte. */
  private static byte[] createRandomPayment(Random random) {
    byte[] payment = TestShard.createBytes(PAYMENT_LENGTH, random.nextLong());
    ByteBuffer fields = ByteBuffer.wrap(payment);
    for (int offset : new int[] {SERIAL_OFFSET, AMOUNT_OFFSET, CREATED_AT_OFFSET}) {
      fields.putLong(offset, random.nextLong() >> random.nextInt(Long.SIZE));
    }
    fields.put(
        PAYEE_OFFSET, TestShard.createBytes(AMOUNT_OFFSET - PAYEE_OFFSET, random.nextInt(8)));
    fields.put(AMOUNT_OFFSET - 1, (byte) random.nextInt(2));
    return payment;
  }

  private static byte[] createFixedPayment() {
    byte[] payment = new byte[PAYMENT_LENGTH];
    int[] fieldOffsets = {
      0, ALLOWANCE_ID_OFFSET, PAYER_KEY_OFFSET, PAYEE_OFFSET, REQUEST_ID_OFFSET
    };
    for (int index = 0; index < fieldOffsets.length; index++) {
      Arrays.fill(payment, fieldOffsets[index], PAYMENT_LENGTH, (byte) (index + 1));
    }
    ByteBuffer.wrap(payment)
        .putLong(SERIAL_OFFSET, 5)
        .putLong(AMOUNT_OFFSET, 300)
        .putLong(CREATED_AT_OFFSET, TIME_MILLIS - 4);
    return payment;
  }

  private static String encodeTwice(int format) {
    LogEntryEncoder encoder = TestPayment.startEntry(format, TIME_MILLIS, true, List.of());
    encoder.addPayment(createFixedPayment(), 0, false);
    encoder.addPayment(createFixedPayment(), 0, true);
    ByteBuffer entry = encoder.finishEntry();
    byte[] bytes = new byte[entry.remaining()];
    entry.get(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
