package org.offpay.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import org.offpay.api.ApiJson;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option: a command's result as text or as one JSON value. */
public final class OutputOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  /**
   * Prints {@code value} in the JSON encoding of the API under {@code --json}, else {@code text}.
   */
  public void printResult(Object value, Object text) {
    PrintWriter output = command.commandLine().getOut();
    output.println(json ? ApiJson.toTree(value).toPrettyString() : text.toString().stripTrailing());
    output.flush();
  }

  /** As {@link #printResult}, for a command with many results: JSON takes one line for each. */
  public void printEvent(Object value, String text) {
    PrintWriter output = command.commandLine().getOut();
    output.println((json ? formatJsonLines(List.of(value)) : text).stripTrailing());
    output.flush();
  }

  public boolean isJson() {
    return json;
  }

  /** Returns one line of JSON for each of {@code values}. */
  public static String formatJsonLines(List<?> values) {
    return values.stream()
        .map(value -> new String(ApiJson.write(value), UTF_8) + "\n")
        .collect(Collectors.joining());
  }
}
