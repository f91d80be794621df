package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.app.AppDriver.awaitResult;
import static org.robolectric.Shadows.shadowOf;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.Before;
import org.junit.Test;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.RelaySchedule;
import org.offpay.sdk.QrBundles;
import org.offpay.wallet.PaymentState;
import org.robolectric.RuntimeEnvironment;

public class SellingTest extends AppTest {
  private OtherPhone buyer;

  @Before
  public void startStall() throws IOException {
    startApp("Rosa's Tea", 0);
    buyer = createOtherPhone("Maya", 20_00);
    loseSignal();
  }

  @Test
  public void sell_overTheRadio_takesOneScanThenSettlesAndRefunds() throws IOException {
    app.tapLabel("Sell").typeAmount("002.5078").expectTexts("2.50 EUR").checkScreen("sell-price");
    assertThat(app.needsScrolling()).isFalse();
    PeerMessage request = app.tapLabel("Show code").readQrCode();
    app.checkScreen("sell-request");

    assertThat(awaitResult(buyer.startPurchase(request)).status()).isEqualTo(Status.PAID);

    app.expectTexts("Accepted", "€2.50").checkScreen("sell-accepted");
    AppDriver.advanceTime(Duration.ofMinutes(2));
    app.expectTexts("Earlier sale").goBack().expectTexts("Sold today | €2.50").checkScreen("home");
    app.tapLabel("Sold today")
        .expectTexts("1 sale", "on its way", "Pending")
        .checkScreen("takings");
    regainSignal();
    app.expectTexts("Settled").tapLabel("Customer").checkScreen("sale");
    app.tapLabel("Refund a part").typeAmount("1").tapLabel("Next").checkScreen("refund");
    app.tapLabel("Refund €1.00")
        .expectTexts("Refunded €1.00")
        .checkScreen("refund-done")
        .tapLabel("OK");
    app.expectTexts("Partly refunded").goBack().expectTexts("€1.50", "After refunds of €1.00");
    app.tapLabel("Day before").expectTexts("0 sales");
    AppDriver.waitUntil(() -> "the refund", () -> readBalance(buyer.phone) == 1_00);
  }

  @Test
  public void sell_buyerWithoutARadio_takesTwoScansAndCountsAReplyOnce() throws IOException {
    PaymentReply reply = buyer.wallet.payRequest(showRequest("2.5"));
    app.tapLabel("Scan their payment")
        .checkScreen("scan")
        .scanMessage(reply)
        .expectTexts("Accepted");
    PeerMessage acknowledgement = app.tapLabel("Show confirmation").readQrCode();
    app.checkScreen("sell-confirmation");
    assertThat(buyer.wallet.confirmPayment((Acknowledgement) acknowledgement).state())
        .isEqualTo(PaymentState.ACCEPTED);

    app.tapLabel("OK").tapLabel("Next sale").typeAmount("2.5").tapLabel("Show code");
    app.tapLabel("Scan their payment").scanMessage(reply);

    app.expectTexts("Already counted", "€2.50 is still due").checkScreen("sell-already-counted");
    assertThat(getWallet().getSummary().received().pending()).isEqualTo(2_50);
  }

  @Test
  public void sell_priceEnteredAgainAfterACutLink_asksWhetherItIsTheSamePurchase()
      throws IOException {
    PaymentRequest second = interruptSaleAndRepeatIt();
    app.checkScreen("sell-same-purchase");
    assertThat(awaitResult(buyer.startPurchase(second)).status()).isEqualTo(Status.SALE_CLOSED);

    app.tapLabel("Same purchase").expectTexts("Accepted", "Next sale");

    assertThat(getSession().phone.acceptPayment(buyer.wallet.payRequest(second)).getStatus())
        .isEqualTo(AcceptanceStatus.REQUEST_CANCELLED);
    assertThat(getWallet().getSummary().received().pending()).isEqualTo(2_50);
  }

  @Test
  public void sell_answerIsAnotherPurchase_offersTheSaleAgain() {
    PaymentRequest second = interruptSaleAndRepeatIt();

    assertThat(app.tapLabel("Another purchase").readQrCode()).isEqualTo(second);

    assertThat(awaitResult(buyer.startPurchase(second)).status()).isEqualTo(Status.PAID);
    app.expectTexts("Accepted");
    assertThat(getWallet().getSummary().received().pending()).isEqualTo(5_00);
  }

  @Test
  public void sell_cancelledSaleIsPaid_showsNotPaid() throws IOException {
    PaymentReply reply = buyer.wallet.payRequest(showRequest("3"));
    app.tapLabel("Cancel sale").typeAmount("4").tapLabel("Show code");

    app.tapLabel("Scan their payment").scanMessage(reply);

    app.expectTexts("Not paid", "cancelled")
        .checkScreen("sell-declined")
        .goBack()
        .expectTexts("Sold today | €0.00");
  }

  @Test
  public void sell_bankRejectsADoubleSpend_turnsRedAndTellsTheSeller() throws IOException {
    OtherPhone clone = createClone(buyer);
    OtherPhone neighbor = createOtherPhone("Ben", 0);
    clone.wallet.payRequest(neighbor.wallet.requestPayment(1_00));
    clone.phone.synchronize();
    awaitResult(buyer.startPurchase(showRequest("2")));
    app.expectTexts("Accepted");

    regainSignal();

    app.expectTexts("Not paid", "same money twice").goBack();
    app.expectTexts("rejected sales of €2.00", "Sold today | €0.00").tapLabel("The bank rejected");
    app.expectTexts("Rejected").checkScreen("rejected").goBack().expectTexts("Sold today");
    assertThat(app.readScreen()).doesNotContain("rejected");
  }

