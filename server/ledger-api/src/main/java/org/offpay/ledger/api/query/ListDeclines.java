package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.RecordDecline;
import org.offpay.protocol.WalletId;

/** Lists a wallet's declined payments that are not refunded in full, in order of payment id. */
public record ListDeclines(WalletId wallet, int limit) implements Query<ListDeclines.Result> {
  public ListDeclines {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePageSize(limit);
  }

  /** A decline with the amount that is still to be refunded. */
  public record Entry(RecordDecline decline, long refundDue) {}

  /** The first {@code limit} entries. */
  public record Result(List<Entry> entries) {}
}
