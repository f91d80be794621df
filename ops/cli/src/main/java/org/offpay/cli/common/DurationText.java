package org.offpay.cli.common;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts between milliseconds and durations such as {@code 90s} or {@code 7d}. */
public final class DurationText implements ITypeConverter<Long> {
  private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,9}) ?([a-z]+)");
  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("m", 60_000),
          new Unit("s", 1_000),
          new Unit("ms", 1));

  private record Unit(String suffix, long millis) {}

  @Override
  public Long convert(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    for (Unit unit : UNITS) {
      if (matcher.matches() && matcher.group(2).equals(unit.suffix())) {
        return Long.parseLong(matcher.group(1)) * unit.millis();
      }
    }
    throw new TypeConversionException(
        "'" + text + "' must be an integer followed by d, h, m, s or ms");
  }

  /** Returns {@code millis} in the largest unit that divides it. */
  public static String formatMillis(long millis) {
    Unit unit =
        UNITS.stream()
            .filter(candidate -> millis % candidate.millis() == 0)
            .findFirst()
            .orElseThrow();
    return millis / unit.millis() + unit.suffix();
  }
}
