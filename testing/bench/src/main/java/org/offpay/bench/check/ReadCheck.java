package org.offpay.bench.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.offpay.bench.history.BalanceRead;
import org.offpay.protocol.WalletId;

/**
 * Checks each read against a lower and an upper bound. A read includes every movement that ended
 * before it started, none that started after it ended, and any subset of the rest. Movements are
 * streamed, so memory grows only with the number of reads.
 */
public final class ReadCheck implements Consumer<Movement> {
  private static final List<String> QUANTITIES =
      List.of("balance", "escrow", "balance plus escrow");

  private final Int2ObjectMap<WalletReads> readsByWallet = new Int2ObjectOpenHashMap<>();

  public ReadCheck(List<BalanceRead> reads) {
    reads.stream()
        .collect(Collectors.groupingBy(BalanceRead::wallet))
        .forEach(
            (wallet, walletReads) ->
                readsByWallet.put(
                    wallet.intValue(),
                    new WalletReads(
                        walletReads,
                        new RunningTotals(walletReads, BalanceRead::startMicros),
                        new RunningTotals(walletReads, BalanceRead::endMicros))));
  }

  @Override
  public void accept(Movement movement) {
    WalletReads wallet = readsByWallet.get(movement.wallet());
    if (wallet != null) {
      wallet.certain.addFrom(movement.latestMicros() + 1, movement);
      wallet.possible.addFrom(movement.earliestMicros(), movement);
    }
  }

  /** Reports the reads outside their bounds. Call it once, after the last movement. */
  public void reportViolations(Check check, long[] walletIds, ViolationCollector violations) {
    for (WalletReads wallet : readsByWallet.values()) {
      wallet.certain.accumulate();
      wallet.possible.accumulate();
      for (BalanceRead read : wallet.reads) {
        WalletId walletId = new WalletId(walletIds[read.wallet()]);
        wallet.checkRead(read, defect -> violations.add(check, "wallet " + walletId + defect));
      }
    }
  }

  private static long[] listQuantities(long balance, long escrow) {
    return new long[] {balance, escrow, balance + escrow};
  }

  private record WalletReads(
      List<BalanceRead> reads, RunningTotals certain, RunningTotals possible) {
    void checkRead(BalanceRead read, Consumer<String> defects) {
      int start = certain.findOffset(read.startMicros());
      int end = possible.findOffset(read.endMicros());
      long[] values = listQuantities(read.balance(), read.escrow());
      for (int quantity = 0; quantity < values.length; quantity++) {
        long lower = certain.increases[start + quantity] + possible.decreases[end + quantity];
        long upper = possible.increases[end + quantity] + certain.decreases[start + quantity];
        if (values[quantity] < lower || values[quantity] > upper) {
          defects.accept(
              " had %s %d in a read on gateway %d, expected %d to %d"
                  .formatted(
                      QUANTITIES.get(quantity), values[quantity], read.gateway(), lower, upper));
          return;
        }
      }
    }
  }

  /** The sums of the increases and of the decreases of each quantity up to given instants. */
  private static final class RunningTotals {
    private final long[] instantMicros;
    private final long[] increases;
    private final long[] decreases;

    RunningTotals(List<BalanceRead> reads, ToLongFunction<BalanceRead> instantOfRead) {
      instantMicros = reads.stream().mapToLong(instantOfRead).sorted().distinct().toArray();
      increases = new long[(instantMicros.length + 1) * QUANTITIES.size()];
      decreases = new long[increases.length];
    }

    /** Returns the array offset of the first instant at or after {@code micros}. */
    int findOffset(long micros) {
      int index = Arrays.binarySearch(instantMicros, micros);
      return (index >= 0 ? index : -index - 1) * QUANTITIES.size();
    }

    void addFrom(long micros, Movement movement) {
      int offset = findOffset(micros);
      for (long change : listQuantities(movement.balanceChange(), movement.escrowChange())) {
        increases[offset] += Math.max(0, change);
        decreases[offset] += Math.min(0, change);
        offset++;
      }
    }

    void accumulate() {
      for (int offset = QUANTITIES.size(); offset < increases.length; offset++) {
        increases[offset] += increases[offset - QUANTITIES.size()];
        decreases[offset] += decreases[offset - QUANTITIES.size()];
      }
    }
  }
}
