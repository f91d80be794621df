package org.offpay.bench.check;

/**
 * Why a check accepted a payment that was decided after 30 s, that settled after its expiry margin,
 * or that expired although it was timely.
 */
public enum Exemption {
  /** No gateway had accepted it yet. No order of work settles a load above the capacity in time. */
  REFUSAL,
  /** An attempt got no response, while its gateway was refusing other packets of its shard. */
  UNSEEN_REFUSAL,
  /** It was missing after such an attempt, and the gateways had counted it as discarded. */
  DISCARD,
  /** One of its shards had no majority, or no gateway ran. */
  OUTAGE,
  /** The gateway that had accepted it was down or cut off. */
  GATEWAY_DOWN,
  /** That gateway was killed before it could spool the packet, or lost its disk. */
  GATEWAY_LOSS,
  /**
   * It was timely but expired, because every gateway that had it was down or cut off for the
   * margin.
   */
  MARGIN_EXCEEDED,
  /** It settled after its margin, by no more than the faults of its shard's nodes had lasted. */
  EXPIRY_LAG
}
