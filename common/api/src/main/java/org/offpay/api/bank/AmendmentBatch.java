package org.offpay.api.bank;

import java.util.List;
import org.offpay.api.Validation;

/** Amendments that are applied independently. */
public record AmendmentBatch(List<AmendmentRequest> amendments) {
  public AmendmentBatch {
    Validation.checkBatch("amendments", amendments);
  }
}
