package org.offpay.bench.check;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.offpay.bench.history.BalanceRead;
import org.offpay.protocol.WalletId;

/** Compares each wallet's final read with the sum of the movements that were due by then. */
public final class FinalLedgerCheck implements Consumer<Movement> {
  private final List<BalanceRead> finalReads;
  private final IntPredicate isWalletChecked;
  private final long[] expectedBalances;
  private final long[] expectedEscrows;

  /** Takes one read of every wallet, in order of wallet index. */
  public FinalLedgerCheck(List<BalanceRead> finalReads, IntPredicate isWalletChecked) {
    this.finalReads = finalReads;
    this.isWalletChecked = isWalletChecked;
    expectedBalances = new long[finalReads.size()];
    expectedEscrows = new long[finalReads.size()];
  }

  @Override
  public void accept(Movement movement) {
    int wallet = movement.wallet();
    if (movement.earliestMicros() <= finalReads.get(wallet).endMicros()) {
      expectedBalances[wallet] += movement.balanceChange();
      expectedEscrows[wallet] += movement.escrowChange();
    }
  }

  public IntStream findMismatchedWallets() {
    return IntStream.range(0, finalReads.size())
        .filter(isWalletChecked)
        .filter(
            wallet ->
                finalReads.get(wallet).balance() != expectedBalances[wallet]
                    || finalReads.get(wallet).escrow() != expectedEscrows[wallet]);
  }

  public void reportViolations(long[] walletIds, ViolationCollector violations) {
    for (int wallet : findMismatchedWallets().toArray()) {
      BalanceRead read = finalReads.get(wallet);
      violations.add(
          Check.FINAL_LEDGER,
          "wallet %s ends with balance %d and escrow %d, expected %d and %d"
              .formatted(
                  new WalletId(walletIds[wallet]),
                  read.balance(),
                  read.escrow(),
                  expectedBalances[wallet],
                  expectedEscrows[wallet]));
    }
  }
}
