package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;

/**
 * Lists a claim for the operator's decision, because a revoked key has signed its evidence. It is
 * refused with {@code WRITE_OPEN}, unless the same claim is already recorded.
 */
public record HoldClaim(FileClaim claim) implements Command<ClaimState> {
  /** Starts the reference of the listed write. */
  public static final String REFERENCE_PREFIX = "revoked:";

  public HoldClaim {
    Limits.requirePresent("claim", claim);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
