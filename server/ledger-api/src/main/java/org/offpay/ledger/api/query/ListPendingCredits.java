package org.offpay.ledger.api.query;

import java.util.Arrays;
import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** A {@link ReadPendingCredits} for many wallets, which answers only for those that have any. */
public record ListPendingCredits(long[] wallets) implements Query<ListPendingCredits.Result> {
  public static final int MAX_WALLET_COUNT = 1024;

  public ListPendingCredits {
    Limits.requireRange(
        "the length of wallets",
        Limits.requirePresent("wallets", wallets).length,
        1,
        MAX_WALLET_COUNT);
  }

  /**
   * The credits of one shard.
   *
   * @param oldestSequences by destination shard, the first batch that its outbox still holds
   * @param walletIndexes the ascending indexes, in the query, of the wallets that have credits
   * @param credits one list for each of {@code walletIndexes}
   */
  public record Result(
      int sourceShard,
      long[] oldestSequences,
      long[] walletIndexes,
      List<List<PendingCredits.Credit>> credits) {
    /** Returns the answer for {@code wallet}, which the query has at {@code walletIndex}. */
    public PendingCredits getCredits(int walletIndex, WalletId wallet) {
      int found = Arrays.binarySearch(walletIndexes, walletIndex);
      return new PendingCredits(
          sourceShard,
          found < 0 ? List.of() : credits.get(found),
          wallet.shard() < oldestSequences.length ? oldestSequences[wallet.shard()] : 1);
    }
  }
}
