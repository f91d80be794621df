package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.KeyguardManager;
import android.content.ClipData;
import android.content.ClipboardManager;
import android.content.Intent;
import android.content.pm.ApplicationInfo;
import android.security.keystore.KeyGenParameterSpec;
import java.io.File;
import java.io.IOException;
import org.junit.Test;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.app.bluetooth.BleAdapter;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.peer.PaymentRequest;

public class EnrolmentTest extends AppTest {
  @Test
  public void enrol_scannedLink_createsAKeyBehindTheScreenLockAndNoBackedUpStore()
      throws IOException {
    app = new AppDriver(new Intent()).expectTexts("without signal").checkScreen("welcome");
    app.tapLabel("Scan the link").scanText(createLink(bank.registerWallet("Rosa's Tea", 0)));
    app.expectTexts("localhost").checkScreen("enrol").tapLabel("Set up my wallet");

    app.expectTexts("Rosa's Tea", "Sold today", "Online").checkScreen("home-new");
    assertThat(keystore.specifications.values())
        .singleElement()
        .matches(KeyGenParameterSpec::isUserAuthenticationRequired);
    assertThat(application.getApplicationInfo().flags & ApplicationInfo.FLAG_ALLOW_BACKUP).isZero();
    assertThat(new File(application.getNoBackupFilesDir(), "wallet/wallet.log")).isNotEmpty();
    assertThat(shadowOf(app.getActivity()).getLastRequestedPermission().requestedPermissions)
        .containsAll(BleAdapter.listPermissions());
    restartApp();
    app.expectTexts("Rosa's Tea");
  }

  @Test
  public void enrol_sharedMessageWithoutScreenLock_waitsForOne() throws IOException {
    KeyguardManager keyguard = application.getSystemService(KeyguardManager.class);
    shadowOf(keyguard).setIsDeviceSecure(false);
    String message = "Your wallet: " + createLink(bank.registerWallet("Rosa", 0)) + ". Thank you";
    app = new AppDriver(new Intent(Intent.ACTION_SEND).putExtra(Intent.EXTRA_TEXT, message));
    app.expectTexts("Screen lock needed").checkScreen("enrol-screen-lock");

    shadowOf(keyguard).setIsDeviceSecure(true);
    app.controller.pause().resume();

    app.tapLabel("Set up my wallet").expectTexts("Rosa", "Sold today");
  }

  @Test
  public void enrol_cutLinkNoSignalAndOtherWallet_saysWhyAndLosesNothing() throws IOException {
    String link = createLink(bank.registerWallet("Rosa", 0));
    app = new AppDriver(new Intent());
    copyText(link.substring(0, link.indexOf('#') + 20));
    app.tapLabel("Paste the link")
        .expectTexts("not a complete link")
        .checkScreen("error")
        .tapLabel("OK");

    copyText(link);
    loseSignal();
    app.tapLabel("Paste the link")
        .tapLabel("Set up my wallet")
        .expectTexts("did not answer")
        .tapLabel("OK");
    regainSignal();
    app.tapLabel("Set up my wallet").expectTexts("Sold today");

    copyText(createLink(bank.registerWallet("Other", 0)));
    app.tapLabel("More")
        .tapLabel("Set up again")
        .tapLabel("Paste the link")
        .tapLabel("Set up my wallet");
    app.expectTexts("for another wallet");
    restartApp();
    app.expectTexts("Rosa", "Online");
  }

  @Test
  public void enrol_afterTheScreenLockWasRemoved_keepsThePayments() throws IOException {
    startApp("Rosa", 0);
    OtherPhone buyer = createOtherPhone("Maya", 10_00);
    getSession().phone.acceptPayment(buyer.wallet.payRequest(getWallet().requestPayment(2_50)));
    WalletId wallet = getWallet().getId();

    keystore.keys.clear();
    restartApp();
    app.expectTexts("no longer works", "€2.50").checkScreen("home-key-lost");
    copyText(
        WebWalletLinks.createEnrolmentLink(getOrigin(), bank.createReplacementCode(wallet))
            .toString());
    app.tapLabel("This phone’s key").tapLabel("Paste the link").tapLabel("Set up my wallet");

    app.expectTexts("Online", "€2.50");
    assertThat(app.readScreen()).doesNotContain("no longer works");
    app.tapLabel("Sell").typeAmount("1").tapLabel("Show code");
    assertThat(buyer.wallet.verifyRequest((PaymentRequest) app.readQrCode()).amount())
        .isEqualTo(1_00);
  }

  private void copyText(String text) {
    application
        .getSystemService(ClipboardManager.class)
        .setPrimaryClip(ClipData.newPlainText("", text));
  }
}
