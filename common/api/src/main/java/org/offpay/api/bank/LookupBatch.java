package org.offpay.api.bank;

import java.util.List;
import org.offpay.api.Validation;

/** Lookups that succeed or fail independently. */
public record LookupBatch(List<Lookup> lookups) {
  public LookupBatch {
    Validation.checkBatch("lookups", lookups);
  }
}
