package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.protocol.WalletId;

/**
 * Sums a wallet's sales in a range of one shard's feed, and lists the other records that change its
 * balance. Both ranges exclude their end.
 */
public record SumStatement(
    WalletId wallet, long fromPosition, long toPosition, long fromMillis, long toMillis)
    implements ScanQuery<SumStatement.Result> {
  public SumStatement {
    Limits.requirePresent("wallet", wallet);
  }

  /**
   * The totals up to {@code otherRecords.nextPosition()}.
   *
   * @param gross the sum of the settled payments from other wallets
   */
  public record Result(long saleCount, long gross, FeedPage otherRecords, boolean hasMore) {}
}
