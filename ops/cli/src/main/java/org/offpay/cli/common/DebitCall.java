package org.offpay.cli.common;

import java.io.IOException;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;

/** A call that takes money from a wallet's balance. */
public interface DebitCall<R> {
  R execute() throws IOException;

  /**
   * Runs {@code debit}. A shard knows no currency and states its refusal in minor units, so this
   * restates it with {@code formattedAmount}.
   */
  static <R> R executeDebit(String formattedAmount, DebitCall<R> debit) throws IOException {
    try {
      return debit.execute();
    } catch (ApiException refusal) {
      if (refusal.hasCode(ErrorCode.INSUFFICIENT_FUNDS)) {
        throw new ApiException(
            ErrorCode.INSUFFICIENT_FUNDS,
            "the balance at the bank does not cover " + formattedAmount);
      }
      throw refusal;
    }
  }
}
