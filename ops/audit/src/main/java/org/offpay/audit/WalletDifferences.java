package org.offpay.audit;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.offpay.protocol.WalletId;

/** For each wallet, a recomputed amount minus the ledger's. Wallets that agree take no memory. */
final class WalletDifferences {
  private final Long2LongOpenHashMap differences = new Long2LongOpenHashMap();

  void addAmount(WalletId wallet, long amount) {
    if (amount != 0 && differences.addTo(wallet.value(), amount) == -amount) {
      differences.remove(wallet.value());
    }
  }

  void reportDifferences(String field, Violations violations) {
    differences.forEach(
        (wallet, difference) ->
            violations.addViolation(
                "the %s of wallet %s differs from the recomputed one by %+d minor units"
                    .formatted(field, new WalletId(wallet), -difference)));
  }
}
