package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.Reply;

/**
 * Decides {@code update} once per {@code requestDigest}, and repeats that answer after any later
 * change of the document.
 *
 * @param refusal the result of the gateway's checks; null if they passed
 */
public record PutDocumentOnce(
    byte[] requestDigest, PutDocument update, Reply.@Nullable Refusal refusal)
    implements Command<Done> {
  public PutDocumentOnce {
    Limits.requireLength("request_digest", requestDigest, Limits.DIGEST_LENGTH);
    Limits.requirePresent("update", update);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
