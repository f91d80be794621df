package org.offpay.ledger.api;

/**
 * Who made one of the bank's writes, and why. It is no part of the write's identity, so anyone may
 * repeat the write, and the attempt that is applied records its own.
 *
 * @param actor the name in the caller's certificate
 * @param reason empty if none was given
 * @param approver the second person, whom only a shard sets; empty if none was needed
 */
public record Attribution(String actor, String reason, String approver) {
  public Attribution {
    Limits.requireFreeText("actor", actor);
    Limits.requireFreeText("reason", reason);
    Limits.requireFreeText("approver", approver);
  }

  public Attribution(String actor, String reason) {
    this(actor, reason, "");
  }
}
