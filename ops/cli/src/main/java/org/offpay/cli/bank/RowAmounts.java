package org.offpay.cli.bank;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/**
 * The positive amounts of a file in order. Finds rows of totals by arithmetic; a label alone is no
 * evidence.
 */
final class RowAmounts {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(?iU)\\b((sub|grand)?tota(l|ls|le|al)|sum|suma|somme|(zwischen|gesamt)?summe|gesamt|(gesamt|teil)?ergebnis|итого)\\b|[合小総总][計计]");

  /** Two amounts add up to the next one too often by chance. */
  private static final int MIN_UNLABELLED_ROW_COUNT = 3;

  private final BitSet labelledIndexes = new BitSet();
  private final LongList lineNumbers = new LongArrayList();
  private final LongList amounts = new LongArrayList();
  private final UnlabelledSubtotals unlabelledSubtotals = new UnlabelledSubtotals();
  private long total;

  static boolean isTotalLabel(String cell) {
    return TOTAL_LABEL.matcher(cell.replace('_', ' ')).find();
  }

  void addRow(long lineNumber, long amount, String reference, boolean hasTotalLabel) {
    if (amount > 0) {
      labelledIndexes.set(amounts.size(), hasTotalLabel);
      lineNumbers.add(lineNumber);
      unlabelledSubtotals.addReference(reference);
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
    indexes.addAll(findLabelledSums());
    indexes.addAll(findRunningTotals());
    unlabelledSubtotals.findIndexes(amounts).stream().forEach(indexes::add);
    return indexes.stream().map(lineNumbers::getLong).toList();
  }

  /** Returns the labelled rows that equal the sum of unlabelled rows directly above or below. */
  private List<Integer> findLabelledSums() {
    long[] sumsBefore = new long[amounts.size() + 1];
    for (int index = 0; index < amounts.size(); index++) {
      sumsBefore[index + 1] =
          sumsBefore[index] + (labelledIndexes.get(index) ? 0 : amounts.getLong(index));
    }
    return labelledIndexes.stream()
        .filter(
            index ->
                Arrays.binarySearch(sumsBefore, sumsBefore[index] - amounts.getLong(index)) >= 0
                    || Arrays.binarySearch(sumsBefore, sumsBefore[index] + amounts.getLong(index))
                        >= 0)
        .boxed()
        .toList();
  }

  /** Returns the rows that are the total of all rows above them, with the subtotals among those. */
  private List<Integer> findRunningTotals() {
    List<Integer> candidates = new IntArrayList();
    int confirmedCount = 0;
    // A candidate replaces the rows that it sums, so these are the prefix sums without subtotals.
    long[] sums = new long[amounts.size() + 1];
    int depth = 0;
    for (int index = 0; index < amounts.size(); index++) {
      long amount = amounts.getLong(index);
      int groupStart = Arrays.binarySearch(sums, 0, Math.max(0, depth - 1), sums[depth] - amount);
      if (groupStart >= 0) {
        depth = groupStart;
        candidates.add(index);
        if (groupStart == 0 && index >= MIN_UNLABELLED_ROW_COUNT) {
          confirmedCount = candidates.size();
        }
      }
      sums[depth + 1] = sums[depth] + amount;
      depth++;
    }
    return candidates.subList(0, confirmedCount);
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
