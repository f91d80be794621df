package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.Limits;

/** As {@code range}, with each claim's standing. */
public record ListClaims(ListRestoreClaims range) implements Query<ListClaims.Result> {
  public ListClaims {
    Limits.requirePresent("range", range);
  }

  /** The claims; empty after the last page. */
  public record Result(List<ClaimState> claims) {}
}
