package org.offpay.gateway.peers;

/** What a gateway says about itself. */
public enum Condition {
  SERVING(0),
  /** It is warming up, or refuses uploads for itself. */
  BUSY(1),
  /** It gets an answer from no shard. */
  ISOLATED(2),
  STOPPING(3);

  private final int code;

  Condition(int code) {
    this.code = code;
  }

  int getCode() {
    return code;
  }
}
