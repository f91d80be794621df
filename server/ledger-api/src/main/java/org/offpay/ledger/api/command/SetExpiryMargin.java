package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/**
 * Copies the expiry margin from the policy to a shard. Only its leader issues this command. A shard
 * ignores it unless {@code policyVersion} is the highest so far, so a leader with an outdated
 * policy cannot shorten the margin.
 */
public record SetExpiryMargin(long policyVersion, long marginMillis) implements Command<Done> {
  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
