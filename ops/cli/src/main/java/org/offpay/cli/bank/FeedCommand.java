package org.offpay.cli.bank;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.FeedConsumers;
import org.offpay.api.history.FeedConsumers.FeedConsumer;
import org.offpay.api.history.FeedSettings;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads the ledger feed and manages its consumers. */
@Command(
    name = "feed",
    description = "Read the gapless feed of money movements and account events.",
    subcommands = {
      FeedCommand.Read.class,
      FeedCommand.Commit.class,
      FeedCommand.ListConsumers.class,
      FeedCommand.Remove.class,
      FeedCommand.Settings.class
    })
final class FeedCommand {
  @Command(
      name = "read",
      description = "Print events as JSON Lines, and then the next cursor on standard error.")
  static final class Read extends BankApiCommand {
    private static final long POLL_INTERVAL_MILLIS = 500;

    @Option(
        names = "--cursor",
        paramLabel = "CURSOR",
        description = "Where to start (default: the consumer's cursor, or the oldest event).")
    private @Nullable String cursorText;

    @Option(names = "--until", paramLabel = "CURSOR", description = "Where to stop.")
    private @Nullable String untilText;

    @Option(
        names = "--consumer",
        paramLabel = "NAME",
        description = "Register this consumer, and commit its cursor after printing each page.")
    private @Nullable String consumer;

    @Option(names = "--follow", description = "Keep waiting for new events.")
    private boolean isFollowing;

    @Option(
        names = "--no-references",
        description = "Omit the wallets' external references, which cost a row read each.")
    private boolean omitsReferences;

    @Override
    protected void runCommand(BankSession bank) throws IOException, InterruptedException {
      Cursor until = untilText == null ? null : Cursor.parse(untilText);
      Cursor cursor = findStart(bank);
      while (true) {
        EventPage page =
            bank.execute(
                omitsReferences
                    ? BankCalls.readFeed(cursor, until, Validation.MAX_BATCH_SIZE)
                    : BankCalls.readFeedWithReferences(cursor, until, Validation.MAX_BATCH_SIZE));
        writeOutput(OutputOption.formatJsonLines(page.events()));
        cursor = page.nextCursor();
        if (consumer != null && !page.events().isEmpty()) {
          bank.execute(BankCalls.commitCursor(consumer, cursor));
        }
        if (!page.hasMore() && (!isFollowing || until != null)) {
          printNotice("Continue with --cursor " + cursor);
          return;
        }
        Thread.sleep(page.hasMore() ? 0 : POLL_INTERVAL_MILLIS);
      }
    }

    private @Nullable Cursor findStart(BankSession bank) throws IOException {
      if (cursorText != null) {
        return Cursor.parse(cursorText);
      }
      if (consumer == null) {
        return null;
      }
      FeedConsumer found =
          bank.execute(BankCalls.commitCursor(consumer, null)).consumers().stream()
              .filter(registered -> registered.name().equals(consumer))
              .findFirst()
              .orElseThrow();
      if (found.lostFrom() != null) {
        throw new ApiException(ErrorCode.CURSOR_LOST, describeLoss(found));
      }
      return found.cursor();
    }
  }

  @Command(
      name = "commit",
      description = "Register a consumer or advance its cursor. Retention waits for it.")
  static final class Commit extends ConsumerCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The consumer.")
    private String consumer;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "CURSOR",
        description = "The first event that it has not processed.")
    private @Nullable String cursor;

    @Override
    ApiCall<FeedConsumers> createCall() {
      return BankCalls.commitCursor(consumer, cursor == null ? null : Cursor.parse(cursor));
    }
  }

  @Command(name = "consumers", description = "List the consumers and their lag.")
  static final class ListConsumers extends ConsumerCommand {
    @Override
    ApiCall<FeedConsumers> createCall() {
      return BankCalls.listConsumers();
    }
  }

  @Command(name = "remove", description = "Stop retaining events for a consumer.")
  static final class Remove extends ConsumerCommand {
    @Parameters(paramLabel = "NAME", description = "The consumer.")
    private String consumer;

    @Override
    ApiCall<FeedConsumers> createCall() {
      return BankCalls.removeConsumer(consumer);
    }
  }

  @Command(name = "settings", description = "Show or change what the feed holds.")
  static final class Settings extends BankApiCommand {
    @Option(
        names = "--account-events",
        negatable = true,
        description = "Write registrations, status changes and double spends from now on.")
    private @Nullable Boolean hasAccountEvents;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      FeedSettings settings =
          bank.execute(
              hasAccountEvents == null
                  ? BankCalls.getFeedSettings()
                  : BankCalls.setFeedSettings(new FeedSettings(hasAccountEvents)));
      output.printResult(settings, "Account events: " + (settings.accountEvents() ? "on" : "off"));
    }
  }

  abstract static class ConsumerCommand extends BankApiCommand {
    @Mixin private OutputOption output;

    abstract ApiCall<FeedConsumers> createCall();

    @Override
    protected final void runCommand(BankSession bank) throws IOException {
      FeedConsumers consumers = bank.execute(createCall());
      TextTable table = new TextTable("CONSUMER", "LAG", "CURSOR");
      for (FeedConsumer consumer : consumers.consumers()) {
        table.addRow(consumer.name(), consumer.lag(), consumer.cursor());
      }
      output.printResult(consumers, table);
      consumers.consumers().stream()
          .filter(consumer -> consumer.lostFrom() != null)
          .forEach(consumer -> printNotice(describeLoss(consumer)));
    }
  }

  private static String describeLoss(FeedConsumer consumer) {
    return ("consumer %1$s may have read events that a restore lost: discard those from cursor %2$s on,"
            + " then run 'offpay bank feed commit %1$s %3$s'")
        .formatted(consumer.name(), consumer.lostFrom(), consumer.resumeCursor());
  }
}
