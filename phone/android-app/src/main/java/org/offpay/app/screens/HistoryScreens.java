package org.offpay.app.screens;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.app.AppSession;
import org.offpay.app.R;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.sdk.Takings;
import org.offpay.wallet.Direction;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.SyncResult;
import org.offpay.wallet.UnacknowledgedReply;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary;

/** The takings of each day, single payments, and refunds. */
record HistoryScreens(MainActivity activity) {
  private static final String SEEN_REJECTED_AMOUNT = "seen_rejected_amount";
  private static final int PAGE_SIZE = 50;
  private static final long MAX_REPLY_AGE_DAYS = 30;

  /** Returns the local date by the bank's clock, which dates the payments. */
  LocalDate getToday() {
    return toLocalDate(activity.getWallet().getSummary().timeMillis());
  }

  static LocalDate toLocalDate(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).atZone(ZoneId.systemDefault()).toLocalDate();
  }

  void showToday() {
    showDay(getToday(), 0);
  }

  /**
   * Adds the sales that the bank has newly rejected, and the refunds that the owner must approve.
   */
  void addNotices(Page page, WalletSummary summary) {
    AppSession session = activity.getSession();
    long rejectedAmount = summary.received().rejected();
    long seenAmount = session.preferences.getLong(SEEN_REJECTED_AMOUNT, 0);
    if (rejectedAmount > seenAmount) {
      page.addNotice(
          Severity.FAILURE,
          activity.getString(R.string.rejected_notice, formatAmount(rejectedAmount - seenAmount)),
          this::showRejectedSales);
    } else if (rejectedAmount < seenAmount) {
      session.preferences.edit().putLong(SEEN_REJECTED_AMOUNT, rejectedAmount).apply();
    }
    for (Decline decline :
        session.findSyncResult().map(SyncResult::deviceDeclines).orElse(List.of())) {
      String text =
          activity.getString(
              R.string.decline_notice,
              DisplayNames.sanitize(decline.deviceName()),
              formatAmount(decline.refundDue()));
      page.addNotice(
          Severity.FAILURE,
          text,
          () -> confirmRefund(decline.createRefundRequest(), activity.home::showHome));
    }
  }

  void showPayment(PaymentId id, Runnable backAction) {
    Wallet wallet = activity.getWallet();
    PaymentRecord record = wallet.findPayment(id).get();
    Runnable showAgain = () -> showPayment(id, backAction);
    Wording.Description description = activity.wording.describePayment(record);
    boolean isSale = record.direction() == Direction.RECEIVED;
    Page page =
        activity
            .createPage(isSale ? R.string.sale : R.string.purchase, backAction)
            .addOutcome(
                description.severity(),
                activity.getString(description.labelId()),
                formatAmount(record.getPayment().amount()),
                description.text())
            .addText(
                getCounterparty(record)
                    + "\n"
                    + activity.wording.formatDateTime(record.getPayment().createdAtMillis()))
            .setRefreshAction(showAgain);
    long refundableAmount = record.getPayment().amount() - record.refundedAmount();
    if (Takings.isCounted(record)
        && refundableAmount > 0
        && wallet.findAddedDevice().map(WalletDevice::mayRefund).orElse(true)) {
      LongConsumer refund =
          amount -> confirmRefund(RefundRequest.of(record.getPayment(), amount), showAgain);
      String hint = activity.getString(R.string.refund_hint, formatAmount(refundableAmount));
      page.addButtons(
          new Page.Action(
              R.string.refund_part,
              () -> activity.askAmount(R.string.refund, hint, R.string.next, showAgain, refund)),
          new Page.Action(R.string.refund_all, () -> refund.accept(refundableAmount)));
    }
    wallet.listUnacknowledgedReplies(Duration.ofDays(MAX_REPLY_AGE_DAYS)).stream()
        .map(UnacknowledgedReply::reply)
        .filter(reply -> reply.getRequestId().equals(record.getPayment().requestId()))
        .forEach(
            reply ->
                page.addMainButton(R.string.show_code_again, () -> activity.pay.showReply(reply)));
    activity.showPage(page);
  }

  private void showDay(LocalDate day, int firstIndex) {
    Takings takings = Takings.computeForDay(activity.getWallet(), day, ZoneId.systemDefault());
    Runnable showAgain = () -> showDay(day, firstIndex);
    boolean isToday = !day.isBefore(getToday());
    int saleCount = (int) takings.saleCount();
    Page page =
        new Page(
                activity,
                isToday
                    ? activity.getString(R.string.today)
                    : day.format(DateTimeFormatter.ofLocalizedDate(FormatStyle.MEDIUM)),
                firstIndex == 0
                    ? activity.home::showHome
                    : () -> showDay(day, firstIndex - PAGE_SIZE))
            .alignTop()
            .addAmount(formatAmount(takings.netAmount()))
            .addText(
                activity
                    .getResources()
                    .getQuantityString(R.plurals.sale_count, saleCount, saleCount))
            .setRefreshAction(showAgain);
    if (takings.pendingAmount() > 0) {
      page.addText(
          activity.getString(R.string.takings_pending, formatAmount(takings.pendingAmount())));
    }
    if (takings.refundedAmount() > 0) {
      page.addText(
          activity.getString(R.string.takings_refunded, formatAmount(takings.refundedAmount())));
    }
    takings.payments().stream()
        .skip(firstIndex)
        .limit(PAGE_SIZE)
        .forEach(record -> addEntry(page, record, showAgain));
    if (takings.payments().size() > firstIndex + PAGE_SIZE) {
      page.addEntry(
          activity.getString(R.string.older_payments),
          "",
          () -> showDay(day, firstIndex + PAGE_SIZE));
    }
    Page.Action previous = new Page.Action(R.string.day_before, () -> showDay(day.minusDays(1), 0));
    activity.showPage(
        isToday
            ? page.addButtons(previous)
            : page.addButtons(
                previous, new Page.Action(R.string.day_after, () -> showDay(day.plusDays(1), 0))));
  }

  private void showRejectedSales() {
    Wallet wallet = activity.getWallet();
    long rejectedAmount = wallet.getSummary().received().rejected();
    activity.getSession().preferences.edit().putLong(SEEN_REJECTED_AMOUNT, rejectedAmount).apply();
    activity.runTask(
        () -> Takings.listRejectedSales(wallet, PAGE_SIZE),
        sales -> {
          Page page = activity.createPage(R.string.rejected, activity.home::showHome).alignTop();
          sales.forEach(record -> addEntry(page, record, this::showRejectedSales));
          activity.showPage(page);
        },
        activity.home::showHome);
  }

  private void addEntry(Page page, PaymentRecord record, Runnable backAction) {
    Payment payment = record.getPayment();
    String state = activity.getString(activity.wording.describePayment(record).labelId());
    page.addEntry(
        activity.getString(
            R.string.payment_entry,
            getCounterparty(record),
            activity.wording.formatTime(payment.createdAtMillis()),
            state),
        formatAmount(
            record.direction() == Direction.RECEIVED ? payment.amount() : -payment.amount()),
        () -> showPayment(record.computeId(), backAction));
  }

  private void confirmRefund(RefundRequest request, Runnable next) {
    OnlineWallet online = activity.getSession().phone.getOnlineWallet();
    String amount = formatAmount(request.amount());
    Callable<String> refund =
        () -> {
          // The bank refunds only a payment that it has settled.
          online.uploadPayments();
          boolean isRepetition = online.refundPayment(request, result -> {}).isRepetition();
          return activity.getString(
              isRepetition ? R.string.refund_repeated : R.string.refund_done, amount);
        };
    activity.showPage(
        activity
            .createPage(R.string.refund, next)
            .addAmount(amount)
            .addText(activity.getString(R.string.refund_text))
            .addMainButton(
                activity.getString(R.string.refund_amount, amount),
                () -> activity.runOnline(refund, next)));
  }

  private String getCounterparty(PaymentRecord record) {
    return record.direction() == Direction.RECEIVED
        ? activity.wording.getPayerName(record.getPayment())
        : record.payeeName();
  }

  private String formatAmount(long amount) {
    return activity.wording.formatAmount(amount);
  }
}
