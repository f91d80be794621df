package org.offpay.ledger.api.command;

/**
 * A command that carries a snapshot epoch. A shard that is in an earlier epoch cuts its state
 * before the log entry that holds the command.
 *
 * @param <R> the type of its result
 */
public sealed interface EpochCommand<R> extends Command<R>
    permits CutSnapshot, ApplyTransfer, AcknowledgeTransfer, TransferFunds {
  long epoch();
}
