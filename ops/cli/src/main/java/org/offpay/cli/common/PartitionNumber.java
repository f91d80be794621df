package org.offpay.cli.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The value of {@code --partition I/N}: one of the processes that share a run. */
public record PartitionNumber(int index, int count) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,5})/(\\d{1,5})");

  /** Parses {@code I/N}. */
  public static final class Converter implements ITypeConverter<PartitionNumber> {
    @Override
    public PartitionNumber convert(String text) {
      Matcher fields = SYNTAX.matcher(text);
      if (!fields.matches()) {
        throw new TypeConversionException("expected I/N, such as 0/4, got '" + text + "'");
      }
      return new PartitionNumber(
          Integer.parseInt(fields.group(1)), Integer.parseInt(fields.group(2)));
    }
  }
}
