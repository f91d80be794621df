package org.offpay.systemtests.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.offpay.cli.OffpayCommand;
import org.offpay.localcluster.process.Distribution;

/** The result of an {@code offpay} command. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs the packaged script in its own process. */
  public static CommandResult runOffpay(String... arguments) throws IOException {
    return runOffpay(Map.of(), arguments);
  }

  /** Runs the packaged script with the additional variables of {@code environment}. */
  public static CommandResult runOffpay(Map<String, String> environment, String... arguments)
      throws IOException {
    Path errorFile = Files.createTempFile("offpay-errors", ".txt");
    try {
      ProcessBuilder builder = Distribution.createProcessBuilder(List.of(arguments));
      builder.environment().putAll(environment);
      Process process = builder.redirectError(errorFile.toFile()).start();
      process.getOutputStream().close();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(
          process.onExit().join().exitValue(), output, Files.readString(errorFile));
    } finally {
      Files.delete(errorFile);
    }
  }

  /** Saves the start of a JVM. Use it for commands that only call an API and print. */
  public static CommandResult runInProcess(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        OffpayCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  /** Runs {@code offpay} with {@code option} after the other arguments. */
  public static CommandResult runWithOption(String option, String... arguments) throws IOException {
    return runOffpay(Stream.concat(Stream.of(arguments), Stream.of(option)).toArray(String[]::new));
  }

  /** Asserts an exit code of 0, and returns the standard output. */
  public String requireSuccess() {
    assertThat(exitCode).as("exit code after:%n%s%s", output, errors).isZero();
    return output;
  }

  /** Asserts an exit code of 1, and returns the standard error. */
  public String requireFailure() {
    assertThat(exitCode).as("exit code after:%n%s%s", output, errors).isOne();
    return errors;
  }
}
