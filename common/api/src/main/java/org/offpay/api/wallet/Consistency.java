package org.offpay.api.wallet;

import org.offpay.api.ApiJson;

/** What a balance read does when a shard other than the wallet's own is unreachable. */
public enum Consistency {
  /** It fails, naming the shard. */
  STRONG,
  /** It returns a lower bound. */
  AVAILABLE;

  @Override
  public String toString() {
    return ApiJson.formatEnum(this);
  }
}
