package org.offpay.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.read.ListAppender;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingAppenderTest {
  private static final int EVENT_COUNT = 3 * NonBlockingAppender.QUEUE_SIZE;

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void append_outputIsBlocked_returnsAndLaterReportsTheDroppedEvents() throws InterruptedException {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    CompletableFuture<Void> readerResumed = new CompletableFuture<>();
    ListAppender<ILoggingEvent> output =
        new ListAppender<>() {
          @Override
          protected void append(ILoggingEvent event) {
            readerResumed.join();
            super.append(event);
          }
        };
    output.start();
    Logger logger = context.getLogger(Logger.ROOT_LOGGER_NAME);
    logger.addAppender(output);
    NonBlockingAppender appender = NonBlockingAppender.install(context);
    appender.setMaxFlushTime(0);

    for (int index = 0; index < EVENT_COUNT; index++) {
      logger.info("event");
    }
    readerResumed.complete(null);
    while (appender.getNumberOfElementsInQueue() > 0) {
      Thread.sleep(1);
    }
    logger.info("last");
    appender.stop();

    List<String> messages = output.list.stream().map(ILoggingEvent::getMessage).toList();
    int droppedCount =
        messages.stream()
            .filter(message -> message.startsWith("Dropped "))
            .mapToInt(message -> Integer.parseInt(message.replaceAll("\\D", "")))
            .sum();
    assertThat(droppedCount)
        .isPositive()
        .isEqualTo(EVENT_COUNT - Collections.frequency(messages, "event"));
    assertThat(messages).endsWith("last");
  }
}
