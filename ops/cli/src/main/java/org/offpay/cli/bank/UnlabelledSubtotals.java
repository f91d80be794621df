package org.offpay.cli.bank;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds subtotals among other rows without knowing their labels. Real rows often sum their
 * neighbours by chance, so such a row counts only if its reference has a form that no other kind of
 * row has, or if the amounts are too varied for a coincidence.
 */
final class UnlabelledSubtotals {
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Bounds the estimated share of files without subtotals that are refused by chance. */
  private static final double MAX_COINCIDENCE_PROBABILITY = 0.02;

  /** Two forms of each row's reference: its text without numbers, and whether it has any. */
  private final IntList textForms = new IntArrayList();

  private final IntList digitForms = new IntArrayList();

  /**
   * The rows from {@code fromIndex} to before {@code toIndex} add up to the adjacent row {@code
   * index}.
   */
  private record Sum(int index, int fromIndex, int toIndex) {}

  void addReference(String reference) {
    String text = DIGITS.matcher(reference).replaceAll("#");
    textForms.add(text.hashCode());
    digitForms.add(text.equals(reference) ? 0 : 1);
  }

  /** {@code amounts} are positive, one for each reference. */
  BitSet findIndexes(LongList amounts) {
    List<Sum> sums = listSums(amounts);
    BitSet indexes = new BitSet();
    for (Sum sum : sums) {
      if (isImprobable(sum, amounts)) {
        indexes.set(sum.index());
      }
    }
    indexes.or(findDistinctForms(sums, textForms, amounts));
    indexes.or(findDistinctForms(sums, digitForms, amounts));
    return indexes;
  }

  private static List<Sum> listSums(LongList amounts) {
    long[] sumsBefore = new long[amounts.size() + 1];
    for (int index = 0; index < amounts.size(); index++) {
      sumsBefore[index + 1] = sumsBefore[index] + amounts.getLong(index);
    }
    List<Sum> sums = new ArrayList<>();
    for (int index = 0; index < amounts.size(); index++) {
      int start = Arrays.binarySearch(sumsBefore, sumsBefore[index] - amounts.getLong(index));
      if (start >= 0 && index - start >= 2) {
        sums.add(new Sum(index, start, index));
      }
      int end = Arrays.binarySearch(sumsBefore, sumsBefore[index + 1] + amounts.getLong(index));
      if (end - (index + 1) >= 2) {
        sums.add(new Sum(index, index + 1, end));
      }
    }
    return sums;
  }

  /**
   * An unrelated amount meets a partial sum about once in (mean amount / common divisor) attempts,
   * and each row makes two.
   */
  private static boolean isImprobable(Sum sum, LongList amounts) {
    long total = amounts.getLong(sum.index());
    BigInteger divisor =
        BigInteger.valueOf(total)
            .gcd(BigInteger.valueOf(amounts.getLong(sum.fromIndex())))
            .gcd(BigInteger.valueOf(amounts.getLong(sum.toIndex() - 1)));
    double mean = (double) total / (sum.toIndex() - sum.fromIndex());
    return 2.0 * amounts.size() * divisor.longValue() / mean <= MAX_COINCIDENCE_PROBABILITY;
  }

  /**
   * Returns the sums that have a form of subtotals: one of which more rows sum rows of a single
   * other form than sum nothing.
   */
  private static BitSet findDistinctForms(List<Sum> sums, IntList forms, LongList amounts) {
    int[] runStarts = new int[forms.size()];
    BitSet sumIndexes = new BitSet();
    for (int index = 1; index < runStarts.length; index++) {
      boolean hasSameForm = forms.getInt(index) == forms.getInt(index - 1);
      runStarts[index] = hasSameForm ? runStarts[index - 1] : index;
      if (!hasSameForm && amounts.getLong(index) == amounts.getLong(index - 1)) {
        // Either may be the subtotal of a group of one row.
        sumIndexes.set(index - 1, index + 1);
      }
    }
    BitSet evidenceIndexes = new BitSet();
    for (Sum sum : sums) {
      sumIndexes.set(sum.index());
      if (runStarts[sum.toIndex() - 1] <= sum.fromIndex()
          && forms.getInt(sum.index()) != forms.getInt(sum.fromIndex())) {
        evidenceIndexes.set(sum.index());
      }
    }
    Int2IntOpenHashMap scoresByForm = new Int2IntOpenHashMap();
    evidenceIndexes.stream().forEach(index -> scoresByForm.addTo(forms.getInt(index), 1));
    for (int index = 0; index < forms.size(); index++) {
      if (!sumIndexes.get(index) && scoresByForm.containsKey(forms.getInt(index))) {
        scoresByForm.addTo(forms.getInt(index), -1);
      }
    }
    BitSet indexes = new BitSet();
    sumIndexes.stream()
        .filter(index -> scoresByForm.get(forms.getInt(index)) > 0)
        .forEach(indexes::set);
    return indexes;
  }
}
