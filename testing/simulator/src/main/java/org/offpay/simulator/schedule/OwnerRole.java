package org.offpay.simulator.schedule;

/** What a phone's owner does. */
public enum OwnerRole {
  VISITOR,
  /** A seller with a wallet of her own. */
  STALL,
  /** One of the terminals that share the transit operator's wallet. */
  TRANSIT_GATE
}
