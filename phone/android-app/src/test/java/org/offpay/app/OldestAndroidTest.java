package org.offpay.app;

import java.io.IOException;
import org.junit.Test;
import org.offpay.radio.Radio;
import org.offpay.radio.SaleTerms;
import org.robolectric.annotation.Config;

/** The minimum version has other permissions and other Bluetooth methods. */
@Config(sdk = 26)
public class OldestAndroidTest extends AppTest {
  @Test
  public void sellAndPay_overTheRadio_settle() throws IOException {
    startApp("Rosa", 20_00);
    OtherPhone neighbor = createOtherPhone("Ben", 10_00);

    neighbor.startPurchase(app.tapLabel("Sell").typeAmount("2").tapLabel("Show code").readQrCode());
    app.expectTexts("Accepted").checkScreen("android-8-accepted").goBack();
    neighbor.startSelling(SaleTerms.forPrice(3_00));
    app.tapLabel("Pay").scanMessage(Radio.createStallCode(neighbor.wallet)).tapLabel("Pay €3.00");

    app.expectTexts("Paid").tapLabel("Done").tapLabel("Sold today");
    AppDriver.waitUntil(app::readScreen, () -> app.readScreen().split("Settled").length == 3);
  }
}
