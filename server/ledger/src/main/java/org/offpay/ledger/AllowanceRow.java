package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.BigEndian;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * Everything that deciding a payment reads about its allowance, in primitive fields. The
 * deduplication state is the unspent amount, a watermark below which every serial is decided, and a
 * bitmap window over the serials above it.
 */
final class AllowanceRow {
  static final long NO_GROUP = -1;

  private static final int KEY_X_OFFSET = 1;
  private static final int USAGE_HEADER_BYTES = Long.BYTES + 1;

  final long wallet;
  final long firstSerial;
  final long expiresAtMillis;
  final long uploadDeadlineMillis;
  private final long maxPaymentAmount;
  private final long id0;
  private final long id1;
  private final byte keyPrefix;
  private final long keyX0;
  private final long keyX1;
  private final long keyX2;
  private final long keyX3;
  private final long keyY0;
  private final long keyY1;
  private final long keyY2;
  private final long keyY3;

  private final short serialCount;

  private long unspent;

  /** The number of leading 64-serial words that are full and no longer in the window. */
  private byte watermarkWords;

  private long[] window;

  /** The wallet's next live allowance, in descending order of serial. */
  @Nullable AllowanceRow next;

  /** Whether the stored usage is out of date. */
  boolean dirty;

  boolean released;

  /**
   * The group of its payments in this replica's archive. It is not stored, so a restart starts
   * another.
   */
  long archiveGroup = NO_GROUP;

  AllowanceRow(AllowanceTerms terms) {
    wallet = terms.wallet().value();
    firstSerial = terms.firstSerial();
    serialCount = (short) terms.serialCount();
    expiresAtMillis = terms.expiresAtMillis();
    uploadDeadlineMillis = terms.uploadDeadlineMillis();
    maxPaymentAmount = terms.maxPaymentAmount();
    ByteBuffer id = ByteBuffer.wrap(terms.allowanceId());
    id0 = id.getLong();
    id1 = id.getLong();
    ByteBuffer key = ByteBuffer.wrap(terms.payerKey());
    keyPrefix = key.get();
    keyX0 = key.getLong();
    keyX1 = key.getLong();
    keyX2 = key.getLong();
    keyX3 = key.getLong();
    keyY0 = key.getLong();
    keyY1 = key.getLong();
    keyY2 = key.getLong();
    keyY3 = key.getLong();
    unspent = terms.ceiling();
    window = new long[(serialCount + Long.SIZE - 1) / Long.SIZE];
  }

  long getLastSerial() {
    return firstSerial + serialCount - 1;
  }

  long getUnspent() {
    return unspent;
  }

  /** Returns a meaningless sum of fields from all parts of the row. */
  long readEachCacheLine() {
    return serialCount + maxPaymentAmount + keyY0 + archiveGroup;
  }

  long readLastWindowWord() {
    return window.length == 0 ? 0 : window[window.length - 1];
  }

  boolean covers(long serial) {
    return serial >= firstSerial && serial <= getLastSerial();
  }

  /** Returns whether the payment names this allowance's id and key. */
  boolean matches(PaymentView payment) {
    int idOffset = PaymentLayout.ALLOWANCE_ID_OFFSET;
    int keyOffset = PaymentLayout.PAYER_KEY_OFFSET + KEY_X_OFFSET;
    return payment.getLong(idOffset) == id0
        && payment.getLong(idOffset + 8) == id1
        && payment.getLong(keyOffset) == keyX0
        && payment.getLong(keyOffset + 8) == keyX1
        && payment.getLong(keyOffset + 16) == keyX2
        && payment.getLong(keyOffset + 24) == keyX3
        && payment.getLong(keyOffset + 32) == keyY0
        && payment.getLong(keyOffset + 40) == keyY1
        && payment.getLong(keyOffset + 48) == keyY2
        && payment.getLong(keyOffset + 56) == keyY3
        && payment.getByte(PaymentLayout.PAYER_KEY_OFFSET) == keyPrefix;
  }

  /**
   * Completes a payment from which a log entry has omitted the fields that {@link #matches} reads.
   */
  void writeIdAndKey(PaymentView payment) {
    int idOffset = PaymentLayout.ALLOWANCE_ID_OFFSET;
    int keyOffset = PaymentLayout.PAYER_KEY_OFFSET + KEY_X_OFFSET;
    payment.setLong(idOffset, id0);
    payment.setLong(idOffset + 8, id1);
    payment.setByte(PaymentLayout.PAYER_KEY_OFFSET, keyPrefix);
    payment.setLong(keyOffset, keyX0);
    payment.setLong(keyOffset + 8, keyX1);
    payment.setLong(keyOffset + 16, keyX2);
    payment.setLong(keyOffset + 24, keyX3);
    payment.setLong(keyOffset + 32, keyY0);
    payment.setLong(keyOffset + 40, keyY1);
    payment.setLong(keyOffset + 48, keyY2);
    payment.setLong(keyOffset + 56, keyY3);
  }

  boolean canPay(long amount) {
    return amount <= unspent && amount <= maxPaymentAmount;
  }

  boolean isDecided(long serial) {
    int index = getWindowIndex(serial);
    return index < 0 || (window[index / Long.SIZE] & (1L << index)) != 0;
  }

  /** Marks {@code serial} as decided and debits {@code amount}, which is 0 for an overspend. */
  void decide(long serial, long amount) {
    if (released || amount < 0 || amount > unspent || isDecided(serial)) {
      throw new IllegalStateException(
          "broken allowance invariant: debit of "
              + amount
              + " for serial "
              + serial
              + " of wallet "
              + new WalletId(wallet)
              + " with "
              + unspent
              + " unspent");
    }
    unspent -= amount;
    int index = getWindowIndex(serial);
    window[index / Long.SIZE] |= 1L << index;
    while (window.length > 0 && window[0] == -1L) {
      window = Arrays.copyOfRange(window, 1, window.length);
      watermarkWords++;
    }
  }

  int getDecidedCount() {
    return watermarkWords * Long.SIZE + Arrays.stream(window).mapToInt(Long::bitCount).sum();
  }

  /** Encodes the deduplication state: at most 41 bytes for 200 serials. */
  byte[] encodeUsage() {
    int wordCount = window.length;
    while (wordCount > 0 && window[wordCount - 1] == 0) {
      wordCount--;
    }
    byte[] usage = new byte[USAGE_HEADER_BYTES + wordCount * Long.BYTES];
    BigEndian.setLong(usage, 0, unspent);
    usage[Long.BYTES] = watermarkWords;
    for (int index = 0; index < wordCount; index++) {
      BigEndian.setLong(usage, USAGE_HEADER_BYTES + index * Long.BYTES, window[index]);
    }
    return usage;
  }

  /** Restores the deduplication state of a newly constructed row. */
  void decodeUsage(byte[] encoded) {
    ByteBuffer usage = ByteBuffer.wrap(encoded);
    unspent = usage.getLong();
    watermarkWords = usage.get();
    if (watermarkWords > 0) {
      window = new long[window.length - watermarkWords];
    }
    for (int index = 0; usage.hasRemaining(); index++) {
      window[index] = usage.getLong();
    }
  }

  static long decodeUnspent(byte[] usage) {
    return BigEndian.getLong(usage, 0);
  }

  private int getWindowIndex(long serial) {
    return (int) (serial - firstSerial) - watermarkWords * Long.SIZE;
  }
}
