package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;

/** Fails with the refusal that this shard stores for a compensation claim, if there is one. */
public record CheckClaim(byte[] paymentId, String reference) implements Query<Done> {
  public CheckClaim {
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
    Limits.requirePresent("reference", reference);
  }
}
