package org.offpay.cli.bank;

import org.jspecify.annotations.Nullable;
import org.offpay.cli.common.DurationText;
import picocli.CommandLine.Option;

/** The {@code --lifetime} option of the commands that create enrolment codes. */
final class CodeLifetimeOption {
  @Option(
      names = "--lifetime",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "How long a code is valid (default: 1d).")
  private @Nullable Long lifetimeMillis;

  /** Returns null for the bank's default. */
  @Nullable Long getMillis() {
    return lifetimeMillis;
  }
}
