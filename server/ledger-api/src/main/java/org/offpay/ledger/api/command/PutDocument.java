package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;

/** Stores {@code content} as version {@code expectedVersion + 1} of a cluster document. */
public record PutDocument(String name, long expectedVersion, byte[] content)
    implements Command<Done> {
  public PutDocument {
    Limits.requireText("name", name);
    Limits.requireRange(
        "the length of content",
        Limits.requirePresent("content", content).length,
        1,
        Limits.MAX_DOCUMENT_BYTES);
  }
}