  @Test
  public void sell_buyerWithoutACamera_showsHerNumber() throws IOException {
    showRequest("2");
    app.tapLabel("No camera").expectTexts("Ask the customer");
    CompletableFuture<Boolean> decision = new CompletableFuture<>();
    CompletableFuture<PurchaseResult> result = buyer.startPurchase(null, decision);
    AppDriver.waitUntil(() -> "a code", () -> !buyer.comparisonCodes.isEmpty());
    String code = buyer.comparisonCodes.remove();

    app.expectTexts(code.substring(0, 3) + "\u00a0" + code.substring(3))
        .checkScreen("sell-comparison");
    decision.complete(true);

    assertThat(awaitResult(result).status()).isEqualTo(Status.PAID);
    app.expectTexts("Accepted");
  }

  @Test
  public void sell_printedCodeAndAQueue_showsEachPayment() throws IOException {
    bluetooth.maxMtu = 23;
    app.tapLabel("More")
        .checkScreen("more")
        .tapLabel("Sell with a printed code")
        .checkScreen("stall");
    StallCode code = (StallCode) app.tapLabel("Code to print").readQrCode();
    app.checkScreen("stall-code");

    List<CompletableFuture<PurchaseResult>> results =
        List.of(
            buyer.startPurchase(code.withAmount(1_20)),
            createOtherPhone("Ben", 5_00).startPurchase(code.withAmount(3_00)));

    assertThat(results).map(result -> awaitResult(result).status()).containsOnly(Status.PAID);
    app.expectTexts("€1.20", "€3.00")
        .checkScreen("stall-queue")
        .goBack()
        .expectTexts("Sold today | €4.20");
  }

  @Test
  public void sell_bluetoothTurnedOnDuringTheSale_reachesTheBuyer() throws IOException {
    setBluetoothEnabled(false);
    AppDriver.waitUntil(() -> "silence", () -> bluetooth.countAdvertisers() == 0);
    app.controller.pause().resume();
    app.expectTexts("turn on Bluetooth").checkScreen("home-bluetooth-off");
    PaymentRequest request = showRequest("1");

    setBluetoothEnabled(true);

    assertThat(awaitResult(buyer.startPurchase(request)).status()).isEqualTo(Status.PAID);
  }

  @Test
  public void relay_carrierWithSignalIsNearby_bringsTheReceiptWithoutATap() throws IOException {
    getSession().phone.acceptPayment(buyer.wallet.payRequest(getWallet().requestPayment(2_50)));
    buyer.phone.synchronize();
    app.tapLabel("Sold today").expectTexts("Pending");
    assertThat(shadowOf(application).getNextStartedService().getComponent().getClassName())
        .isEqualTo(RelayService.class.getName());

    buyer.getRadio().startRelaying(RelaySchedule.MAINS);

    app.expectTexts("Settled", "Offline");
  }

  @Test
  public void relay_byQrCodes_bringsTheReceipt() throws IOException {
    OtherPhone carrier = createOtherPhone("Carol", 0);
    getSession().phone.acceptPayment(buyer.wallet.payRequest(getWallet().requestPayment(2_50)));
    app.tapLabel("More").tapLabel("Hand payments");
    AppDriver.waitUntil(
        () -> "the packet",
        () ->
            carrier
                    .phone
                    .importBundle("app", (RelayBundle) app.readQrCode())
                    .transferred()
                    .receivedPacketCount()
                > 0);
    app.checkScreen("hand-over");
    carrier.phone.synchronize();

    app.tapLabel("Scan their codes");
    QrBundles.splitBundle(carrier.phone.updateRelay().createBundle()).forEach(app::scanMessage);

    AppDriver.waitUntil(
        () -> "the receipt", () -> getWallet().getSummary().received().settled() == 2_50);
  }

  @Test
  public void sell_largestFontAndAmount_cutsNoText() throws IOException {
    RuntimeEnvironment.setFontScale(2);
    regainSignal();
    restartApp();
    app.expectTexts("Online").checkScreen("large-home");
    app.tapLabel("Sell").typeAmount("123456789.99").checkScreen("large-price");
    app.tapLabel("Show code")
        .expectTexts("over the bank’s limit")
        .checkScreen("large-error")
        .tapLabel("OK");
    PeerMessage request = app.typeAmount("12.5").tapLabel("Show code").readQrCode();
    app.checkScreen("large-request");
    awaitResult(buyer.startPurchase(request));
    app.expectTexts("Accepted").checkScreen("large-accepted");
  }

  private PaymentRequest showRequest(String price) {
    return (PaymentRequest)
        app.tapLabel("Sell").typeAmount(price).tapLabel("Show code").readQrCode();
  }

  /** Returns the second request, at which the buyer has repeated her payment of the first. */
  private PaymentRequest interruptSaleAndRepeatIt() {
    bluetooth.maxWrittenByteCount = 400;
    CompletableFuture<PurchaseResult> first = buyer.startPurchase(showRequest("2.5"));
    AppDriver.waitUntil(() -> "a payment", () -> !buyer.wallet.listPendingPayments().isEmpty());
    buyer.getRadio().cancelPurchase();
    assertThat(awaitResult(first).status()).isEqualTo(Status.UNCONFIRMED);
    bluetooth.maxWrittenByteCount = Integer.MAX_VALUE;
    app.goBack();
    PaymentRequest second = showRequest("2.5");
    assertThat(awaitResult(buyer.startPurchase(second)).status())
        .isEqualTo(Status.EARLIER_PAYMENT_CONFIRMED);
    app.expectTexts("Is this the same purchase?");
    return second;
  }
}
