package org.offpay.ledgerclient.shard;

/** Where payments come from, which determines their share of a shard's credit. */
public enum PaymentSource {
  /** Their sender waits for them. */
  UPLOAD,
  /** They have waited in a gateway's journal, so they go first. */
  REPLAY
}
