package org.offpay.ledger.api.command;

import java.util.List;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;

/**
 * Records, for later leaders, the gateways that reported no backlog and then stopped reporting
 * while the shard was available. Only the leader issues this command.
 */
public record SetSilentGateways(List<Integer> gatewayIds) implements Command<Done> {
  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
