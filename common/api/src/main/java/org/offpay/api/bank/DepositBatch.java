package org.offpay.api.bank;

import java.util.List;
import org.offpay.api.Validation;

/** Deposits that succeed or are refused independently. */
public record DepositBatch(List<TransactionRequest> deposits) {
  public DepositBatch {
    Validation.checkBatch("deposits", deposits);
  }
}
