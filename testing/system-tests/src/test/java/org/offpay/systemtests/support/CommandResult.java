package org.offpay.systemtests.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.offpay.localcluster.process.Distribution;

/** The result of running the packaged {@code offpay} script in its own process. */
public record CommandResult(int exitCode, String output, String errors) {
  public static CommandResult runOffpay(String... arguments) throws IOException {
    Path errorFile = Files.createTempFile("offpay-errors", ".txt");
    try {
      Process process =
          Distribution.createProcessBuilder(List.of(arguments))
              .redirectError(errorFile.toFile())
              .start();
      process.getOutputStream().close();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(
          process.onExit().join().exitValue(), output, Files.readString(errorFile));
    } finally {
      Files.delete(errorFile);
    }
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
