package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;

/**
 * Stops retaining feed records for {@code consumer}. From format 3 on, the name cannot be
 * registered again.
 */
public record RemoveFeedConsumer(String consumer) implements Command<Done> {
  public RemoveFeedConsumer {
    Limits.requireText("consumer", consumer);
  }
}
