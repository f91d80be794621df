package org.offpay.wallet;

import org.offpay.protocol.Allowance;
import org.offpay.protocol.SignedAllowance;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * An allowance and how much of it is used.
 *
 * @param spendable false if this store cannot know which serials are used: the allowance was issued
 *     to another phone, or the bank has seen more payments under it than this store made
 */
public record AllowanceRecord(
    SignedAllowance signedAllowance, long spentAmount, int usedSerialCount, boolean spendable) {
  public Allowance getTerms() {
    return signedAllowance.allowance();
  }

  /** Returns the unspent escrow, which returns to the balance after the upload deadline. */
  public long getRemainingAmount() {
    return getTerms().ceiling() - spentAmount;
  }

  public int getRemainingSerialCount() {
    return getTerms().serialCount() - usedSerialCount;
  }

  /** Returns whether this phone can create a payment under the allowance at {@code timeMillis}. */
  public boolean isUsableAt(long timeMillis) {
    return spendable
        && getRemainingAmount() > 0
        && getRemainingSerialCount() > 0
        && timeMillis <= getTerms().expiresAtMillis();
  }

  long getMaxNextAmount() {
    return Math.min(getRemainingAmount(), getTerms().maxPaymentAmount());
  }

  long getNextSerial() {
    return getTerms().firstSerial() + usedSerialCount;
  }

  AllowanceRecord withPayment(long amount) {
    return new AllowanceRecord(
        signedAllowance, spentAmount + amount, usedSerialCount + 1, spendable);
  }

  AllowanceRecord withoutSpending() {
    return new AllowanceRecord(signedAllowance, spentAmount, usedSerialCount, false);
  }

  /** Returns this record with the bank's newer signature and its count of decided payments. */
  AllowanceRecord withBankUsage(SignedAllowance resigned, long settledAmount, int decidedCount) {
    boolean isCurrent = settledAmount <= spentAmount && decidedCount <= usedSerialCount;
    return new AllowanceRecord(
        resigned,
        Math.max(spentAmount, settledAmount),
        Math.max(usedSerialCount, decidedCount),
        spendable && isCurrent);
  }

  static AllowanceRecord readFrom(ByteReader reader) {
    return new AllowanceRecord(
        SignedAllowance.readFrom(reader),
        reader.readInt64(),
        reader.readUint16(),
        reader.readBoolean());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(signedAllowance.encode())
        .writeInt64(spentAmount)
        .writeUint16(usedSerialCount)
        .writeBoolean(spendable)
        .toBytes();
  }
}
