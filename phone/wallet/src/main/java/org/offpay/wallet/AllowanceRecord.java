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
 * @param unloadable whether the signing counter shows that this store knows all that it signed
 */
public record AllowanceRecord(
    SignedAllowance signedAllowance,
    long spentAmount,
    int usedSerialCount,
    boolean spendable,
    boolean unloadable) {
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

  /** Returns how many sales it can still pay, which excludes the serial kept for unloading. */
  public int getRemainingPaymentCount() {
    int reservedCount = unloadable && getTerms().serialCount() > 1 ? 1 : 0;
    return Math.max(0, getRemainingSerialCount() - reservedCount);
  }

  /** Returns whether this phone can return the remaining amount at {@code timeMillis}. */
  public boolean canUnloadAt(long timeMillis) {
    return spendable
        && unloadable
        && getRemainingAmount() > 0
        && getRemainingSerialCount() > 0
        && timeMillis <= getTerms().uploadDeadlineMillis();
  }

  /** Returns whether this phone can create a payment under the allowance at {@code timeMillis}. */
  public boolean isUsableAt(long timeMillis) {
    return spendable
        && getRemainingAmount() > 0
        && getRemainingPaymentCount() > 0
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
        signedAllowance, spentAmount + amount, usedSerialCount + 1, spendable, unloadable);
  }

  AllowanceRecord withoutSpending() {
    return new AllowanceRecord(signedAllowance, spentAmount, usedSerialCount, false, false);
  }

  AllowanceRecord withoutUnloading() {
    return new AllowanceRecord(signedAllowance, spentAmount, usedSerialCount, spendable, false);
  }

  /** Returns this record with the bank's newer signature and its count of decided payments. */
  AllowanceRecord withBankUsage(SignedAllowance resigned, long settledAmount, int decidedCount) {
    boolean isCurrent = settledAmount <= spentAmount && decidedCount <= usedSerialCount;
    return new AllowanceRecord(
        resigned,
        Math.max(spentAmount, settledAmount),
        Math.max(usedSerialCount, decidedCount),
        spendable && isCurrent,
        unloadable && isCurrent);
  }

  static AllowanceRecord readFrom(ByteReader reader) {
    return new AllowanceRecord(
        SignedAllowance.readFrom(reader),
        reader.readInt64(),
        reader.readUint16(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(signedAllowance.encode())
        .writeInt64(spentAmount)
        .writeUint16(usedSerialCount)
        .writeBoolean(spendable)
        .writeBoolean(unloadable)
        .toBytes();
  }
}
