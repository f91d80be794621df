package org.offpay.ledger.api;

/**
 * A request to one shard: a command, a query, {@link FlushOutbox}, {@link ReportBacklog} or {@link
 * ConfirmTime}.
 *
 * @param <R> the type of its result
 */
public interface ShardRequest<R> {
  /**
   * Returns the {@link EntryFormat} that a shard must have applied before it takes this request.
   */
  default int getRequiredFormat() {
    return EntryFormat.V1;
  }
}
