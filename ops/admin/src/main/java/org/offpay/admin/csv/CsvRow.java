package org.offpay.admin.csv;

import static java.util.Objects.requireNonNull;

import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.offpay.api.Validation;

/** A non-empty row below the header. */
public record CsvRow(
    long lineNumber,
    List<String> cells,
    boolean followsEmptyRow,
    Map<String, Integer> indexesByColumn,
    List<String> headers,
    PaddingRule paddingRule) {
  private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");
  private static final Pattern FORMULA_ERROR = Pattern.compile("#(N/A|[A-Z/0]+[!?])");

  /** Returns the trimmed text in NFC; empty if the file or the row lacks the column. */
  public String getCell(Column column) {
    Integer index = indexesByColumn.get(column.name());
    return index == null || index >= cells.size()
        ? ""
        : Normalizer.normalize(stripSpaces(cells.get(index)), Normalizer.Form.NFC);
  }

  /**
   * Returns a cell that identifies something, not normalized, unless a spreadsheet has evidently
   * generated it.
   */
  public String getIdentifier(Column column) {
    String text = getCell(column).isEmpty() ? "" : applyPaddingRule(column);
    Validation.checkReference(column.name(), text);
    refuseMatch(
        ROUNDED_NUMBER, column, text, "was rounded by a spreadsheet; format the column as text");
    refuseMatch(FORMULA_ERROR, column, text, "is a formula error");
    return text;
  }

  private String applyPaddingRule(Column column) {
    int index = requireNonNull(indexesByColumn.get(column.name()));
    String cell = cells.get(index);
    String trimmed = stripSpaces(cell);
    if (cell.equals(trimmed)) {
      return cell;
    }
    if (paddingRule == PaddingRule.KEEP) {
      return removeSeparatorSpacing(index);
    }
    if (paddingRule == PaddingRule.TRIM || hasSeparatorSpacing(cell, headers.get(index))) {
      return trimmed;
    }
    throw new IllegalArgumentException(
        "%s '%s' has spaces around it. Pass --padded-references keep if the bank's systems send it so, and --padded-references trim if not"
            .formatted(column, Validation.abbreviate(cell)));
  }

  /** Removes the single spaces that the header shows to be part of the separators. */
  private String removeSeparatorSpacing(int index) {
    String cell = cells.get(index);
    boolean hasLeadingSpace = followsOneSpace(index) && cell.startsWith(" ");
    boolean hasTrailingSpace =
        followsOneSpace(index + 1) && headers.get(index).matches(".*\\S ") && cell.endsWith(" ");
    return cell.substring(hasLeadingSpace ? 1 : 0, cell.length() - (hasTrailingSpace ? 1 : 0));
  }

  private boolean followsOneSpace(int index) {
    return index > 0 && index < headers.size() && headers.get(index).matches(" \\S.*");
  }

  /** Recognizes {@code a, b, c}: single spaces beside the separators, as in the header. */
  private static boolean hasSeparatorSpacing(String cell, String header) {
    int start = isSpace(header.charAt(0)) ? 1 : 0;
    int end = cell.length() - (isSpace(header.charAt(header.length() - 1)) ? 1 : 0);
    return cell.substring(start, end).equals(stripSpaces(cell));
  }

  private static void refuseMatch(Pattern pattern, Column column, String text, String reason) {
    if (pattern.matcher(stripSpaces(text)).matches()) {
      throw new IllegalArgumentException(column + " '" + text + "' " + reason);
    }
  }

  /** As {@link String#strip}, but also for non-breaking spaces. */
  static String stripSpaces(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isSpace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }
}
