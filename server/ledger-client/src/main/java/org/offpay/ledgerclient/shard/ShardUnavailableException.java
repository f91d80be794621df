package org.offpay.ledgerclient.shard;

/** A shard gave no answer in time. The request may still take effect: this is never a decision. */
public final class ShardUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int shard;
  private final boolean overloaded;

  public ShardUnavailableException(int shard, boolean overloaded, String cause) {
    super(
        "shard " + shard + " is " + (overloaded ? "overloaded: " : "unavailable: ") + cause,
        null,
        false,
        false);
    this.shard = shard;
    this.overloaded = overloaded;
  }

  public int getShard() {
    return shard;
  }

  /** Returns whether the cause is a lack of credit or a full queue, rather than a failure. */
  public boolean isOverloaded() {
    return overloaded;
  }
}
