package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.FeedConsumers.FeedConsumer;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.TestCluster;

/** The bank's systems and devices return with what they learned after the backup had ended. */
class RestoredBankTest {
  @RegisterExtension
  static final SharedCluster cluster =
      new SharedCluster(new TestCluster(new LocalClusterOptions(1, 1)));

  @TempDir private static Path directory;
  private static WalletId saver;
  private static EventPage savedFeed;
  private static EventPage lostFeed;

  @BeforeAll
  static void loseWritesInRestore() throws IOException {
    cluster.runOffpay("topology add-shards --total=2").requireSuccess();
    saver = cluster.createFundedWallet(1, 1).id();
    savedFeed = readFeed(null);
    cluster.callBank(BankCalls.commitCursor("core", savedFeed.nextCursor()));
    cluster.runOffpay("backup create", directory.resolve("backup")).requireSuccess();

    depositAmounts(2, 3);
    lostFeed = readFeed(savedFeed.nextCursor());
    cluster.runOffpay("bank export", directory.resolve("lost-export")).requireSuccess();

    cluster.restoreCluster(directory.resolve("backup"));
    // The new feed is longer than the lost one.
    depositAmounts(4, 5, 6);
  }

  @Test
  void call_cursorAfterLostEvents_isRefused() throws IOException {
    Cursor lost = lostFeed.nextCursor();
    for (ApiCall<?> call :
        List.of(
            BankCalls.readFeed(lost, null, 100),
            BankCalls.readFeed(null, lost, 100),
            BankCalls.getStatement(saver, lost, null, 100),
            BankCalls.getStatement(saver, null, lost, 100),
            BankCalls.commitCursor("core", lost))) {
      assertRefused(ErrorCode.CURSOR_LOST, () -> cluster.callBank(call));
    }
    assertThat(
            cluster
                .runOffpay("audit --full --baseline", directory.resolve("lost-export"))
                .requireFailure())
        .contains("from before a restore");
  }

  @Test
  void readFeed_cursorAtEndOfBackup_returnsEveryNewEventAtAnUnusedPosition() throws IOException {
    List<LedgerEvent> events = readFeed(savedFeed.nextCursor()).events();

    assertThat(events)
        .filteredOn(event -> event.wallet().equals(saver))
        .extracting(LedgerEvent::amount)
        .containsExactly(4L, 5L, 6L);
    assertThat(events)
        .extracting(LedgerEvent::position)
        .doesNotContainAnyElementsOf(
            lostFeed.events().stream().map(LedgerEvent::position).toList());
    assertThat(cluster.callBank(BankCalls.listConsumers()).consumers())
        .containsExactly(new FeedConsumer("core", savedFeed.nextCursor(), events.size()));
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @ParameterizedTest
  @EnumSource(StatementOrder.class)
  void getStatement_pagesAcrossTheRestore_returnsEachEntryOnce(StatementOrder order)
      throws IOException {
    StatementQuery query = StatementQuery.of(null, 1).withOrder(order);
    List<Long> amounts = new ArrayList<>();
    StatementPage page;
    do {
      page = cluster.callBank(BankCalls.getStatement(saver, query));
      assertThat(page.truncated()).isFalse();
      page.entries().forEach(entry -> amounts.add(entry.amount()));
      query = query.withCursor(page.nextCursor());
    } while (page.hasMore());

    assertThat(amounts)
        .isEqualTo(
            order == StatementOrder.OLDEST_FIRST
                ? List.of(1L, 4L, 5L, 6L)
                : List.of(6L, 5L, 4L, 1L));
  }

  private static EventPage readFeed(@Nullable Cursor cursor) throws IOException {
    return cluster.callBank(BankCalls.readFeed(cursor, null, 1_000));
  }

  private static void depositAmounts(long... amounts) throws IOException {
    for (long amount : amounts) {
      cluster.callBank(
          BankCalls.depositFunds(TransactionRequest.of(saver, amount, "deposit-" + amount)));
    }
  }
}
