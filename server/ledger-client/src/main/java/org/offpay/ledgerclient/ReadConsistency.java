package org.offpay.ledgerclient;

/** What a balance read does when a shard other than the wallet's home is unavailable. */
public enum ReadConsistency {
  /** Fail with an error that names the shard. */
  CONSISTENT,
  /** Return a lower bound. */
  AVAILABLE,
  /** Return a lower bound sooner, for a response that is due within 0.7 s. */
  AVAILABLE_SHORT_TIMEOUT
}
