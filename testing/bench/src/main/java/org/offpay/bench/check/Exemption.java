package org.offpay.bench.check;

/**
 * Why a check accepted a payment that was decided after 30 s, or that settled although it was late.
 */
public enum Exemption {
  /** No gateway had accepted it yet. No order of work settles a load above the capacity in time. */
  REFUSAL,
  /** One of its shards had no majority, or no gateway ran. */
  OUTAGE,
  /** The gateway that had accepted it was down or cut off. */
  GATEWAY_DOWN,
  /** That gateway was killed before it could spool the packet, or lost its disk. */
  GATEWAY_LOSS,
  /** It was first sent late, while a gateway had been paused since its upload deadline. */
  GATEWAY_PAUSE
}
