package org.offpay.ledgerclient.shard;

/** Where payments come from, which determines their share of a shard's credit. */
public enum PaymentSource {
  /** The sender can repeat them, so they are shed under overload. */
  UPLOAD,
  /** A gateway has promised to settle them, so they are never shed. */
  REPLAY
}
