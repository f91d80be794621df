package org.offpay.ledger.api;

import java.util.Arrays;
import org.offpay.protocol.WalletId;

/**
 * Credits from one shard to the wallets of another, netted per payee.
 *
 * @param sequence counts from 1 for each pair of source and destination
 * @param payees wallet ids in ascending order
 */
public record TransferBatch(int destinationShard, long sequence, long[] payees, long[] amounts) {
  public TransferBatch {
    int creditCount = Limits.requirePresent("payees", payees).length;
    Limits.requireRange(
        "the length of amounts",
        Limits.requirePresent("amounts", amounts).length,
        creditCount,
        creditCount);
    for (int index = 0; index < creditCount; index++) {
      Limits.requireRange(
          "a payee's shard", WalletId.getShard(payees[index]), destinationShard, destinationShard);
      Limits.requireRange("amount", amounts[index], 1, Long.MAX_VALUE);
    }
  }

  /** Returns the credit for {@code wallet}, or 0. */
  public long getAmount(WalletId wallet) {
    int index = Arrays.binarySearch(payees, wallet.value());
    return index < 0 ? 0 : amounts[index];
  }
}
