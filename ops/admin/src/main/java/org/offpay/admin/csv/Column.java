package org.offpay.admin.csv;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A column that is found by its header, whatever the letter case, spaces and punctuation. */
public record Column(String name, boolean isRequired, List<String> aliases) {
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");

  public static Column required(String name, String... aliases) {
    return new Column(name, true, List.of(aliases));
  }

  public static Column optional(String name, String... aliases) {
    return new Column(name, false, List.of(aliases));
  }

  boolean matchesHeader(String header) {
    return Stream.concat(Stream.of(name), aliases.stream())
        .map(Column::normalizeHeader)
        .anyMatch(normalizeHeader(header)::equals);
  }

  static String normalizeHeader(String header) {
    return IGNORED_CHARACTERS.matcher(header).replaceAll("").toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return name;
  }
}
