package org.offpay.cli.server;

import ch.qos.logback.classic.LoggerContext;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.cli.logging.NonBlockingAppender;
import org.offpay.cluster.config.FileNames;
import org.offpay.io.CriticalThreads;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs a server until SIGTERM or SIGINT, then closes it. */
abstract class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      description = "This server's configuration and keys, as written by 'offpay init'.")
  private Path directory;

  @Option(
      names = "--data-directory",
      paramLabel = "DATA",
      description = "Where the server stores its data (default: DIR/data).")
  private @Nullable Path dataDirectory;

  abstract AutoCloseable startServer(Path directory, Path dataDirectory) throws Exception;

  @Override
  public Integer call() throws Exception {
    NonBlockingAppender log =
        NonBlockingAppender.install((LoggerContext) LoggerFactory.getILoggerFactory());
    CriticalThreads.haltOnUncaughtException(
        (thread, error) -> {
          logUncaughtException(thread, error);
          if (CriticalThreads.isCritical(thread)) {
            log.stop();
          }
        });
    AutoCloseable server;
    try {
      server =
          startServer(
              directory,
              Objects.requireNonNullElse(
                  dataDirectory, directory.resolve(FileNames.DATA_DIRECTORY)));
    } catch (Exception | Error e) {
      // The log ends here, so the JVM must report an error that nothing catches.
      Thread.setDefaultUncaughtExceptionHandler(null);
      log.stop();
      throw e;
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  closeServer(server);
                  log.stop();
                },
                "shutdown"));
    // Never returns: the JVM halts after the shutdown hook.
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  private static void closeServer(AutoCloseable server) {
    // Threads may fail while their dependencies close, which must not cut the shutdown short.
    Thread.setDefaultUncaughtExceptionHandler(ServerCommand::logUncaughtException);
    try {
      server.close();
    } catch (Exception e) {
      logError("Shutdown failed", e);
    }
  }

  private static void logUncaughtException(Thread thread, Throwable error) {
    logError("Uncaught exception on thread " + thread.getName(), error);
  }

  private static void logError(String message, Throwable error) {
    LoggerFactory.getLogger(ServerCommand.class).error(message, error);
  }
}
