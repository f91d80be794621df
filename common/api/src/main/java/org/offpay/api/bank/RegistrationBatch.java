package org.offpay.api.bank;

import java.util.List;
import org.offpay.api.Validation;

/** Registrations that succeed or are refused independently. */
public record RegistrationBatch(List<Registration> registrations) {
  public RegistrationBatch {
    Validation.checkBatch("registrations", registrations);
  }
}
