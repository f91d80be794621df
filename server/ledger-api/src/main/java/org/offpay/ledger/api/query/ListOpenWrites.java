package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;

/** Lists a shard's open writes in order of id, starting at {@code fromId}. */
public record ListOpenWrites(byte[] fromId, int limit) implements Query<ListOpenWrites.Result> {
  public ListOpenWrites {
    Limits.requireLength("from_id", fromId, OpenWrite.ID_LENGTH);
    Limits.requirePageSize(limit);
  }

  /** The writes; fewer than the limit on the last page. */
  public record Result(List<OpenWrite.Entry> entries) {}
}
