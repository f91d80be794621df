package org.offpay.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;

/**
 * Configures Logback, which finds this class through {@link java.util.ServiceLoader}. The system
 * property {@code offpay.log.level} sets the level of offpay's loggers, and {@code
 * offpay.log.libraryLevel} that of all others.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext context) {
    JsonLineEncoder encoder = new JsonLineEncoder();
    encoder.setContext(context);
    encoder.start();

    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(readLevel("offpay.log.libraryLevel"));
    context.getLogger("org.offpay").setLevel(readLevel("offpay.log.level"));
    // It warns about every failed message; the consensus module logs the events that matter.
    context.getLogger("com.alipay.sofa.jraft").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static Level readLevel(String propertyName) {
    return Level.toLevel(System.getProperty(propertyName), Level.ERROR);
  }
}
