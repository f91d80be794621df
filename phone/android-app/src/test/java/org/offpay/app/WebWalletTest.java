package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.Test;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** The app and the web wallet read each other's QR codes from the pixels of their screens. */
public class WebWalletTest extends AppTest {
  @Test
  public void sale_withTheWebWalletWithoutSignal_settlesInBothDirections() throws IOException {
    try (WebWalletPhone web = new WebWalletPhone()) {
      startApp("Rosa's Tea", 40_00);
      WalletId webWallet = bank.registerWallet("Web 店", 30_00);
      web.openLink(createLink(webWallet))
          .tapButtons("Set up my wallet")
          .expectText("Your bank balance is €30.00")
          .tapButtons("Load", "9", "Load onto this phone")
          .expectText("Loaded")
          .tapButtons("Done")
          .expectText("Ready to spend €9.00");
      loseSignal();

      app.tapLabel("Sell").typeAmount("2.5").tapLabel("Show code");
      web.tapButtons("Scan")
          .scanUntilShown(app::captureQrCode, "Rosa's Tea")
          .tapButtons("Pay €2.50");
      app.tapLabel("Scan their payment")
          .scanPicture(web.expectText("Show this to").captureQrCode())
          .expectTexts("Accepted", "€2.50")
          .tapLabel("Show confirmation");
      web.tapButtons("Scan their confirmation").scanUntilShown(app::captureQrCode, "Accepted.");
      app.tapLabel("OK").goBack().expectTexts("Sold today | €2.50");

      web.tapButtons("Done", "Sell", "7", "Show code").expectText("Let the customer scan this");
      app.tapLabel("Pay")
          .scanPicture(web.captureQrCode())
          .expectTexts("Web 店")
          .tapLabel("Pay €7.00");
      web.tapButtons("Scan their payment").scanUntilShown(app::captureQrCode, "Accepted");
      app.tapLabel("Scan confirmation").scanPicture(web.captureQrCode()).expectTexts("Paid");

      regainSignal();
      AppDriver.waitUntil(() -> "both receipts", () -> getWallet().listPendingPayments().isEmpty());
      assertThat(readBalance(getSession().phone)).isEqualTo(22_50);
      assertThat(
              bank.bankApi
                  .execute(BankCalls.getWallet(webWallet, Consistency.STRONG))
                  .funds()
                  .balance())
          .isEqualTo(28_00);
    }
  }
}
