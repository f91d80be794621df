package org.offpay.protocol.upload;

import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.VerdictSubject;

/** The result of the gateway's rows of the decision table. */
public sealed interface PacketCheck {
  /** The packet holds {@code signedPayment}, encoded, which the payer's shard must now decide. */
  record Verified(PaymentId paymentId, byte[] signedPayment) implements PacketCheck {}

  /**
   * The packet is rejected without a shard.
   *
   * @param provisional the cause is an unknown key or version, so the rejection may be signed only
   *     by a gateway that knows that it has the cluster's current key ring and version
   */
  record Rejected(VerdictSubject subject, Outcome outcome, boolean provisional)
      implements PacketCheck, PacketOpening {}
}
