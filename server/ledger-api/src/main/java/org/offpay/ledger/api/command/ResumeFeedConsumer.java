package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;

/** Tells shard 0 that a consumer has discarded the events that a restore lost. */
public record ResumeFeedConsumer(String consumer) implements Command<Done> {
  public ResumeFeedConsumer {
    Limits.requireText("consumer", consumer);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
