package org.offpay.cli.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import org.offpay.api.ApiJson;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option of commands whose results are records of the API. */
public final class ApiOutput {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as the API's JSON.")
  private boolean json;

  public void printResult(Object value, Object text) {
    PrintWriter output = command.commandLine().getOut();
    output.println(
        json ? new String(ApiJson.write(value), UTF_8) : text.toString().stripTrailing());
    output.flush();
  }

  boolean isJson() {
    return json;
  }

  static String formatJsonLines(List<?> values) {
    return values.stream()
        .map(value -> new String(ApiJson.write(value), UTF_8) + "\n")
        .collect(Collectors.joining());
  }
}
