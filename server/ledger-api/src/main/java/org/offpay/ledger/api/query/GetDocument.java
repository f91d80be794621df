package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.Limits;

/** Reads a cluster document; the content is omitted if its version is {@code knownVersion}. */
public record GetDocument(String name, long knownVersion) implements Query<Document> {
  public GetDocument {
    Limits.requireText("name", name);
  }
}
