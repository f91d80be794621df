package org.offpay.cli.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowAmountsTest {
  @ParameterizedTest
  @CsvSource({
    "100 50 150, 3",
    "150 100 50, 1",
    "100 150 0 50, 2",
    "100 100, 1 2",
    "10 10 20 7 7, 3 5",
    "20 10 10 7 7, 1 5",
    "10 10 20 7 7 27, 3 5 6",
    "27 10 10 20 7 7, 1 4 6",
    "5 5 7 7, 2 4",
    "5 5 10 10 7 7, 2 3 4 6",
    "5 5 10 10 7 7 1 2 3, 2 3 4 6 9",
    "7 7 10 20 30 9 9 4 8 12, 2 5 7 10",
    "5 5 7 7 12, 2 4 5",
    "12 5 5 7 7, 1 3 5",
    "10 20 5 35 7 42, 4 6",
    "7 10 20 5 35 42, 5",
    "70 10 20 30 90, 4",
    "70 30 10 20 90, 2",
    "10 20 30 50 10 20 10 50, 3 4",
    "10 20 5 35 7, 4",
    "100, ''",
    "0 0, ''",
    "100 100 100, ''",
    "100 100 100 100, ''",
    "100 100 100 100 100, ''",
    "50 50 100 30, 3",
    "50 50 70 30, ''"
  })
  void findLinesWithTotals_amounts_returnsEveryPossibleTotal(String amounts, String expectedLines) {
    assertThat(findLines(parseNumbers(amounts))).isEqualTo(parseNumbers(expectedLines));
  }

  @Property(seed = "1", tries = 3000)
  void findLinesWithTotals_groupedReport_findsEveryTotal(
      @ForAll @Size(min = 1, max = 6)
          List<@Size(min = 1, max = 6) List<@LongRange(min = 1, max = 9) Long>> groups,
      @ForAll boolean hasGrandTotal) {
    List<Long> amounts = new ArrayList<>();
    List<Long> expectedLines = new ArrayList<>();
    for (List<Long> group : groups) {
      amounts.addAll(group);
      amounts.add(group.stream().mapToLong(Long::longValue).sum());
      expectedLines.add((long) amounts.size());
    }
    // Equal rows that each have a subtotal cannot be told from a file that credits all the same.
    Assume.that(amounts.stream().distinct().count() > 1);
    if (hasGrandTotal) {
      amounts.add(amounts.stream().mapToLong(Long::longValue).sum() / 2);
      expectedLines.add((long) amounts.size());
    }
    assertThat(findLines(amounts)).containsAll(expectedLines);
  }

  @ParameterizedTest
  @CsvSource({
    "Subtotal north, 30, 4",
    "SUMME, 9, 4",
    "Cafe, 9, ''",
    "subtotal_c0, 20, 4",
    "c0 Ergebnis, 20, 4",
    "Total, 31, ''",
    "TotalEnergies, 9, ''"
  })
  void findLinesWithTotals_subtotalOfOneRow_needsALabel(
      String label, long amount, String expectedLines) {
    RowAmounts rows = new RowAmounts();
    rows.addRow(1, 7, false);
    rows.addRow(2, 10, false);
    rows.addRow(3, 20, false);
    rows.addRow(4, amount, RowAmounts.isTotalLabel(label));
    rows.addRow(5, 9, false);
    assertThat(rows.findLinesWithTotals()).isEqualTo(parseNumbers(expectedLines));
  }

  private static List<Long> findLines(List<Long> amounts) {
    RowAmounts rows = new RowAmounts();
    for (int index = 0; index < amounts.size(); index++) {
      rows.addRow(index + 1, amounts.get(index), false);
    }
    return rows.findLinesWithTotals();
  }

  private static List<Long> parseNumbers(String text) {
    return text.isEmpty() ? List.of() : Arrays.stream(text.split(" ")).map(Long::valueOf).toList();
  }
}
