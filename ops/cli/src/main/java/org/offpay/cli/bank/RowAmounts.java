package org.offpay.cli.bank;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/**
 * The positive amounts of a file in order. A subtotal can have the same bytes as a real row, so
 * every row that the arithmetic allows to be one is reported, however likely a coincidence is.
 */
final class RowAmounts {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(?iU)\\b((sub|grand)?tota(l|ls|le|al)|sum|suma|somme|(zwischen|gesamt)?summe|gesamt|(gesamt|teil)?ergebnis|итого)\\b|[合小総总][計计]");

  private final BitSet labelledIndexes = new BitSet();
  private final LongList lineNumbers = new LongArrayList();
  private final LongList amounts = new LongArrayList();
  private long total;

  static boolean isTotalLabel(String cell) {
    return TOTAL_LABEL.matcher(cell.replace('_', ' ')).find();
  }

  void addRow(long lineNumber, long amount, boolean hasTotalLabel) {
    if (amount > 0) {
      labelledIndexes.set(amounts.size(), hasTotalLabel);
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

  /** Returns the lines whose amount is the sum of all others, or of rows directly beside them. */
  List<Long> findLinesWithTotals() {
    int count = amounts.size();
    long[] sumsBefore = computeSumsBefore();
    BitSet indexes = new BitSet();
    BitSet groupedIndexes = new BitSet();
    for (int index = 0; index < count; index++) {
      long amount = amounts.getLong(index);
      // Many files credit everyone the same, so an equal neighbour alone is no evidence.
      int minRowCount = labelledIndexes.get(index) ? 1 : 2;
      int start = findGroupStart(sumsBefore, index);
      int end = Arrays.binarySearch(sumsBefore, sumsBefore[index + 1] + amount);
      boolean sumsRowsBefore = start >= 0 && index - start >= minRowCount;
      boolean sumsRowsAfter = !sumsRowsBefore && end - (index + 1) >= minRowCount;
      if (2 * amount == total || sumsRowsBefore || sumsRowsAfter) {
        indexes.set(index);
        groupedIndexes.set(sumsRowsBefore ? start : index, sumsRowsAfter ? end : index + 1);
      }
    }
    addPairedRows(indexes, groupedIndexes, 0, count);
    if (count > 0 && mayBeGrandTotal(0)) {
      addPairedRows(indexes, groupedIndexes, 1, count);
      indexes.set(0, !indexes.isEmpty());
    }
    if (count > 0 && mayBeGrandTotal(count - 1)) {
      addPairedRows(indexes, groupedIndexes, 0, count - 1);
      indexes.set(count - 1, !indexes.isEmpty());
    }
    return indexes.stream().mapToObj(lineNumbers::getLong).toList();
  }

  /** Rows, subtotals and a grand total each make a third of the sum. */
  private boolean mayBeGrandTotal(int index) {
    long amount = amounts.getLong(index);
    return 3 * amount == total && amounts.longStream().allMatch(other -> other <= amount);
  }

  private void addPairedRows(BitSet indexes, BitSet groupedIndexes, int fromIndex, int toIndex) {
    if (!groupedIndexes.isEmpty()) {
      addPairsOutsideGroups(indexes, groupedIndexes, fromIndex, toIndex);
    }
    if (IntStream.range(fromIndex + 1, toIndex)
        .anyMatch(index -> amounts.getLong(index) != amounts.getLong(fromIndex))) {
      addSubtotalsOfCompleteGrouping(indexes, fromIndex, toIndex);
    }
  }

  /**
   * Adds the subtotals if the whole range consists of groups, of any size, that end with theirs.
   * Amounts are positive, so there is at most one such division, whatever sums are coincidences.
   */
  private void addSubtotalsOfCompleteGrouping(BitSet indexes, int fromIndex, int toIndex) {
    long[] sumsBefore = computeSumsBefore();
    BitSet subtotalIndexes = new BitSet();
    int end = toIndex;
    while (end > fromIndex) {
      subtotalIndexes.set(end - 1);
      end = findGroupStart(sumsBefore, end - 1);
    }
    if (end == fromIndex) {
      indexes.or(subtotalIndexes);
    }
  }

  /** Returns the first of the rows whose subtotal is at {@code index}, or a negative number. */
  private int findGroupStart(long[] sumsBefore, int index) {
    return Arrays.binarySearch(sumsBefore, sumsBefore[index] - amounts.getLong(index));
  }

  private long[] computeSumsBefore() {
    long[] sumsBefore = new long[amounts.size() + 1];
    for (int index = 0; index < amounts.size(); index++) {
      sumsBefore[index + 1] = sumsBefore[index] + amounts.getLong(index);
    }
    return sumsBefore;
  }

  /**
   * Adds every second row of each run outside {@code groupedIndexes} that consists of groups of one
   * row and its subtotal.
   */
  private void addPairsOutsideGroups(
      BitSet indexes, BitSet groupedIndexes, int fromIndex, int toIndex) {
    int start = groupedIndexes.nextClearBit(fromIndex);
    while (start < toIndex) {
      int nextGroup = groupedIndexes.nextSetBit(start);
      int end = nextGroup < 0 ? toIndex : Math.min(nextGroup, toIndex);
      int[] secondIndexes =
          IntStream.iterate(start + 1, index -> index < end, index -> index + 2).toArray();
      if (2 * secondIndexes.length == end - start
          && IntStream.of(secondIndexes)
              .allMatch(index -> amounts.getLong(index) == amounts.getLong(index - 1))) {
        IntStream.of(secondIndexes).forEach(indexes::set);
      }
      start = groupedIndexes.nextClearBit(end);
    }
  }
}
