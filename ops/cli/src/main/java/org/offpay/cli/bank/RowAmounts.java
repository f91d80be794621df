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
    long[] sumsBefore = new long[count + 1];
    for (int index = 0; index < count; index++) {
      sumsBefore[index + 1] = sumsBefore[index] + amounts.getLong(index);
    }
    BitSet indexes = new BitSet();
    for (int index = 0; index < count; index++) {
      long amount = amounts.getLong(index);
      // Many files credit everyone the same, so an equal neighbour alone is no evidence.
      int minRowCount = labelledIndexes.get(index) ? 1 : 2;
      int start = Arrays.binarySearch(sumsBefore, sumsBefore[index] - amount);
      int end = Arrays.binarySearch(sumsBefore, sumsBefore[index + 1] + amount);
      indexes.set(
          index,
          2 * amount == total
              || (start >= 0 && index - start >= minRowCount)
              || end - (index + 1) >= minRowCount);
    }
    addPairedRows(indexes, 0, count);
    // Rows, subtotals and a grand total each make a third of the sum.
    if (count > 0 && 3 * amounts.getLong(0) == total) {
      addPairedRows(indexes, 1, count);
    }
    if (count > 0 && 3 * amounts.getLong(count - 1) == total) {
      addPairedRows(indexes, 0, count - 1);
    }
    return indexes.stream().mapToObj(lineNumbers::getLong).toList();
  }

  /**
   * Adds every second row if the range consists of differing groups of one row and its subtotal.
   */
  private void addPairedRows(BitSet indexes, int fromIndex, int toIndex) {
    int[] secondIndexes =
        IntStream.iterate(fromIndex + 1, index -> index < toIndex, index -> index + 2).toArray();
    if (2 * secondIndexes.length == toIndex - fromIndex
        && IntStream.of(secondIndexes)
            .allMatch(index -> amounts.getLong(index) == amounts.getLong(index - 1))
        && IntStream.of(secondIndexes)
            .anyMatch(index -> amounts.getLong(index) != amounts.getLong(fromIndex))) {
      IntStream.of(secondIndexes).forEach(indexes::set);
    }
  }
}
