package org.offpay.storage.archive;

import static org.offpay.ledger.api.feed.FeedCodec.PAYMENT_OFFSET;
import static org.offpay.ledger.api.feed.FeedCodec.RECORD_LENGTH;

import java.util.Arrays;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.protocol.PaymentLayout;

/**
 * Divides a record into a body and an extension. A payment's extension is its payer, allowance id
 * and key, which all payments of an allowance share. Any other record's extension is its last
 * bytes, which are usually padding.
 */
final class RecordLayout {
  private static final int PAYER_START = PAYMENT_OFFSET + PaymentLayout.PAYER_OFFSET;
  private static final int SERIAL_START = PAYMENT_OFFSET + PaymentLayout.SERIAL_OFFSET;
  private static final int KEY_START = PAYMENT_OFFSET + PaymentLayout.PAYER_KEY_OFFSET;
  private static final int PAYEE_START = PAYMENT_OFFSET + PaymentLayout.PAYEE_OFFSET;

  static final int EXTENSION_LENGTH = (SERIAL_START - PAYER_START) + (PAYEE_START - KEY_START);
  static final int BODY_LENGTH = RECORD_LENGTH - EXTENSION_LENGTH;

  private static final byte[] EMPTY_EXTENSION = new byte[EXTENSION_LENGTH];

  private record Range(int start, int end) {}

  private static final RecordLayout PAYMENT =
      new RecordLayout(
          new Range[] {
            new Range(0, PAYER_START),
            new Range(SERIAL_START, KEY_START),
            new Range(PAYEE_START, RECORD_LENGTH)
          },
          new Range[] {new Range(PAYER_START, SERIAL_START), new Range(KEY_START, PAYEE_START)});
  private static final RecordLayout OTHER =
      new RecordLayout(
          new Range[] {new Range(0, BODY_LENGTH)},
          new Range[] {new Range(BODY_LENGTH, RECORD_LENGTH)});

  /** Some ranges of a record, which are stored consecutively. */
  static final class Part {
    private final Range[] ranges;

    private Part(Range[] ranges) {
      this.ranges = ranges;
    }

    /** Copies this part of the record at {@code offset} to the start of {@code target}. */
    void gatherBytes(byte[] records, int offset, byte[] target) {
      int length = 0;
      for (Range range : ranges) {
        System.arraycopy(records, offset + range.start, target, length, range.end - range.start);
        length += range.end - range.start;
      }
    }

    /** Reverses {@link #gatherBytes}. */
    void scatterBytes(byte[] source, byte[] record) {
      int length = 0;
      for (Range range : ranges) {
        System.arraycopy(source, length, record, range.start, range.end - range.start);
        length += range.end - range.start;
      }
    }
  }

  final Part body;
  final Part extension;

  private RecordLayout(Range[] bodyRanges, Range[] extensionRanges) {
    body = new Part(bodyRanges);
    extension = new Part(extensionRanges);
  }

  /** The tag is the first byte of a record and of its body. */
  static RecordLayout forTag(byte tag) {
    return tag == FeedCodec.PAYMENT_TAG ? PAYMENT : OTHER;
  }

  /** Returns false if the body alone reproduces {@code record}. */
  static boolean needsExtension(byte[] record) {
    return record[0] == FeedCodec.PAYMENT_TAG
        || !Arrays.equals(record, BODY_LENGTH, RECORD_LENGTH, EMPTY_EXTENSION, 0, EXTENSION_LENGTH);
  }
}
