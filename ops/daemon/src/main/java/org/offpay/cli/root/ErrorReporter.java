package org.offpay.cli.root;

import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.offpay.cluster.config.ConfigException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a usage error or an exception from a subcommand into a message on standard error. */
final class ErrorReporter implements IExecutionExceptionHandler, IParameterExceptionHandler {
  /** The messages of these exceptions hold only a path. */
  private static final Map<Class<?>, String> FILE_ERROR_PREFIXES =
      Map.of(
          NoSuchFileException.class, "no such file or directory: ",
          AccessDeniedException.class, "permission denied: ",
          FileAlreadyExistsException.class, "already exists: ",
          NotDirectoryException.class, "not a directory: ");

  /** Picocli has no exception type for this error. */
  private static final String MISSING_SUBCOMMAND_MESSAGE = "Missing required subcommand";

  private final BooleanSupplier stackTraceRequested;

  ErrorReporter(BooleanSupplier stackTraceRequested) {
    this.stackTraceRequested = stackTraceRequested;
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    PrintWriter errors = exception.getCommandLine().getErr();
    String commandName = exception.getCommandLine().getCommandSpec().qualifiedName();
    errors.println(commandName + ": " + exception.getMessage());
    if (MISSING_SUBCOMMAND_MESSAGE.equals(exception.getMessage())) {
      exception.getCommandLine().usage(errors);
    } else {
      UnmatchedArgumentException.printSuggestions(exception, errors);
      errors.println("Run '" + commandName + " --help' for usage.");
    }
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine commandLine, ParseResult parseResult) {
    PrintWriter errors = commandLine.getErr();
    errors.println(
        commandLine.getCommandSpec().qualifiedName() + ": " + describeFailure(exception));
    if (stackTraceRequested.getAsBoolean()) {
      exception.printStackTrace(errors);
    }
    errors.flush();
    return ExitCode.SOFTWARE;
  }

  /** Joins the messages of a cause chain, omitting wrappers and repetitions. */
  static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    if (cause == null) {
      return message == null
          ? failure.getClass().getSimpleName()
          : FILE_ERROR_PREFIXES.getOrDefault(failure.getClass(), "") + message;
    }
    String causeDescription = describeFailure(cause);
    if (message == null || message.equals(cause.toString())) {
      return causeDescription;
    }
    boolean isSelfContained =
        failure instanceof IllegalArgumentException
            || failure instanceof ConfigException
            || message.contains(causeDescription);
    return isSelfContained ? message : message + ": " + causeDescription;
  }
}
