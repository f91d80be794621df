package org.offpay.bench.history;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Collects balance reads in primitive arrays, so that the garbage collector has nothing to copy
 * during the timed run. Threads may record distinct indexes concurrently.
 */
public final class ReadLog {
  private final int[] wallets;
  private final short[] gateways;
  private final long[] startMicros;
  private final long[] endMicros;
  private final long[] balances;
  private final long[] escrows;

  /** Creates a log for one read of each element of {@code wallets}. */
  ReadLog(int[] wallets) {
    this.wallets = wallets;
    gateways = new short[wallets.length];
    startMicros = new long[wallets.length];
    endMicros = new long[wallets.length];
    balances = new long[wallets.length];
    escrows = new long[wallets.length];
  }

  /** Creates a log whose index is the wallet index. */
  public static ReadLog createForAllWallets(int walletCount) {
    return new ReadLog(IntStream.range(0, walletCount).toArray());
  }

  public int size() {
    return wallets.length;
  }

  public int getWallet(int index) {
    return wallets[index];
  }

  public void recordRead(int index, BalanceRead read) {
    gateways[index] = (short) read.gateway();
    startMicros[index] = read.startMicros();
    endMicros[index] = read.endMicros();
    balances[index] = read.balance();
    escrows[index] = read.escrow();
  }

  /** Returns the reads that succeeded, in index order. */
  public List<BalanceRead> listReads() {
    return IntStream.range(0, size())
        .filter(index -> endMicros[index] != 0)
        .mapToObj(
            index ->
                new BalanceRead(
                    wallets[index],
                    gateways[index],
                    startMicros[index],
                    endMicros[index],
                    balances[index],
                    escrows[index]))
        .toList();
  }
}
