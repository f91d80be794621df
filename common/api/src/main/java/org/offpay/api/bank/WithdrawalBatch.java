package org.offpay.api.bank;

import java.util.List;
import org.offpay.api.Validation;

/** Withdrawals that succeed or are refused independently, in no particular order. */
public record WithdrawalBatch(List<TransactionRequest> withdrawals) {
  public WithdrawalBatch {
    Validation.checkBatch("withdrawals", withdrawals);
  }
}
