package org.offpay.cli.root;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * A subclass adds the subcommands. It exits with 0 on success, 1 on failure and 2 on a usage error.
 */
@Command(
    name = "offpay",
    description = "Escrowed offline payments, settled exactly once.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100,
    versionProvider = RootCommand.ManifestVersion.class)
public abstract class RootCommand {
  @Option(
      names = "--stack-trace",
      scope = ScopeType.INHERIT,
      description = "Print the stack trace of a failure.")
  private boolean stackTraceRequested;

  /** Returns the parser with every subcommand and the shared error handling. */
  protected final CommandLine createParser() {
    return createParser(List.of());
  }

  /** As {@link #createParser()}, with {@code subcommands} beside those of the annotation. */
  protected final CommandLine createParser(List<Class<?>> subcommands) {
    CommandLine parser = new CommandLine(this);
    subcommands.forEach(parser::addSubcommand);
    ErrorReporter errorReporter = new ErrorReporter(() -> stackTraceRequested);
    return parser
        .setExpandAtFiles(false)
        .setExecutionStrategy(RootCommand::executeAndCheckOutput)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter);
  }

  private static int executeAndCheckOutput(CommandLine.ParseResult arguments) {
    int exitCode = new CommandLine.RunLast().execute(arguments);
    CommandLine parser = arguments.commandSpec().commandLine();
    // System.out hides its errors from a writer that wraps it.
    if (parser.getOut().checkError() || System.out.checkError()) {
      String message = "cannot write to standard output";
      throw new CommandLine.ExecutionException(parser, message, new IOException(message));
    }
    return exitCode;
  }

  static final class ManifestVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = RootCommand.class.getPackage().getImplementationVersion();
      return new String[] {"offpay " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
