package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The terms under which a wallet may pay offline from escrow. Amounts are minor units.
 *
 * @param ceiling the escrow, which bounds the sum of all payments
 * @param expiresAtMillis the last time at which a payment may be created
 * @param uploadDeadlineMillis a payment that reaches the bank by then settles; unspent escrow
 *     returns one expiry margin later
 */
public record Allowance(
    WalletId wallet,
    AllowanceId id,
    WalletKey payerKey,
    long ceiling,
    long maxPaymentAmount,
    long firstSerial,
    int serialCount,
    long expiresAtMillis,
    long uploadDeadlineMillis) {
  public static final int MAX_SERIAL_COUNT = 4096;

  /** Unless the bank's policy sets another, escrow returns this long after the upload deadline. */
  public static final long DEFAULT_EXPIRY_MARGIN_MILLIS = 24 * 60 * 60 * 1_000L;

  private static final int LIMITS_LENGTH = 5 * Long.BYTES + Short.BYTES;

  public Allowance {
    Protocol.requirePositive("ceiling", ceiling);
    Protocol.requirePositive("max_payment_amount", maxPaymentAmount);
    Protocol.requireRange("serial_count", serialCount, 1, MAX_SERIAL_COUNT);
    Protocol.requireRange("first_serial", firstSerial, 0, Long.MAX_VALUE - serialCount);
    Protocol.requireRange("expires_at", expiresAtMillis, 0, uploadDeadlineMillis);
  }

  /** Returns the allowance whose remaining fields {@link #encodeLimits} wrote. */
  public static Allowance readLimits(
      WalletId wallet, AllowanceId id, WalletKey payerKey, ByteReader reader) {
    return new Allowance(
        wallet,
        id,
        payerKey,
        reader.readInt64(),
        reader.readInt64(),
        reader.readInt64(),
        reader.readUint16(),
        reader.readInt64(),
        reader.readInt64());
  }

  /** Encodes the fields after {@code payerKey}: those that a payment does not repeat. */
  public byte[] encodeLimits() {
    return new ByteWriter(LIMITS_LENGTH)
        .writeInt64(ceiling)
        .writeInt64(maxPaymentAmount)
        .writeInt64(firstSerial)
        .writeUint16(serialCount)
        .writeInt64(expiresAtMillis)
        .writeInt64(uploadDeadlineMillis)
        .toBytes();
  }

  /** Returns whether {@code payment}, taken alone and apart from time, is within these terms. */
  public boolean coversPayment(Payment payment) {
    return payment.payer().equals(wallet)
        && payment.allowanceId().equals(id)
        && payment.payerKey().equals(payerKey)
        && containsSerial(payment.serial())
        && payment.amount() <= Math.min(ceiling, maxPaymentAmount);
  }

  public boolean containsSerial(long serial) {
    return serial >= firstSerial && serial < firstSerial + serialCount;
  }

  /** Returns the index of {@code serial} among the allowance's serials, which must contain it. */
  public int getSerialIndex(long serial) {
    Protocol.requireRange("serial", serial, firstSerial, firstSerial + serialCount - 1);
    return (int) (serial - firstSerial);
  }
}
