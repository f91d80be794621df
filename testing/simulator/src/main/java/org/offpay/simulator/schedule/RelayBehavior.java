package org.offpay.simulator.schedule;

/** How a phone treats other people's packets. */
public enum RelayBehavior {
  HONEST,
  /** Claims to be online, takes every packet, and discards it. */
  DROP,
  /** Passes on packets with one bit changed, and corrupts some of its frames. */
  DAMAGE,
  /** Sends random packets, under a new identity in each contact. */
  FLOOD
}
