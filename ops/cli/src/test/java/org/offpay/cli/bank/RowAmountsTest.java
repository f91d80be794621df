package org.offpay.cli.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    "20 10 10 7 7, 1 4",
    "10 10 20 7 7 27, 3 5 6",
    "27 10 10 20 7 7, 1 4 6",
    "5 5 7 7 12, 2 4 5",
    "10 20 5 35 7 42, 4 6",
    "7 10 20 5 35 42, 5 6",
    "10 20 5 35 7, 4",
    "100, ''",
    "0 0, ''",
    "100 100 100, ''",
    "100 100 100 100, ''",
    "100 100 100 100 100, ''",
    "50 50 100 30, ''"
  })
  void findLinesWithTotals_amounts_returnsTotalsOnly(String amounts, String expectedLines) {
    assertThat(findLines(parseNumbers(amounts))).isEqualTo(parseNumbers(expectedLines));
  }

  @Property(seed = "1", tries = 300)
  void findLinesWithTotals_groupedReport_findsEveryTotal(
      @ForAll @Size(min = 1, max = 6)
          List<@Size(min = 2, max = 6) List<@LongRange(min = 1, max = 9) Long>> groups,
      @ForAll boolean hasGrandTotal) {
    List<Long> amounts = new ArrayList<>();
    List<Long> expectedLines = new ArrayList<>();
    for (List<Long> group : groups) {
      amounts.addAll(group);
      amounts.add(group.stream().mapToLong(Long::longValue).sum());
      expectedLines.add((long) amounts.size());
    }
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
    "subtotal_c0, 30, 4",
    "c0 Ergebnis, 30, 4",
    "Total, 31, ''",
    "TotalEnergies, 30, ''"
  })
  void findLinesWithTotals_labelledRow_needsLabelAndSum(
      String label, long amount, String expectedLines) {
    RowAmounts rows = new RowAmounts();
    rows.addRow(1, 7, "d-1", false);
    rows.addRow(2, 10, "d-1", false);
    rows.addRow(3, 20, "d-1", false);
    rows.addRow(4, amount, "d-1", RowAmounts.isTotalLabel(label));
    rows.addRow(5, 9, "d-1", false);
    assertThat(rows.findLinesWithTotals()).isEqualTo(parseNumbers(expectedLines));
  }

  @ParameterizedTest
  @CsvSource({
    "70 10 20 30 90, d-1 d-2 d-3 Celkem d-4, 4",
    "70 30 10 20 90, d-1 Razem-2 d-3 d-4 d-5, 2",
    "70 10 20 30 90, 1a 2bc e3 Yhteensä f4, 4",
    "70 10 20 30 5 6 11 90, d-1 d-2 d-3 Toplam-A d-4 d-5 Toplam-B d-6, 4 7",
    "70 10 20 30 5 5 90, d-1 d-2 d-3 Celkem-1 d-4 Celkem-2 d-5, 4 6",
    "70 10 20 30 2 6 8 9 4 90, d-1 d-2 d-3 Celkem-1 d-4 d-5 Celkem-2 d-6 Celkem-3 d-7, 4 7",
    "7011 1037 2099 3136 9003, ann ben cid Celkem dan, 4",
    "70 10 20 30 90, d-1 d-2 d-3 d-4 d-5, ''",
    "70 10 20 30 90, ann ben cid dan eve, ''",
    "70 10 20 30 90, atm-1 atm-2 atm-3 cash-1 cash-2, ''",
    "7011 999 999 1998 9003, d-1 d-2 d-3 d-4 d-5, ''"
  })
  void findLinesWithTotals_sumAmongOtherRows_needsADistinctReferenceOrVariedAmounts(
      String amounts, String references, String expectedLines) {
    RowAmounts rows = new RowAmounts();
    List<Long> values = parseNumbers(amounts);
    for (int index = 0; index < values.size(); index++) {
      rows.addRow(index + 1, values.get(index), references.split(" ", -1)[index], false);
    }

    assertThat(rows.findLinesWithTotals()).isEqualTo(parseNumbers(expectedLines));
  }

  private static List<Long> findLines(List<Long> amounts) {
    RowAmounts rows = new RowAmounts();
    for (int index = 0; index < amounts.size(); index++) {
      rows.addRow(index + 1, amounts.get(index), "d-1", false);
    }
    return rows.findLinesWithTotals();
  }

  private static List<Long> parseNumbers(String text) {
    return text.isEmpty() ? List.of() : Arrays.stream(text.split(" ")).map(Long::valueOf).toList();
  }
}
