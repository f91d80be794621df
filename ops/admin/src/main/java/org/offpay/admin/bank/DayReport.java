package org.offpay.admin.bank;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.TotalsPage;
import org.offpay.api.day.WalletTotals;
import org.offpay.api.history.Cursor;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/**
 * The merchants' figures of a closed day. The totals come from the day's events, and the balances
 * from one snapshot and the events between the cut-off and that snapshot.
 *
 * @param rows in order of wallet id
 */
public record DayReport(BusinessDay day, Snapshot snapshot, List<MerchantRow> rows) {
  private static final long ITEMS_PER_NOTICE = 1_000_000;

  /**
   * One merchant.
   *
   * @param closingBalance at the cut-off
   * @param current the wallet's row in the snapshot
   */
  public record MerchantRow(WalletTotals totals, long closingBalance, SnapshotRow current) {}

  /**
   * Reads the report of {@code date}.
   *
   * @param merchantReferences null for every wallet with a sale, refund, compensation or fee
   */
  public static DayReport readReport(
      BankSession bank,
      String date,
      @Nullable Set<String> merchantReferences,
      Consumer<String> progressListener)
      throws IOException {
    BusinessDay day = findDay(bank, date);
    Map<WalletId, WalletTotals> totals = new HashMap<>();
    sumFeed(
        bank,
        day,
        day.startCursor(),
        day.endCursor(),
        progressListener,
        row -> {
          if (row.hasTakings()) {
            totals.merge(row.wallet(), row, WalletTotals::plus);
          }
        });

    Snapshot snapshot = bank.executeScan(BankCalls.takeSnapshot());
    Map<WalletId, SnapshotRow> merchants =
        readMerchants(
            bank,
            snapshot,
            progressListener,
            row ->
                merchantReferences == null
                    ? totals.containsKey(row.wallet())
                    : merchantReferences.contains(row.externalReference()));
    if (merchantReferences != null) {
      requireRegistered(merchantReferences, merchants.values());
    }

    Map<WalletId, Long> laterChanges = new HashMap<>();
    sumFeed(
        bank,
        day,
        day.endCursor(),
        snapshot.feedCursor(),
        progressListener,
        row -> {
          if (merchants.containsKey(row.wallet())) {
            laterChanges.merge(row.wallet(), row.balanceChange(), Long::sum);
          }
        });
    return new DayReport(
        day,
        snapshot,
        merchants.values().stream()
            .map(
                row ->
                    new MerchantRow(
                        totals.getOrDefault(row.wallet(), WalletTotals.createEmpty(row.wallet())),
                        row.balance() - laterChanges.getOrDefault(row.wallet(), 0L),
                        row))
            .toList());
  }

  private static BusinessDay findDay(BankSession bank, String date) throws IOException {
    return bank.execute(BankCalls.listDays()).days().stream()
        .filter(day -> day.date().equals(date))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "day " + date + " is not closed; see 'offpay bank day list' and 'day close'"));
  }

  private static void sumFeed(
      BankSession bank,
      BusinessDay day,
      Cursor start,
      Cursor end,
      Consumer<String> progressListener,
      Consumer<WalletTotals> rowConsumer)
      throws IOException {
    long eventCount = 0;
    TotalsPage page = new TotalsPage(List.of(), 0, start, true);
    while (page.hasMore()) {
      page = bank.execute(BankCalls.sumFeed(page.nextCursor(), end, day.feeWallet()));
      page.rows().forEach(rowConsumer);
      if (eventCount % ITEMS_PER_NOTICE + page.eventCount() >= ITEMS_PER_NOTICE) {
        progressListener.accept("Summed " + (eventCount + page.eventCount()) + " events");
      }
      eventCount += page.eventCount();
    }
  }

  private static Map<WalletId, SnapshotRow> readMerchants(
      BankSession bank,
      Snapshot snapshot,
      Consumer<String> progressListener,
      Predicate<SnapshotRow> isMerchant)
      throws IOException {
    Map<WalletId, SnapshotRow> merchants = new LinkedHashMap<>();
    AtomicLong rowCount = new AtomicLong();
    bank.readSnapshotRows(
        snapshot.epoch(),
        rows -> {
          for (SnapshotRow row : rows) {
            if (isMerchant.test(row)) {
              merchants.put(row.wallet(), row);
            }
            if (rowCount.incrementAndGet() % ITEMS_PER_NOTICE == 0) {
              progressListener.accept(
                  "Read " + rowCount + " of " + snapshot.walletCount() + " wallets");
            }
          }
        });
    return merchants;
  }

  private static void requireRegistered(Set<String> references, Collection<SnapshotRow> found) {
    Set<String> unknown = new TreeSet<>(references);
    found.forEach(row -> unknown.remove(row.externalReference()));
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "%d of the merchants are not registered, such as '%s'"
              .formatted(unknown.size(), unknown.iterator().next()));
    }
  }
}
