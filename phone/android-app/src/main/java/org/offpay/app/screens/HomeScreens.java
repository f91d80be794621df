package org.offpay.app.screens;

import static java.util.stream.Collectors.toList;

import android.Manifest;
import android.bluetooth.BluetoothAdapter;
import android.content.Intent;
import android.os.Build;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.offpay.api.ApiException;
import org.offpay.app.AppSession;
import org.offpay.app.KeystoreKeys;
import org.offpay.app.R;
import org.offpay.app.bluetooth.BleAdapter;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.peer.PeerText;
import org.offpay.sdk.OffpayPhone;
import org.offpay.sdk.QrBundles;
import org.offpay.sdk.Takings;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary;

/** The first page, with all that needs the user's attention, and the rarely used functions. */
record HomeScreens(MainActivity activity) {
  void showHome() {
    activity.endSales();
    if (!activity.getOffpay().findSession().isPresent()) {
      activity.enrolment.showWelcome(null);
      return;
    }
    Wallet wallet = activity.getWallet();
    WalletSummary summary = wallet.getSummary();
    Takings today =
        Takings.computeForDay(wallet, activity.history.getToday(), ZoneId.systemDefault());
    Page page =
        new Page(activity, DisplayNames.sanitize(wallet.getCertificate().displayName()), null);
    addSyncNotice(page);
    activity.history.addNotices(page, summary);
    activity.money.addShortageNotice(page, activity.money::showMoney);
    addBluetoothNotice(page);
    page.addFigure(
        activity.getString(R.string.sold_today),
        activity.wording.formatAmount(today.netAmount()),
        activity.history::showToday);
    Page.Action sell = new Page.Action(R.string.sell, activity.sell::showPrice);
    if (wallet.findAddedDevice().isPresent()) {
      page.addButtons(new Page.Action(R.string.more, this::showMore)).addMainButtons(sell);
    } else {
      page.addFigure(
              activity.getString(R.string.to_spend),
              activity.wording.formatAmount(summary.computeSpendableAmount()),
              activity.money::showMoney)
          .addButtons(
              new Page.Action(R.string.load_money, activity.money::showMoney),
              new Page.Action(R.string.more, this::showMore))
          .addMainButtons(new Page.Action(R.string.pay, activity.pay::showScanner), sell);
    }
    activity.showPage(page.setRefreshAction(this::showHome));
  }

  void addBluetoothNotice(Page page) {
    BleAdapter bluetooth = activity.getSession().bluetooth;
    if (bluetooth.isSupported() && !bluetooth.isUsable()) {
      page.addNotice(
          Severity.WARNING, activity.getString(R.string.bluetooth_off), this::enableBluetooth);
    }
  }

  /** Runs {@code action} if the radio works, and otherwise says why not. */
  void requireBluetooth(Runnable action, Runnable backAction) {
    BleAdapter bluetooth = activity.getSession().bluetooth;
    if (bluetooth.isUsable()) {
      action.run();
      return;
    }
    Page page =
        activity
            .createPage(R.string.app_name, backAction)
            .addOutcome(
                Severity.WARNING,
                activity.getString(R.string.bluetooth_needed),
                "",
                activity.getString(R.string.bluetooth_needed_text))
            .setRefreshAction(() -> requireBluetooth(action, backAction));
    activity.showPage(
        bluetooth.isSupported()
            ? page.addMainButton(R.string.turn_on, this::enableBluetooth)
            : page.addMainButton(R.string.ok, backAction));
  }

  void askRadioPermissions(Runnable continuation) {
    List<String> names = new ArrayList<>(BleAdapter.listPermissions());
    if (Build.VERSION.SDK_INT >= Build.VERSION_CODES.TIRAMISU) {
      names.add(Manifest.permission.POST_NOTIFICATIONS);
    }
    activity.askPermissions(names, continuation);
  }

  private void enableBluetooth() {
    if (BleAdapter.isPermitted(activity)) {
      activity.startActivity(new Intent(BluetoothAdapter.ACTION_REQUEST_ENABLE));
      return;
    }
    askRadioPermissions(
        () -> {
          // After two refusals, Android no longer asks the user.
          if (!BleAdapter.isPermitted(activity)
              && !activity.shouldShowRequestPermissionRationale(
                  BleAdapter.listPermissions().get(0))) {
            activity.openAppSettings();
          }
          activity.refreshPage();
        });
  }

  private void addSyncNotice(Page page) {
    Exception failure = activity.getSession().findSyncFailure().orElse(null);
    if (failure != null && Wording.requiresEnrolment(failure)) {
      page.addNotice(
          Severity.FAILURE,
          activity.getString(R.string.error_key_lost),
          () -> activity.enrolment.showWelcome(this::showHome));
    } else if (failure instanceof KeystoreKeys.UnusableKeyException) {
      Runnable unlock =
          () ->
              activity.reportFailure(
                  failure, activity.getSession().sync::requestSync, this::showHome);
      page.addNotice(Severity.WARNING, activity.getString(R.string.error_key_locked), unlock);
    } else if (failure instanceof RuntimeException
        && !(failure instanceof ApiException refusal && refusal.isRetryable())) {
      page.addNotice(
          Severity.WARNING,
          activity.wording.describeFailure(failure),
          activity.getSession().sync::requestSync);
    }
  }

  private void showMore() {
    AppSession session = activity.getSession();
    Runnable toggleRelaying =
        () -> {
          session.setRelaying(!session.isRelaying());
          activity.refreshPage();
        };
    activity.showPage(
        activity
            .createPage(R.string.more, this::showHome)
            .alignTop()
            .addEntry(activity.getString(R.string.stall_entry), "", activity.sell::openStall)
            .addEntry(activity.getString(R.string.history), "", activity.history::showToday)
            .addEntry(
                activity.getString(R.string.scan_any),
                "",
                () -> activity.scan.showScanner(R.string.scan_hint_any, this::showMore))
            .addEntry(activity.getString(R.string.carry_entry), "", this::showCarryCodes)
            .addEntry(
                activity.getString(R.string.relay_title),
                activity.getString(session.isRelaying() ? R.string.on : R.string.off),
                toggleRelaying)
            .addEntry(
                activity.getString(R.string.set_up_again),
                "",
                () -> activity.enrolment.showWelcome(this::showMore))
            .addText(activity.getString(R.string.wallet_number, activity.getWallet().getId()))
            .setRefreshAction(this::showMore));
  }

  /** For a carrier without a radio, such as the web wallet. */
  private void showCarryCodes() {
    OffpayPhone phone = activity.getSession().phone;
    activity.runTask(
        () ->
            QrBundles.splitBundle(phone.updateRelay().createBundle()).stream()
                .map(PeerText::formatMessage)
                .collect(toList()),
        texts ->
            activity.showPage(
                activity
                    .createPage(R.string.carry_title, this::showMore)
                    .addQrCodes(
                        texts,
                        activity
                            .getResources()
                            .getQuantityString(R.plurals.carry_hint, texts.size(), texts.size()))
                    .addMainButton(
                        R.string.scan_their_codes,
                        () ->
                            activity.scan.showScanner(
                                R.string.scan_hint_any, this::showCarryCodes))),
        this::showMore);
  }
}
