package org.offpay.wallet;

import java.math.BigInteger;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Payment;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * What a payee has accepted under one allowance of a payer.
 *
 * @param serialBits bit i is set if she has accepted the allowance's first serial plus i
 * @param hasRejection whether the bank has rejected one of these payments
 */
record ReceivedUsage(long amount, BigInteger serialBits, boolean hasRejection) {
  static final ReceivedUsage NONE = new ReceivedUsage(0, BigInteger.ZERO, false);

  /**
   * Returns whether {@code payment}, which is within {@code allowance} alone, is a double spend.
   */
  boolean conflictsWith(Allowance allowance, Payment payment, long unacceptedAmount) {
    return hasRejection
        || serialBits.testBit(getSerialIndex(allowance, payment))
        || payment.amount() > allowance.ceiling() - amount - unacceptedAmount;
  }

  ReceivedUsage withPayment(Allowance allowance, Payment payment) {
    return new ReceivedUsage(
        amount + payment.amount(),
        serialBits.setBit(getSerialIndex(allowance, payment)),
        hasRejection);
  }

  ReceivedUsage withRejection() {
    return new ReceivedUsage(amount, serialBits, true);
  }

  static ReceivedUsage readFrom(ByteReader reader) {
    return new ReceivedUsage(
        reader.readInt64(), new BigInteger(1, reader.readSizedBytes()), reader.readBoolean());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeInt64(amount)
        .writeSizedBytes(serialBits.toByteArray())
        .writeBoolean(hasRejection)
        .toBytes();
  }

  private static int getSerialIndex(Allowance allowance, Payment payment) {
    return Math.toIntExact(payment.serial() - allowance.firstSerial());
  }
}
