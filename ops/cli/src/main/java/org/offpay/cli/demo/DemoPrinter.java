package org.offpay.cli.demo;

import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.offpay.cli.common.TextTable;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;

/** Prints the demo's numbered steps, in color on a terminal. */
final class DemoPrinter {
  private static final String INDENT = "   ";

  private final PrintWriter output;
  private final Ansi ansi;
  private int stepCount;

  DemoPrinter(CommandLine commandLine) {
    output = commandLine.getOut();
    ansi = commandLine.getColorScheme().ansi();
  }

  void printStep(String title) {
    stepCount++;
    output.println((stepCount == 1 ? "" : "\n") + applyStyle("bold", stepCount + ". " + title));
  }

  @FormatMethod
  void printLine(String format, Object... arguments) {
    output.println(INDENT + String.format(Locale.ROOT, format, arguments));
  }

  void printFault(String description) {
    output.println(INDENT + applyStyle("yellow", description));
  }

  void printTable(TextTable table) {
    List<String> lines = table.toString().lines().toList();
    output.println("\n" + INDENT + "  " + applyStyle("faint", lines.get(0)));
    lines.stream().skip(1).forEach(line -> output.println(INDENT + "  " + line));
    output.println();
  }

  /** Prints a claim that holds, or throws. */
  @FormatMethod
  void printCheck(boolean holds, String format, Object... arguments) {
    String claim = String.format(Locale.ROOT, format, arguments);
    if (!holds) {
      throw new IllegalStateException("check failed: " + claim);
    }
    output.println(INDENT + applyStyle("green", "✓") + " " + claim);
  }

  void printConclusion(String text) {
    output.println("\n" + text);
  }

  private String applyStyle(String style, String text) {
    return ansi.string("@|" + style + " " + text + "|@");
  }
}
