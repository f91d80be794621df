package org.offpay.localcluster.process;

import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A set of CPUs in the syntax of {@code taskset --cpu-list}, such as {@code 0-7,16}. */
public record CpuList(String text, int cpuCount) {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  public static CpuList parse(String text) {
    String compactText = text.replaceAll("\\s*([,-])\\s*", "$1").strip();
    BitSet cpus = new BitSet();
    for (String item : compactText.split(",", -1)) {
      Matcher range = RANGE.matcher(item);
      if (!range.matches()) {
        throw new IllegalArgumentException("CPU list '" + text + "' must have the form 0-7,16");
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (last < first) {
        throw new IllegalArgumentException("CPU range '" + item + "' ends before it starts");
      }
      cpus.set(first, last + 1);
    }
    return new CpuList(compactText, cpus.cardinality());
  }
}
