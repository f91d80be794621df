package org.offpay.audit;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.offpay.protocol.WalletId;

/** For each wallet, a recomputed amount minus the ledger's. Wallets that agree take no memory. */
final class WalletDifferences {
  private final Long2LongOpenHashMap differences = new Long2LongOpenHashMap();

  void addAmount(WalletId wallet, long amount) {
    if (amount != 0 && differences.addTo(wallet.value(), amount) == -amount) {
      differences.remove(wallet.value());
    }
  }

  /** Adds the amounts that {@link #writeState} wrote. */
  void readState(DataInput input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      addAmount(new WalletId(input.readLong()), input.readLong());
    }
  }

  void writeState(DataOutput output) throws IOException {
    output.writeInt(differences.size());
    for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(differences)) {
      output.writeLong(entry.getLongKey());
      output.writeLong(entry.getLongValue());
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
