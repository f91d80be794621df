package org.offpay.app.screens;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.app.AppSession;
import org.offpay.app.R;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.wallet.AllowanceRecord;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.WalletSummary;

/** Moving money between the bank balance and the phone. */
record MoneyScreens(MainActivity activity) {
  void showMoney() {
    activity.endSales();
    WalletSummary summary = activity.getWallet().getSummary();
    Page page =
        activity
            .createPage(R.string.money_title, activity.home::showHome)
            .addText(activity.getString(R.string.to_spend))
            .addAmount(formatAmount(summary.computeSpendableAmount()))
            .setRefreshAction(this::showMoney);
    summary.allowances().stream()
        .filter(record -> record.isUsableAt(summary.timeMillis()))
        .findFirst()
        .ifPresent(
            record ->
                page.addText(
                    activity.getString(
                        R.string.usable_until,
                        activity.wording.formatDateTime(record.getTerms().expiresAtMillis()))));
    long unusableAmount = sumRemainingAmounts(summary) - summary.computeSpendableAmount();
    if (unusableAmount > 0) {
      page.addText(activity.getString(R.string.unusable_money, formatAmount(unusableAmount)));
    }
    long keptAmount = activity.getWallet().getKeptAmount();
    page.addEntry(
        activity.getString(R.string.keep_loaded),
        keptAmount == 0 ? activity.getString(R.string.off) : formatAmount(keptAmount),
        this::showKeptAmount);
    addShortageNotice(page, null);
    page.addButtons(
        new Page.Action(R.string.bank_balance, this::readBalance),
        new Page.Action(R.string.unload, this::confirmUnload));
    activity.showPage(page.addMainButton(R.string.load_money, this::askLoadAmount));
  }

  /** Says when even a synchronization has not restored the kept amount. */
  void addShortageNotice(Page page, @Nullable Runnable action) {
    if (activity.getSession().isShortOfKeptAmount()) {
      page.addNotice(
          Severity.WARNING,
          activity.getString(
              R.string.keep_short, formatAmount(activity.getWallet().getKeptAmount())),
          action);
    }
  }

  private void showKeptAmount() {
    Page page =
        activity
            .createPage(R.string.keep_loaded, this::showMoney)
            .addHeading(activity.getString(R.string.keep_heading))
            .addText(activity.getString(R.string.keep_text));
    if (activity.getWallet().getKeptAmount() > 0) {
      page.addButtons(new Page.Action(R.string.turn_off, () -> setKeptAmount(0)));
    }
    activity.showPage(
        page.addMainButton(
            R.string.choose_amount,
            () ->
                activity.askAmount(
                    R.string.keep_loaded,
                    activity.getString(R.string.keep_hint),
                    R.string.keep_loaded,
                    this::showKeptAmount,
                    this::setKeptAmount)));
  }

  private void setKeptAmount(long amount) {
    AppSession session = activity.getSession();
    activity.runTask(
        () -> {
          session.phone.getWallet().setKeptAmount(amount);
          return session.sync.requestSync();
        },
        ignored -> showMoney(),
        this::showMoney);
  }

  private void askLoadAmount() {
    OnlineWallet online = getOnlineWallet();
    activity.askAmount(
        R.string.load_money,
        activity.getString(R.string.load_hint),
        R.string.load,
        this::showMoney,
        amount ->
            activity.runOnline(
                () -> {
                  boolean isRepetition =
                      online
                          .loadAllowance(AllowanceRequest.of(amount), null, result -> {})
                          .isRepetition();
                  return activity.getString(
                      isRepetition ? R.string.load_repeated : R.string.load_done,
                      formatAmount(amount));
                },
                this::showMoney));
  }

  private void readBalance() {
    OnlineWallet online = getOnlineWallet();
    activity.runOnline(
        () -> {
          Balance balance = online.getBalance(Consistency.AVAILABLE);
          return activity.getString(
              balance.lowerBound() ? R.string.balance_at_least : R.string.balance_text,
              formatAmount(balance.balance()));
        },
        this::showMoney);
  }

  private void confirmUnload() {
    OnlineWallet online = getOnlineWallet();
    Callable<String> unload =
        () ->
            activity.getString(
                R.string.unload_done,
                formatAmount(
                    online.unloadAllowances().stream()
                        .filter(record -> record.state() == PaymentState.SETTLED)
                        .mapToLong(record -> record.getPayment().amount())
                        .sum()));
    activity.showPage(
        activity
            .createPage(R.string.unload, this::showMoney)
            .addAmount(formatAmount(sumRemainingAmounts(activity.getWallet().getSummary())))
            .addText(activity.getString(R.string.unload_text))
            .addMainButton(R.string.unload_all, () -> activity.runOnline(unload, this::showMoney)));
  }

  private static long sumRemainingAmounts(WalletSummary summary) {
    return summary.allowances().stream().mapToLong(AllowanceRecord::getRemainingAmount).sum();
  }

  private OnlineWallet getOnlineWallet() {
    return activity.getSession().phone.getOnlineWallet();
  }

  private String formatAmount(long amount) {
    return activity.wording.formatAmount(amount);
  }
}
