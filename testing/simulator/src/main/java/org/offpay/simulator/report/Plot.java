package org.offpay.simulator.report;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/** A line with the area under it, as inline SVG. Both axes are linear and start at zero. */
record Plot(String title, String xLabel, String yLabel, List<Point> points) {
  private static final int LEFT = 64;
  private static final int RIGHT = 456;
  private static final int TOP = 12;
  private static final int BOTTOM = 216;
  private static final int MAX_TICK_COUNT = 6;
  private static final int QUANTILE_COUNT = 200;

  record Point(double x, double y) {}

  /** Returns a cumulative distribution, without its top 0.5%, which would flatten the rest. */
  static Plot ofQuantiles(
      String title, String xLabel, String population, DoubleUnaryOperator quantile) {
    List<Point> points =
        IntStream.range(0, QUANTILE_COUNT)
            .mapToDouble(index -> (double) index / QUANTILE_COUNT)
            .mapToObj(fraction -> new Point(quantile.applyAsDouble(fraction), 100 * fraction))
            .toList();
    return new Plot(title, xLabel, "cumulative % of " + population, points);
  }

  /** Returns a step function with {@code values[i]} from {@code i} to {@code i + 1}. */
  static Plot ofSteps(String title, String xLabel, String yLabel, long[] values) {
    List<Point> points = new ArrayList<>(List.of(new Point(0, 0)));
    for (int index = 0; index < values.length; index++) {
      points.add(new Point(index, (double) values[index]));
      points.add(new Point(index + 1, (double) values[index]));
    }
    return new Plot(title, xLabel, yLabel, points);
  }

  String renderHtml() {
    Axis xAxis =
        Axis.fitValues(points.stream().mapToDouble(Point::x).max().orElseThrow(), LEFT, RIGHT);
    Axis yAxis =
        Axis.fitValues(points.stream().mapToDouble(Point::y).max().orElseThrow(), BOTTOM, TOP);
    String line =
        points.stream()
            .map(point -> xAxis.toPixel(point.x()) + "," + yAxis.toPixel(point.y()))
            .collect(joining(" "));
    String corner = xAxis.toPixel(points.get(points.size() - 1).x()) + "," + BOTTOM;
    String ticks =
        xAxis.renderTicks(
                "<path d='M%1$s 12V216'/><text x='%1$s' y='232' text-anchor='middle'>%2$s</text>")
            + yAxis.renderTicks(
                "<path d='M64 %1$sH456'/><text x='58' y='%1$s' dy='4' text-anchor='end'>%2$s</text>");
    return """
        <figure><figcaption>%1$s</figcaption><svg viewBox='0 0 480 256' role='img' aria-label='%1$s'>
        %2$s<polygon points='%3$s %4$s'/><polyline points='%3$s'/>
        <text x='260' y='251' text-anchor='middle'>%5$s</text>
        <text transform='translate(11 114) rotate(-90)' text-anchor='middle'>%6$s</text>
        </svg></figure>
        """
        .formatted(title, ticks, line, corner, xLabel, yLabel);
  }

  private record Axis(double tickStep, int stepCount, int startPixel, int endPixel) {
    /**
     * Returns an axis up to at least {@code maxValue}, in steps of 1, 2 or 5 times a power of ten.
     */
    static Axis fitValues(double maxValue, int startPixel, int endPixel) {
      double range = Math.max(maxValue, 1);
      double magnitude = Math.pow(10, Math.floor(Math.log10(range / MAX_TICK_COUNT)));
      double step =
          IntStream.of(1, 2, 5, 10, 20)
              .mapToDouble(factor -> factor * magnitude)
              .filter(candidate -> candidate * MAX_TICK_COUNT >= range)
              .findFirst()
              .orElseThrow();
      return new Axis(step, (int) Math.ceil(range / step), startPixel, endPixel);
    }

    double toPixel(double value) {
      return Math.round(
              10 * (startPixel + value / (tickStep * stepCount) * (endPixel - startPixel)))
          / 10.0;
    }

    /** {@code template} takes a tick's pixel position and its label. */
    String renderTicks(String template) {
      return IntStream.rangeClosed(0, stepCount)
          .mapToDouble(index -> index * tickStep)
          .mapToObj(
              value ->
                  template.formatted(
                      toPixel(value),
                      new BigDecimal(value, MathContext.DECIMAL32)
                          .stripTrailingZeros()
                          .toPlainString()))
          .collect(joining());
    }
  }
}
