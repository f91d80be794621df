package org.offpay.ledger.api.command;

import java.util.List;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/**
 * Records the gateways for which a leader of release 0.6.0 holds expiry only briefly. Later
 * releases apply this command, but never issue it.
 */
public record SetSilentGateways(List<Integer> gatewayIds) implements Command<Done> {
  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
