package org.offpay.api;

import java.util.regex.Pattern;

/** Cells for CSV files that spreadsheets open. */
public final class CsvText {
  public static final String LINE_END = "\r\n";
  private static final Pattern FORMULA_START = Pattern.compile("\\s*[=+\\-@]");

  private CsvText() {}

  /** Quotes {@code text}, with a leading apostrophe if a spreadsheet would evaluate it. */
  public static String quoteText(String text) {
    String guard = FORMULA_START.matcher(text).lookingAt() ? "'" : "";
    return '"' + guard + text.replace("\"", "\"\"") + '"';
  }
}
