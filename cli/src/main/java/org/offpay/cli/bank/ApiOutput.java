package org.offpay.cli.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Collectors;
import org.offpay.api.ApiJson;
import org.offpay.cli.common.OutputOption;
import picocli.CommandLine.Mixin;

/** The {@code --json} option of commands whose results are records of the API. */
public final class ApiOutput {
  @Mixin private OutputOption output;

  public void printResult(Object value, Object text) {
    output.printResult(ApiJson.toTree(value), text.toString());
  }

  static String formatJsonLines(List<?> values) {
    return values.stream()
        .map(value -> new String(ApiJson.write(value), UTF_8) + "\n")
        .collect(Collectors.joining());
  }
}
