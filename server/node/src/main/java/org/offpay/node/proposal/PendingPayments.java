package org.offpay.node.proposal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.offpay.ledger.api.Decision;

/** One caller's payments, of which those without a stored decision wait for a log entry. */
final class PendingPayments {
  private final byte[] payments;
  private final long[] decisions;
  private final BitSet matchingIndexes;
  private final int undecidedCount;
  private final long submittedAtNanos = System.nanoTime();
  private final CompletableFuture<CompletableFuture<long[]>> assignment = new CompletableFuture<>();

  /** {@code decisions} has {@link Decision#NONE} for each payment to propose. */
  PendingPayments(byte[] payments, long[] decisions, BitSet matchingIndexes) {
    this.matchingIndexes = matchingIndexes;
    this.payments = payments;
    this.decisions = decisions;
    undecidedCount =
        (int) Arrays.stream(decisions).filter(decision -> decision == Decision.NONE).count();
  }

  int getUndecidedCount() {
    return undecidedCount;
  }

  long getAgeNanos() {
    return System.nanoTime() - submittedAtNanos;
  }

  CompletableFuture<long[]> getResult() {
    return assignment.thenCompose(Function.identity());
  }

  /**
   * Adds the undecided payments to {@code entry}, except copies of what it or an earlier entry
   * already holds. The result completes when all the entries that it depends on are applied.
   */
  void assignTo(ProposedEntry entry, List<ProposedEntry> earlierEntries) {
    ProposedEntry[] sources = new ProposedEntry[decisions.length];
    int[] sourceIndexes = new int[decisions.length];
    List<ProposedEntry> dependencies = new ArrayList<>();
    for (int index = 0; index < decisions.length; index++) {
      if (decisions[index] != Decision.NONE) {
        continue;
      }
      int offset = index * Decision.PAYMENT_LENGTH;
      int hash = ProposedEntry.hashPayment(payments, offset);
      int sourceIndex = ProposedEntry.NOT_FOUND;
      for (int earlier = 0;
          earlier < earlierEntries.size() && sourceIndex == ProposedEntry.NOT_FOUND;
          earlier++) {
        sources[index] = earlierEntries.get(earlier);
        sourceIndex = sources[index].findPayment(payments, offset, hash);
      }
      if (sourceIndex == ProposedEntry.NOT_FOUND) {
        sources[index] = entry;
        sourceIndex = entry.addPaymentIfAbsent(payments, offset, hash, matchingIndexes.get(index));
      }
      sourceIndexes[index] = sourceIndex;
      if (!dependencies.contains(sources[index])) {
        dependencies.add(sources[index]);
      }
    }
    assignment.complete(
        CompletableFuture.allOf(
                dependencies.stream()
                    .map(ProposedEntry::getResult)
                    .toArray(CompletableFuture<?>[]::new))
            .thenApply(unused -> collectDecisions(sources, sourceIndexes)));
  }

  private long[] collectDecisions(ProposedEntry[] sources, int[] sourceIndexes) {
    for (int index = 0; index < decisions.length; index++) {
      if (decisions[index] == Decision.NONE) {
        decisions[index] = sources[index].getResult().join().decisions()[sourceIndexes[index]];
      }
    }
    return decisions;
  }
}
