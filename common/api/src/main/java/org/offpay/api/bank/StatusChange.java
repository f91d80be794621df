package org.offpay.api.bank;

import org.offpay.api.Validation;

/**
 * Sets a wallet's status once per {@code externalReference}, so a replay undoes no later change.
 */
public record StatusChange(AccountStatus status, String externalReference) {
  public StatusChange {
    Validation.require("status", status);
    Validation.checkReference("external_reference", externalReference);
  }
}
