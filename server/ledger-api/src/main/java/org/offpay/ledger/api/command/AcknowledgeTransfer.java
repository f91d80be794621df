package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;

/**
 * Deletes the source's batches for {@code destinationShard} up to {@code appliedSequence}.
 *
 * @param epoch the destination's snapshot epoch when it acknowledged
 */
public record AcknowledgeTransfer(int destinationShard, long appliedSequence, long epoch)
    implements EpochCommand<Done> {
  public AcknowledgeTransfer {
    Limits.requireShard("destination_shard", destinationShard);
  }
}
