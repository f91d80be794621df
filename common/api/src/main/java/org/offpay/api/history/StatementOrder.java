package org.offpay.api.history;

import org.offpay.api.ApiJson;

/** The direction in which a statement's pages advance. */
public enum StatementOrder {
  OLDEST_FIRST,
  NEWEST_FIRST;

  @Override
  public String toString() {
    return ApiJson.formatEnum(this);
  }
}
