package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ShardControls;

/**
 * Copies the expiry margin and the controls from the policy to a shard. Only its leader issues this
 * command. A shard ignores it unless {@code policyVersion} is the highest so far, so a leader with
 * an outdated policy cannot shorten the margin.
 *
 * @param controls null if the policy has none
 */
public record SetExpiryMargin(
    long policyVersion, long marginMillis, @Nullable ShardControls controls)
    implements Command<Done> {
  public SetExpiryMargin(long policyVersion, long marginMillis) {
    this(policyVersion, marginMillis, null);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
