package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Activity;
import android.content.Intent;
import java.io.IOException;
import org.junit.Before;
import org.junit.Test;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.radio.Radio;
import org.offpay.radio.SaleTerms;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.SaleResult;

public class PayingTest extends AppTest {
  private OtherPhone seller;

  @Before
  public void startBuyer() throws IOException {
    startApp("Maya", 40_00);
    seller = createOtherPhone("Rosa's Tea", 0);
    loseSignal();
  }

  @Test
  public void pay_sellerWithARadio_takesOneScanAndOneTap() throws IOException {
    PaymentRequest request = seller.wallet.requestPayment(2_50);
    seller.startSelling(SaleTerms.forRequest(request));
    app.tapLabel("Pay").scanMessage(request).expectTexts("Pay €2.50");

    app.tapImmediately("Pay €2.50").expectTexts("Name verified").checkScreen("pay-offer");
    assertThat(getWallet().listPendingPayments())
        .as("payments after a tap that came too early")
        .isEmpty();
    app.tapLabel("Pay €2.50").expectTexts("Paid", "Rosa's Tea").checkScreen("pay-paid");

    assertThat(seller.saleResults).containsExactly(SaleResult.PAID);
    app.tapLabel("Done").expectTexts("€17.50");
    AppDriver.waitUntil(() -> "every GATT client to be closed", bluetooth.openClients::isEmpty);
    app.tapLabel("Pay")
        .scanMessage(request)
        .expectTexts("Purchase", "Pending")
        .checkScreen("purchase");
    assertThat(getWallet().listPendingPayments()).hasSize(1);
  }

  @Test
  public void pay_sellerWithoutARadio_showsTheReplyAlsoAfterARestart() throws IOException {
    app.tapLabel("Pay").scanMessage(seller.wallet.requestPayment(2_50)).tapLabel("Pay €2.50");
    PeerMessage reply = app.readQrCode();
    app.checkScreen("pay-reply");

    restartApp();
    app.tapLabel("Sold today")
        .tapLabel("Rosa")
        .expectTexts("Unconfirmed")
        .tapLabel("Show the code again");

    assertThat(app.readQrCode().encode()).isEqualTo(reply.encode());
    Acceptance acceptance = seller.phone.acceptPayment((PaymentReply) reply);
    app.tapLabel("Scan confirmation").scanMessage(acceptance.acknowledgement()).expectTexts("Paid");
  }

  @Test
  public void pay_radioFindsTheSellerAfterTheTap_replacesTheCodeWithTheResult() {
    PaymentRequest request = seller.wallet.requestPayment(2_50);
    app.tapLabel("Pay").scanMessage(request).tapLabel("Pay €2.50").readQrCode();

    seller.startSelling(SaleTerms.forRequest(request));

    app.expectTexts("Paid", "Done");
    assertThat(seller.saleResults).containsExactly(SaleResult.PAID);
  }

  @Test
  public void pay_priceEnteredAgain_offersTheEarlierPayment() throws IOException {
    app.tapLabel("Pay")
        .scanMessage(seller.wallet.requestPayment(2_50))
        .tapLabel("Pay €2.50")
        .readQrCode();
    PaymentRequest second = seller.wallet.requestPayment(2_50);
    app.tapLabel("Done")
        .tapLabel("Pay")
        .scanMessage(second)
        .expectTexts("Same purchase?")
        .checkScreen("pay-earlier-code");

    seller.startSelling(SaleTerms.forRequest(second));

    app.expectTexts("Already paid", "Nothing new was paid").checkScreen("pay-already-paid");
    assertThat(seller.saleResults).containsExactly(SaleResult.OTHER_REQUEST);
    app.tapLabel("Same purchase").expectTexts("€17.50");
  }

  @Test
  public void pay_printedCode_asksForTheAmount() throws IOException {
    seller.startSelling(SaleTerms.forAnyAmount());

    app.tapLabel("Pay").scanMessage(Radio.createStallCode(seller.wallet)).expectTexts("How much");
    app.typeAmount("1.2").tapLabel("Next").tapLabel("Pay €1.20").expectTexts("Paid");

    assertThat(seller.wallet.getSummary().received().pending()).isEqualTo(1_20);
  }

  @Test
  public void pay_printedCodeAndALinkThatIsAlwaysCut_fallsBackToTheReply() throws IOException {
    bluetooth.maxWrittenByteCount = 400;
    seller.startSelling(SaleTerms.forPrice(1_20));
    app.tapLabel("Pay").scanMessage(Radio.createStallCode(seller.wallet)).tapLabel("Pay €1.20");
    AppDriver.waitUntil(() -> "a payment", () -> !getWallet().listPendingPayments().isEmpty());

    PeerMessage reply = app.checkScreen("pay-waiting").tapLabel("Stop waiting").readQrCode();

    assertThat(seller.phone.acceptPayment((PaymentReply) reply).evaluateSale(1_20))
        .isEqualTo(SaleResult.PAID);
  }

  @Test
  public void pay_withoutACamera_showsTheSellersNumber() throws IOException {
    shadowOf(application).denyPermissions(Manifest.permission.CAMERA);
    seller.startSelling(SaleTerms.forPrice(2_00).withComparison());

    app.tapLabel("Pay").expectTexts("allow the camera").checkScreen("scan-refused");
    app.tapLabel("No camera").expectTexts("Same number?").checkScreen("pay-comparison");

    assertThat(app.readScreen().replace("\u00a0", "")).contains(seller.comparisonCodes.remove());
    app.tapLabel("Pay €2.00").expectTexts("Paid");
  }

  @Test
  public void pay_tooLittleMoneyOrAForeignCode_saysSo() throws IOException {
    app.tapLabel("Pay")
        .scanText("https://example.org/menu")
        .expectTexts("not an offpay code")
        .tapLabel("OK");

    app.scanMessage(seller.wallet.requestPayment(20_01))
        .expectTexts("at most €20.00")
        .checkScreen("pay-too-little");

    assertThat(app.readScreen()).doesNotContain("Pay €");
  }

  @Test
  public void pay_sellerDeclines_showsNotPaid() throws IOException {
    seller.wallet.setPayerLimit(0);
    seller.startSelling(SaleTerms.forPrice(2_00));

    app.tapLabel("Pay").scanMessage(Radio.createStallCode(seller.wallet)).tapLabel("Pay €2.00");

    app.expectTexts("Not paid", "seller’s limit").checkScreen("pay-declined");
  }

  @Test
  public void pay_lockedKey_asksForTheScreenLockAndPaysOnce() {
    keystore.isLocked = true;
    app.tapLabel("Pay").scanMessage(seller.wallet.requestPayment(2_50)).tapLabel("Pay €2.50");
    AppDriver.waitUntil(
        app::readScreen,
        () -> shadowOf(app.getActivity()).peekNextStartedActivityForResult() != null);
    assertThat(getWallet().listPendingPayments()).isEmpty();

    keystore.isLocked = false;
    Intent prompt = shadowOf(app.getActivity()).getNextStartedActivityForResult().intent;
    shadowOf(app.getActivity()).receiveResult(prompt, Activity.RESULT_OK, null);

    PeerMessage reply = app.tapLabel("Pay €2.50").readQrCode();
    assertThat(seller.phone.acceptPayment((PaymentReply) reply).evaluateSale(2_50))
        .isEqualTo(SaleResult.PAID);
  }
}
