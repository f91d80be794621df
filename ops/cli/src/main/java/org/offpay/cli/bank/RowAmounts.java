package org.offpay.cli.bank;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** The positive amounts of a file in order. Finds rows of totals by arithmetic, not by label. */
final class RowAmounts {
  private final LongList lineNumbers = new LongArrayList();
  private final LongList amounts = new LongArrayList();
  private long total;

  void addRow(long lineNumber, long amount) {
    if (amount > 0) {
      lineNumbers.add(lineNumber);
      amounts.add(amount);
      total += amount;
      Protocol.requireRange(
          "the sum of the amounts in minor units", total, 0, Validation.MAX_AMOUNT);
    }
  }

  long getTotal() {
    return total;
  }

  /** Returns the lines whose amount is the sum of all others, or that are the file's subtotals. */
  List<Long> findLinesWithTotals() {
    int count = amounts.size();
    Set<Integer> indexes = new TreeSet<>();
    IntStream.range(0, count)
        .filter(index -> 2 * amounts.getLong(index) == total)
        .forEach(indexes::add);
    indexes.addAll(findSubtotals(0, count - 1, false));
    if (count > 3) {
      // Rows, subtotals and a grand total each make a third of the sum.
      addGrandTotal(indexes, 0, findSubtotals(1, count - 1, true));
      addGrandTotal(indexes, count - 1, findSubtotals(0, count - 2, true));
    }
    return indexes.stream().map(lineNumbers::getLong).toList();
  }

  private void addGrandTotal(Set<Integer> indexes, int index, List<Integer> subtotalIndexes) {
    if (3 * amounts.getLong(index) == total && !subtotalIndexes.isEmpty()) {
      indexes.add(index);
      indexes.addAll(subtotalIndexes);
    }
  }

  /** Returns the subtotals if the rows from {@code first} to {@code last} consist of groups. */
  private List<Integer> findSubtotals(int first, int last, boolean hasGrandTotal) {
    List<Integer> trailing = splitIntoGroups(last, first - 1, -1);
    List<Integer> subtotals = trailing.isEmpty() ? splitIntoGroups(first, last + 1, 1) : trailing;
    // Pairs of equal amounts alone are no evidence: many files credit everyone the same.
    boolean hasOnlyPairs = 2 * subtotals.size() == last - first + 1;
    return hasOnlyPairs && !hasGrandTotal ? List.of() : subtotals;
  }

  /** Reads a subtotal, then rows that add up to it, and so on. Returns none if that fails. */
  private List<Integer> splitIntoGroups(int start, int end, int step) {
    List<Integer> subtotals = new IntArrayList();
    long remainder = 0;
    for (int index = start; index != end && remainder >= 0; index += step) {
      if (remainder == 0) {
        subtotals.add(index);
        remainder = amounts.getLong(index);
      } else {
        remainder -= amounts.getLong(index);
      }
    }
    return remainder == 0 ? subtotals : List.of();
  }
}
