package org.offpay.simulator.result;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * What one or more partitions saw of a payment. Times are simulated seconds, or {@link #NEVER}.
 *
 * @param key 48 bits of the payment id
 * @param decidedSeconds the first upload that got a verdict
 * @param knownSeconds when the verdict reached the seller's wallet
 * @param copyCount the uploads that got a verdict
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record PaymentTrace(
    long key, int acceptedSeconds, int decidedSeconds, int knownSeconds, int copyCount) {
  public static final int NEVER = Integer.MAX_VALUE;

  PaymentTrace mergeWith(PaymentTrace other) {
    return new PaymentTrace(
        key,
        Math.min(acceptedSeconds, other.acceptedSeconds),
        Math.min(decidedSeconds, other.decidedSeconds),
        Math.min(knownSeconds, other.knownSeconds),
        copyCount + other.copyCount);
  }

  /** Sampling by key makes all partitions keep the same payments. */
  boolean isInSample(int samplingInterval) {
    return key % samplingInterval == 0;
  }
}
