package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Lists the unretired allowances whose range ends at or after {@code fromSerial}, by serial. */
public record ListAllowances(WalletId wallet, long fromSerial, int limit)
    implements Query<ListAllowances.Result> {
  public ListAllowances {
    Limits.requirePresent("wallet", wallet);
    Limits.requireRange("from_serial", fromSerial, 0, Long.MAX_VALUE);
    Limits.requirePageSize(limit);
  }

  /** The page, and the serial below which the wallet's allowances are retired. */
  public record Result(List<AllowanceState> allowances, long retiredSerial) {}
}
