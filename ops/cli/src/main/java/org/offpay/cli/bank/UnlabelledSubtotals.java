package org.offpay.cli.bank;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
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
    indexes.or(findDistinctForms(sums, textForms));
    indexes.or(findDistinctForms(sums, digitForms));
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

  /** Returns the rows of each form whose every row sums rows that share another form. */
  private static BitSet findDistinctForms(List<Sum> sums, IntList forms) {
    int[] runStarts = new int[forms.size()];
    for (int index = 1; index < runStarts.length; index++) {
      runStarts[index] =
          forms.getInt(index) == forms.getInt(index - 1) ? runStarts[index - 1] : index;
    }
    BitSet indexes = new BitSet();
    for (Sum sum : sums) {
      if (runStarts[sum.toIndex() - 1] <= sum.fromIndex()
          && forms.getInt(sum.index()) != forms.getInt(sum.fromIndex())) {
        indexes.set(sum.index());
      }
    }
    IntSet exclusiveForms = new IntOpenHashSet(indexes.stream().map(forms::getInt).toArray());
    for (int index = indexes.nextClearBit(0);
        index < forms.size();
        index = indexes.nextClearBit(index + 1)) {
      exclusiveForms.remove(forms.getInt(index));
    }
    for (int index : indexes.stream().toArray()) {
      indexes.set(index, exclusiveForms.contains(forms.getInt(index)));
    }
    return indexes;
  }
}
