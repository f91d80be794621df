package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.radio.RadioFixture.PRICE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.PurchaseListener.Offer;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.RadioFixture.Buyer;
import org.offpay.radio.RadioFixture.Discovery;
import org.offpay.radio.RadioFixture.Handset;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.WalletException;

class RadioSaleTest {
  private final RadioFixture fixture = new RadioFixture(1);
  private final SimulatedAir air = fixture.air;
  private final Handset seller = fixture.createHandset("N".repeat(128));
  private final Handset buyer = fixture.createHandset("Buyer");

  @ParameterizedTest
  @EnumSource
  void purchase_everyMtu_takesAtMost3RoundTripsAnd2Seconds(Discovery discovery) {
    long maxMillis = 0;
    for (int mtu = 23; mtu <= 517; mtu++) {
      air.mtu = mtu;
      air.connections.clear();
      Buyer purchase = buyer.startPurchase(seller, seller.startSelling(discovery));

      assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
      assertThat(purchase.result.payment().state()).isEqualTo(PaymentState.ACCEPTED);
      assertThat(air.connections).hasSize(1);
      assertThat(air.connections.get(0).turnCount)
          .isEqualTo(discovery == Discovery.COMPARISON ? 6 : 4);
      maxMillis = Math.max(maxMillis, purchase.durationMillis);
      air.advanceTime(30_000);
    }
    System.out.printf("%s: at most %d ms%n", discovery, maxMillis);
    assertThat(maxMillis).isLessThanOrEqualTo(2_000);
    assertThat(seller.getReceivedAmount())
        .isEqualTo(buyer.getSentAmount())
        .isEqualTo(PRICE * seller.countPaidSales());
  }

  @ParameterizedTest
  @EnumSource(names = {"STALL_CODE", "COMPARISON"})
  void purchase_queueOf20WhoDecideFor5Seconds_eachPaysOnce(Discovery discovery) {
    PeerMessage code = seller.startSelling(discovery);
    List<Handset> queue =
        IntStream.range(0, 20).mapToObj(index -> fixture.createHandset("B" + index)).toList();

    List<Buyer> purchases = new ArrayList<>();
    for (Handset next : queue) {
      purchases.add(next.startPurchase(code, offer -> air.scheduleTask(5_000, offer::confirm)));
    }

    assertThat(purchases).extracting(Buyer::awaitStatus).containsOnly(Status.PAID);
    System.out.printf("%s: 20 buyers in %d ms%n", discovery, air.getElapsedMillis());
    assertThat(queue).extracting(Handset::getSentAmount).containsOnly(PRICE);
    assertThat(seller.saleResults).hasSize(20).containsOnly(SaleResult.PAID);
  }

  @Test
  void purchase_twoBuyersScanOneScreen_onlyOneSigns() {
    PeerMessage code = seller.startSelling(Discovery.SCREEN_CODE);
    Handset other = fixture.createHandset("Other");

    Buyer first = buyer.startPurchase(code, offer -> air.scheduleTask(3_000, offer::confirm));
    Buyer second = other.startPurchase(seller, code);

    assertThat(List.of(first.awaitStatus(), second.awaitStatus()))
        .containsExactly(Status.PAID, Status.SALE_CLOSED);
    assertThat(other.getSentAmount()).isZero();
  }

