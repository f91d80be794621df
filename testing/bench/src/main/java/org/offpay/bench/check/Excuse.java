package org.offpay.bench.check;

/** Why a check accepted a payment that was decided after 30 s, or settled after its deadline. */
public enum Excuse {
  /** No gateway had accepted it yet. No order of work settles a load above the capacity in time. */
  REFUSAL,
  /** One of its shards had no majority, or no gateway ran. */
  OUTAGE,
  /** The gateway that had accepted it was down or cut off. */
  GATEWAY_DOWN,
  /** That gateway was killed before it could spool the packet, or lost its disk. */
  GATEWAY_LOSS,
  /** It was late by less than the interval between an idle gateway's reports. */
  REPORT_INTERVAL,
  /** It was late, but packets from before its deadline were still undecided. */
  BACKLOG
}
