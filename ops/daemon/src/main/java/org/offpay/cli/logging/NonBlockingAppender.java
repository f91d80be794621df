package org.offpay.cli.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;

/**
 * Writes a server's log on a thread of its own, so that a stalled reader of standard error blocks
 * no other. While the queue is full, events are dropped and counted.
 */
public final class NonBlockingAppender extends AsyncAppender {
  static final int QUEUE_SIZE = 4096;

  private final Logger logger;
  private long droppedCount;

  private NonBlockingAppender(Logger logger) {
    this.logger = logger;
  }

  /**
   * Puts a queue before the appenders of the root logger. Call {@link #stop} before the process
   * ends, which waits up to a second for the queued events.
   */
  public static NonBlockingAppender install(LoggerContext context) {
    NonBlockingAppender queue =
        new NonBlockingAppender(context.getLogger(NonBlockingAppender.class));
    queue.setContext(context);
    queue.setName("log");
    queue.setQueueSize(QUEUE_SIZE);
    queue.setDiscardingThreshold(0);
    queue.setNeverBlock(true);
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    Appender<ILoggingEvent> output = root.iteratorForAppenders().next();
    queue.addAppender(output);
    queue.start();
    root.addAppender(queue);
    root.detachAppender(output);
    return queue;
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    // One slot for the event, and one for the report of a gap.
    if (getRemainingCapacity() < 2) {
      droppedCount++;
      return;
    }
    if (droppedCount > 0) {
      String message =
          "Dropped " + droppedCount + " log events, because standard error was blocked";
      super.append(new LoggingEvent(Logger.FQCN, logger, Level.WARN, message, null, null));
      droppedCount = 0;
    }
    super.append(event);
  }
}
