package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.HeldTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;

/** Lists the transactions that wait for a second person, in order of id from {@code fromId}. */
public record ListHeldTransactions(byte[] fromId, int limit)
    implements Query<ListHeldTransactions.Result> {
  public ListHeldTransactions {
    Limits.requireLength("from_id", fromId, OpenWrite.ID_LENGTH);
    Limits.requirePageSize(limit);
  }

  /** Fewer than the limit on the last page. */
  public record Result(List<HeldTransaction> transactions) {}
}
