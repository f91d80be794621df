package org.offpay.app.screens;

import android.app.KeyguardManager;
import android.content.Intent;
import android.provider.Settings;
import org.jspecify.annotations.Nullable;
import org.offpay.app.OffpayApplication;
import org.offpay.app.R;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.sdk.EnrolmentLink;

/** Setting the wallet up from the bank's link, for the first time or with a new key. */
record EnrolmentScreens(MainActivity activity) {
  void showWelcome(@Nullable Runnable backAction) {
    Runnable showAgain = () -> showWelcome(backAction);
    activity.showPage(
        activity
            .createPage(R.string.app_name, backAction)
            .addHeading(activity.getString(R.string.welcome_heading))
            .addText(activity.getString(R.string.welcome_text))
            .addButtons(
                new Page.Action(R.string.paste_link, () -> activity.scan.pasteText(showAgain)))
            .addMainButton(
                R.string.scan_link,
                () -> activity.scan.showScanner(R.string.scan_hint_link, showAgain)));
  }

  /** The code works once, so it is used only after a tap. */
  void showConfirmation(EnrolmentLink link) {
    activity.endSales();
    Page page =
        activity
            .createPage(R.string.set_up, activity.home::showHome)
            .setRefreshAction(() -> showConfirmation(link));
    if (activity.getSystemService(KeyguardManager.class).isDeviceSecure()) {
      page.addText(activity.getString(R.string.enrol_address))
          .addHeading(link.gateway().getHost())
          .addText(activity.getString(R.string.enrol_text))
          .addMainButton(R.string.set_up_wallet, () -> enrolPhone(link));
    } else {
      page.addOutcome(
              Severity.WARNING,
              activity.getString(R.string.screen_lock_needed),
              "",
              activity.getString(R.string.screen_lock_text))
          .addMainButton(
              R.string.open_settings,
              () -> activity.startActivity(new Intent(Settings.ACTION_SECURITY_SETTINGS)));
    }
    activity.showPage(page);
  }

  private void enrolPhone(EnrolmentLink link) {
    OffpayApplication application = activity.getOffpay();
    activity.showPage(
        activity
            .createPage(R.string.set_up, null)
            .addOutcome(Severity.PENDING, activity.getString(R.string.asking_bank), "", ""));
    activity.runTask(
        () -> {
          try {
            application.enrolPhone(link);
          } finally {
            application.openSession();
          }
          return true;
        },
        ignored -> {
          activity.home.showHome();
          activity.home.askRadioPermissions(activity::refreshPage);
        },
        () -> showConfirmation(link));
  }
}
