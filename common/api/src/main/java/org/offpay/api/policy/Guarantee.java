package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/** The source of compensation and its caps, which keep accomplices from draining it. */
public record Guarantee(
    WalletId wallet,
    @JsonPropertyDescription("The most paid for all payments of one allowance.") long allowanceCap,
    @JsonPropertyDescription("The most ever paid to one payee.") long payeeCap) {
  public Guarantee {
    Validation.require("wallet", wallet);
    Protocol.requireRange("allowance_cap", allowanceCap, 0, Validation.MAX_AMOUNT);
    Protocol.requireRange("payee_cap", payeeCap, 0, Validation.MAX_AMOUNT);
  }
}