  @Test
  void purchase_anotherBuyerHoldsTheRequest_reportsABusySeller() {
    PeerMessage code = seller.startSelling(Discovery.SCREEN_CODE);
    Buyer undecided = fixture.createHandset("Undecided").startPurchase(code, offer -> {});
    air.runUntil(() -> !undecided.offers.isEmpty(), 2_000);

    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.SELLER_BUSY);
  }

  @Test
  void purchase_sellerRetypesAnUnconfirmedSale_deliversTheFirstPaymentInstead() {
    PaymentRequest first = (PaymentRequest) seller.startSelling(Discovery.SCREEN_CODE);
    buyer.wallet.payRequest(first);

    Buyer purchase = buyer.startPurchase(seller, seller.startSelling(Discovery.SCREEN_CODE));

    assertThat(purchase.awaitStatus()).isEqualTo(Status.EARLIER_PAYMENT_CONFIRMED);
    assertThat(seller.saleResults).containsExactly(SaleResult.OTHER_REQUEST);
    assertThat(seller.getReceivedAmount()).isEqualTo(buyer.getSentAmount()).isEqualTo(PRICE);
  }

  @Test
  void purchase_unacknowledgedPaymentIsOverAnHourOld_paysAgain() {
    buyer.wallet.payRequest(seller.wallet.requestPayment(PRICE));
    air.advanceTime(Radio.RESUMPTION_PERIOD.toMillis() + 1);

    Buyer purchase = buyer.startPurchase(seller, seller.startSelling(Discovery.STALL_CODE));

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
  }

  @Test
  void purchase_stallCodeWhileScreenShowsRequest_paysThatRequest() {
    PaymentRequest request = (PaymentRequest) seller.startSelling(Discovery.SCREEN_CODE);
    PeerMessage printed = PeerText.parseMessage(PeerText.formatMessage(seller.getStallCode()));

    assertThat(buyer.startPurchase(seller, printed).awaitStatus()).isEqualTo(Status.PAID);

    assertThat(seller.wallet.findPayment(request.terms().requestId())).isPresent();
  }

  @Test
  void purchase_amountsOfBothSides_mustAgree() {
    StallCode code = seller.getStallCode();
    seller.radio.startSelling(SaleTerms.forAnyAmount(), seller);
    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.AMOUNT_REQUIRED);
    assertThat(buyer.startPurchase(seller, code.withAmount(7)).awaitStatus())
        .isEqualTo(Status.PAID);

    seller.startSelling(Discovery.STALL_CODE);

    assertThat(buyer.startPurchase(seller, code.withAmount(7)).awaitStatus())
        .isEqualTo(Status.AMOUNT_REFUSED);
    assertThat(seller.getReceivedAmount()).isEqualTo(buyer.getSentAmount()).isEqualTo(7);
  }

  @Test
  void purchase_priceRisesBeforeTheReply_isNotShownAsPaid() {
    Buyer purchase =
        buyer.startPurchase(
            seller.startSelling(Discovery.STALL_CODE),
            offer -> {
              seller.radio.startSelling(SaleTerms.forPrice(2 * PRICE), seller);
              offer.confirm();
            });

    purchase.awaitStatus();

    assertThat(seller.saleResults).containsExactly(SaleResult.AMOUNT_MISMATCH);
  }

  @Test
  void purchase_saleReplacedWhileBuyerIsDisconnected_signsNothing() {
    Buyer purchase =
        buyer.startPurchase(
            seller.startSelling(Discovery.SCREEN_CODE),
            offer -> {
              air.connections.forEach(SimulatedAir.Connection::cut);
              seller.startSelling(Discovery.SCREEN_CODE);
              air.scheduleTask(1_000, offer::confirm);
            });

    assertThat(purchase.awaitStatus()).isEqualTo(Status.SALE_CLOSED);
    assertThat(buyer.getSentAmount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void purchase_sellerStopsWhileBuyerDecides_signsNothing(Discovery discovery) {
    Buyer purchase =
        buyer.startPurchase(
            seller.startSelling(discovery),
            offer -> {
              seller.radio.stopSelling();
              air.scheduleTask(Seller.LINGER_MILLIS + 5_000, offer::confirm);
            });

    assertThat(purchase.awaitStatus()).isEqualTo(Status.SELLER_NOT_FOUND);
    assertThat(buyer.getSentAmount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void purchase_saleReplacedWhileBuyerDecides_signsNothing(Discovery discovery) {
    Buyer purchase =
        buyer.startPurchase(
            seller.startSelling(discovery),
            offer -> {
              seller.startSelling(Discovery.SCREEN_CODE);
              air.scheduleTask(1_000, offer::confirm);
            });

    assertThat(purchase.awaitStatus()).isEqualTo(Status.SALE_CLOSED);
    assertThat(buyer.getSentAmount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void purchase_sellerStopsAsBuyerConfirms_isPaidOnce(Discovery discovery) {
    Buyer purchase =
        buyer.startPurchase(
            seller.startSelling(discovery),
            offer -> {
              offer.confirm();
              seller.radio.stopSelling();
            });

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
    assertThat(seller.saleResults).containsExactly(SaleResult.PAID);
  }

  @Test
  void purchase_rejectedUnansweredOrWithoutSeller_signsNothingAndStopsScanning() {
    StallCode code = seller.getStallCode();
    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.SELLER_NOT_FOUND);
    seller.startSelling(Discovery.STALL_CODE);

    assertThat(buyer.startPurchase(code, Offer::reject).awaitStatus()).isEqualTo(Status.CANCELLED);
    Buyer unanswered = buyer.startPurchase(code, offer -> {});
    assertThat(unanswered.awaitStatus()).isEqualTo(Status.CANCELLED);
    unanswered.offers.get(0).confirm();
    long elapsedMillis = air.getElapsedMillis();
    air.advanceTime(60_000);

    assertThat(buyer.getSentAmount()).isZero();
    assertThat(buyer.adapter.scanMillis).isEqualTo(elapsedMillis);
  }

  @Test
  void purchase_aboveTheAllowancesLimit_reportsTheWalletsRefusal() {
    seller.radio.startSelling(SaleTerms.forPrice(5_001), seller);

    Buyer purchase = buyer.startPurchase(seller, seller.getStallCode());

    assertThat(purchase.awaitStatus()).isEqualTo(Status.WALLET_FAILED);
    assertThat(purchase.result.cause()).isInstanceOf(WalletException.class);
  }

  @Test
  void purchase_declinedBySeller_isReportedOnBothSidesAndNotResumed() {
    seller.wallet.setPayerLimit(1);
    PeerMessage code = seller.startSelling(Discovery.STALL_CODE);
    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.DECLINED);

    seller.wallet.setPayerLimit(1_000);

    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.PAID);
    assertThat(seller.saleResults).containsExactly(SaleResult.DECLINED, SaleResult.PAID);
  }

  @Test
  void startPurchase_stallOfAnotherBank_namesBothBanks() {
    StallCode foreign = new RadioFixture(2).createHandset("Foreign").getStallCode();

    assertThatThrownBy(() -> buyer.startPurchase(seller, foreign))
        .hasMessageContainingAll(
            foreign.bankId().toString(), seller.getStallCode().bankId().toString());
  }

  @Test
  void startPurchase_tenInARow_staysWithinAndroidsScanLimit() {
    PeerMessage code = seller.startSelling(Discovery.STALL_CODE);

    for (int index = 0; index < 10; index++) {
      assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.PAID);
    }

    List<Long> times = buyer.adapter.scanStartTimesMillis;
    for (int index = 5; index < 10; index++) {
      assertThat(times.get(index) - times.get(index - 5)).isGreaterThanOrEqualTo(30_000);
    }
  }

  @Test
  void stopSelling_makesNoOfferAndThenStopsAdvertising() {
    PeerMessage code = seller.startSelling(Discovery.STALL_CODE);

    seller.radio.stopSelling();

    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.SALE_CLOSED);
    air.advanceTime(Seller.LINGER_MILLIS);
    assertThat(seller.adapter.advertisement).isNull();
  }
}
