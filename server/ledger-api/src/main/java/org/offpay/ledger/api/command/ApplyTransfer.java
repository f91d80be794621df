package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.TransferBatch;

/**
 * Applies a batch on its destination if it is the next from {@code sourceShard}. The result is the
 * acknowledgement, which the source puts in its own log.
 *
 * @param epoch the source's snapshot epoch when it sent the batch
 */
public record ApplyTransfer(int sourceShard, long epoch, TransferBatch batch)
    implements EpochCommand<AcknowledgeTransfer> {
  public ApplyTransfer {
    Limits.requireShard("source_shard", sourceShard);
    Limits.requirePresent("batch", batch);
  }
}
