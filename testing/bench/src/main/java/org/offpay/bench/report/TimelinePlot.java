package org.offpay.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.HistoryWriter;
import org.offpay.bench.report.TrafficFigures.Second;

/** Plots the offered load, the settlement rate and the p99 by second, in ASCII. */
final class TimelinePlot {
  private static final int MAX_COLUMN_COUNT = 80;
  private static final int RATE_ROW_COUNT = 4;
  private static final int COLUMNS_PER_TICK = 10;
  private static final List<Integer> LATENCY_ROW_MILLIS =
      List.of(10_000, 5_000, 2_000, 1_000, 500, 250, 100);

  private final Report report;
  private final List<Second> timeline;
  private final int secondsPerColumn;
  private final int columnCount;
  private final StringBuilder text = new StringBuilder();

  TimelinePlot(Report report) {
    this.report = report;
    timeline = report.traffic().timeline();
    secondsPerColumn = (timeline.size() + MAX_COLUMN_COUNT - 1) / MAX_COLUMN_COUNT;
    columnCount = (timeline.size() + secondsPerColumn - 1) / secondsPerColumn;
  }

  /** A column of several seconds has their mean rates and their highest p99. */
  String formatPlot() {
    addRatePanel("uploads offered/s", Second::uploadCount);
    addRatePanel("payments settled/s", Second::settledCount);
    boolean hasPhones = report.traffic().phoneLatencyMs().count() > 0;
    text.append(hasPhones ? "  phones' p99\n" : "  uploads' p99\n");
    for (int millis : LATENCY_ROW_MILLIS) {
      addRow(
          "> " + millis + " ms",
          column ->
              streamColumn(column)
                      .anyMatch(
                          second ->
                              (hasPhones ? second.phoneP99Millis() : second.p99Millis()) > millis)
                  ? '#'
                  : ' ');
    }
    if (!report.faults().isEmpty()) {
      addRow("fault", this::getFaultMark);
    }
    text.append("      second  ");
    for (int column = 0; column < columnCount; column += COLUMNS_PER_TICK) {
      text.append(
          String.format(Locale.ROOT, "%-" + COLUMNS_PER_TICK + "d", column * secondsPerColumn));
    }
    return text.toString().stripTrailing() + "\n";
  }

  private void addRatePanel(String title, ToLongFunction<Second> getter) {
    double[] rates =
        IntStream.range(0, columnCount)
            .mapToDouble(column -> streamColumn(column).mapToLong(getter).average().orElse(0))
            .toArray();
    double rowRate = Math.max(1, Arrays.stream(rates).max().orElse(0) / RATE_ROW_COUNT);
    text.append("  ").append(title).append('\n');
    for (int row = RATE_ROW_COUNT; row > 0; row--) {
      double bottomRate = (row - 1) * rowRate;
      addRow(
          String.format(Locale.ROOT, "%,.0f", row * rowRate),
          column ->
              rates[column] > bottomRate + rowRate * 2 / 3
                  ? '#'
                  : rates[column] > bottomRate + rowRate / 6 ? '.' : ' ');
    }
  }

  /** Marks a fault with x, and the time until its servers had caught up with r. */
  private char getFaultMark(int column) {
    long micros =
        HistoryWriter.LOAD_START_MICROS + HistoryClock.toMicros((column + 0.5) * secondsPerColumn);
    char mark = ' ';
    for (Report.FaultFigures fault : report.faults()) {
      for (Report.FaultPeriod period : fault.servers()) {
        if (micros >= period.startUs() && micros < period.endUs()) {
          return 'x';
        }
        if (micros >= period.endUs()
            && micros < period.endUs() + HistoryClock.toMicros(fault.recoveredAfterSeconds())) {
          mark = 'r';
        }
      }
    }
    return mark;
  }

  private Stream<Second> streamColumn(int column) {
    return timeline.stream().skip((long) column * secondsPerColumn).limit(secondsPerColumn);
  }

  private void addRow(String label, IntFunction<Character> markOfColumn) {
    StringBuilder row = new StringBuilder(String.format(Locale.ROOT, "%12s |", label));
    IntStream.range(0, columnCount).mapToObj(markOfColumn).forEach(row::append);
    text.append(row.toString().stripTrailing()).append('\n');
  }
}
