package org.offpay.ledgerclient.cache;

/** A node's answer for one digest. */
public sealed interface CacheAnswer {
  /** Another gateway has signed the verdict. */
  record Hit(byte[] verdict) implements CacheAnswer {}

  /** There is no verdict yet. */
  enum Miss implements CacheAnswer {
    /** The caller should compute the verdict and store it. */
    CLAIMED,
    /** Another gateway is computing it, so the caller should ask again. */
    BUSY,
    /** The request made no claim. */
    ABSENT
  }
}
