package org.offpay.sdk;

import static java.util.stream.Collectors.toList;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.offpay.wallet.Direction;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.Wallet;

/**
 * This device's payments of one local day. A refund counts on the day of its sale.
 *
 * @param payments sales and purchases, newest first
 * @param netAmount the sales that are accepted or settled, minus their refunds
 * @param pendingAmount the part of {@code netAmount} that the bank has not decided
 */
public record Takings(
    List<PaymentRecord> payments,
    long saleCount,
    long netAmount,
    long pendingAmount,
    long refundedAmount) {
  private static final int PAGE_SIZE = 200;

  public static Takings computeForDay(Wallet wallet, LocalDate day, ZoneId zone) {
    long startMillis = day.atStartOfDay(zone).toInstant().toEpochMilli();
    long endMillis = day.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli();
    List<PaymentRecord> payments = new ArrayList<>();
    // Numbers follow times only roughly, so it reads until a whole page is older than the day.
    List<PaymentRecord> page = wallet.listPayments(Long.MAX_VALUE, PAGE_SIZE);
    while (page.stream().anyMatch(record -> getTimeMillis(record) >= startMillis)) {
      page.stream()
          .filter(record -> record.direction() != Direction.UNLOADED)
          .filter(record -> getTimeMillis(record) >= startMillis)
          .filter(record -> getTimeMillis(record) < endMillis)
          .forEach(payments::add);
      page = wallet.listPayments(page.get(page.size() - 1).number() - 1, PAGE_SIZE);
    }
    List<PaymentRecord> sales = payments.stream().filter(Takings::isCounted).collect(toList());
    long refundedAmount = sales.stream().mapToLong(PaymentRecord::refundedAmount).sum();
    return new Takings(
        payments,
        sales.stream().map(sale -> sale.getPayment().requestId()).distinct().count(),
        sumAmounts(sales.stream()) - refundedAmount,
        sumAmounts(sales.stream().filter(sale -> sale.state().isPending())),
        refundedAmount);
  }

  /** Returns the latest sales that the bank has rejected, at most {@code limit}. */
  public static List<PaymentRecord> listRejectedSales(Wallet wallet, int limit) {
    List<PaymentRecord> rejected = new ArrayList<>();
    List<PaymentRecord> page = wallet.listPayments(Long.MAX_VALUE, PAGE_SIZE);
    while (!page.isEmpty() && rejected.size() < limit) {
      page.stream()
          .filter(record -> record.direction() == Direction.RECEIVED)
          .filter(record -> record.state() == PaymentState.REJECTED)
          .limit(limit - rejected.size())
          .forEach(rejected::add);
      page = wallet.listPayments(page.get(page.size() - 1).number() - 1, PAGE_SIZE);
    }
    return rejected;
  }

  /** Returns whether {@code record} is a sale whose money the seller has, or is to get. */
  public static boolean isCounted(PaymentRecord record) {
    return record.direction() == Direction.RECEIVED
        && !record.isDeclined()
        && (record.state().isPending() || record.state() == PaymentState.SETTLED);
  }

  private static long getTimeMillis(PaymentRecord record) {
    return record.getPayment().createdAtMillis();
  }

  private static long sumAmounts(Stream<PaymentRecord> records) {
    return records.mapToLong(record -> record.getPayment().amount()).sum();
  }
}
