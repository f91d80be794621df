package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.Reply;

/**
 * Lists a write that got {@code WRITE_OPEN} from a command that held too little of it to send it
 * again.
 */
public record AddOpenWrite(OpenWrite write, Reply.Refusal cause) implements Command<Done> {
  public AddOpenWrite {
    Limits.requirePresent("write", write);
    Limits.requirePresent("cause", cause);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
