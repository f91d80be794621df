package org.offpay.simulator.schedule;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One data line of a contact file. {@code first} sorts before {@code second}. */
record ContactLine(Kind kind, double timeSeconds, String first, String second) {
  private static final Pattern TIME = Pattern.compile("\\d+([.,]\\d*)?(e[+-]?\\d+)?");
  private static final Pattern GROUPED_DIGITS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
  private static final Pattern INTEGER_ID = Pattern.compile("0*(\\d+?)([.,]0+)?");

  /** The line formats. */
  enum Kind {
    /** {@code t i j}: in contact for the 20 seconds up to {@code t}. */
    SAMPLE,
    /** {@code time CONN a b up}. */
    UP,
    /** {@code time CONN a b down}. */
    DOWN
  }

  static boolean isTime(String field) {
    return TIME.matcher(field).matches();
  }

  /** Parses lowercase {@code fields}. Columns after {@code t i j}, such as groups, are ignored. */
  static ContactLine parseFields(List<String> fields) {
    if (fields.size() < 3) {
      throw new IllegalArgumentException("expected 't i j' or 'time CONN a b up|down'");
    }
    String state = fields.size() < 5 ? "" : fields.get(4);
    if (!fields.get(1).equals("conn")) {
      if (state.equals("up") || state.equals("down")) {
        throw new IllegalArgumentException("the second field of an up or down line must be CONN");
      }
      return create(Kind.SAMPLE, fields.get(0), fields.get(1), fields.get(2));
    }
    Kind kind =
        switch (state) {
          case "up" -> Kind.UP;
          case "down" -> Kind.DOWN;
          default -> throw new IllegalArgumentException("the fifth field must be 'up' or 'down'");
        };
    return create(kind, fields.get(0), fields.get(2), fields.get(3));
  }

  ContactInterval toInterval(double startSeconds, double endSeconds) {
    return new ContactInterval(first, second, startSeconds, endSeconds);
  }

  private static ContactLine create(Kind kind, String time, String firstField, String secondField) {
    String first = normalizeId(firstField);
    String second = normalizeId(secondField);
    if (first.isEmpty() || second.isEmpty() || first.equals(second)) {
      throw new IllegalArgumentException("a contact needs two different ids");
    }
    double timeSeconds = parseTime(kind, time);
    return first.compareTo(second) < 0
        ? new ContactLine(kind, timeSeconds, first, second)
        : create(kind, time, second, first);
  }

  private static double parseTime(Kind kind, String time) {
    if (!isTime(time)) {
      throw new IllegalArgumentException("the time must be a non-negative number of seconds");
    }
    if (GROUPED_DIGITS.matcher(time).matches() && (kind == Kind.SAMPLE || time.contains(","))) {
      throw new IllegalArgumentException(
          "the time " + time + " is ambiguous: write it without a thousands separator");
    }
    return Double.parseDouble(time.replace(',', '.'));
  }

  /** Spreadsheets and data frames write the id 7 as 007 or 7.0. */
  private static String normalizeId(String field) {
    Matcher matcher = INTEGER_ID.matcher(field);
    return matcher.matches() ? matcher.group(1) : field;
  }
}
