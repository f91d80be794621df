package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;

/**
 * Seals the open credits for {@code destinationShard}, if any, into the next batch. A shard applies
 * the credits for its own wallets at once.
 */
public record SealOutbox(int destinationShard) implements Command<SealOutbox.Result> {
  public SealOutbox {
    Limits.requireShard("destination_shard", destinationShard);
  }

  /** The sequence whose acknowledgement covers every credit before the command; 0 for none. */
  public record Result(long sealedSequence) {}
}
