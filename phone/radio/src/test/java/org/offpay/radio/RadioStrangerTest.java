package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.radio.RadioFixture.PRICE;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.radio.PurchaseListener.Offer;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.RadioAdapter.Advertisement;
import org.offpay.radio.RadioFixture.Buyer;
import org.offpay.radio.RadioFixture.Discovery;
import org.offpay.radio.RadioFixture.Handset;
import org.offpay.radio.SaleMessage.BuyerNonce;
import org.offpay.radio.SaleMessage.SaleOffer;
import org.offpay.radio.SaleMessage.SaleQuery;
import org.offpay.radio.SaleMessage.SaleRefusal;
import org.offpay.radio.SaleMessage.SellerNonce;

/** Sales beside a neighbor who has a valid wallet, and who may break the protocol. */
class RadioStrangerTest {
  private final RadioFixture fixture = new RadioFixture(5);
  private final SimulatedAir air = fixture.air;
  private final Handset seller = fixture.createHandset("Tea");
  private final Handset neighbor = fixture.createHandset("Tea");
  private final Handset buyer = fixture.createHandset("Buyer");
  private final byte[] nonce = new byte[SaleMessage.NONCE_LENGTH];

  @ParameterizedTest
  @EnumSource
  void purchase_nearerNeighborComparesCodes_paysTheSeller(Discovery discovery) {
    neighbor.adapter.signalDbm = -30;
    neighbor.startSelling(Discovery.COMPARISON);

    Buyer purchase = buyer.startPurchase(seller, seller.startSelling(discovery));

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
    assertThat(purchase.offers).hasSize(discovery == Discovery.COMPARISON ? 2 : 1);
    assertThat(seller.getReceivedAmount()).isEqualTo(buyer.getSentAmount()).isEqualTo(PRICE);
  }

  @ParameterizedTest
  @EnumSource(names = {"SCREEN_CODE", "STALL_CODE"})
  void purchase_neighborAdvertisesTheSellersUuid_isNeverShownItsOffer(Discovery discovery) {
    startImpostor(getSellerService(), this::sendNeighborsOffer);
    Buyer purchase = buyer.startPurchase(seller.startSelling(discovery), Offer::confirm);

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);

    assertThat(air.connections).hasSizeGreaterThan(1);
    assertThat(purchase.offers).hasSize(1);
    assertThat(seller.getReceivedAmount()).isEqualTo(buyer.getSentAmount()).isEqualTo(PRICE);
  }

  @Test
  void purchase_impostorsRefuseOrStaySilent_reachesTheSeller() {
    startImpostor(
        getSellerService(),
        (channel, message) -> channel.queueMessage(SaleRefusal.SALE_CLOSED.encode()));
    startImpostor(getSellerService(), (channel, message) -> {});

    Buyer purchase = buyer.startPurchase(seller, seller.startSelling(Discovery.STALL_CODE));

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
    assertThat(air.connections).hasSize(3);
  }

  @Test
  void purchase_replayedOfferOfTheSeller_signsNothing() {
    PaymentRequest request = seller.wallet.requestPayment(PRICE);
    SaleOffer recorded =
        signOffer(seller, new SaleQuery(seller.getStallCode().seller(), null, 0, nonce), request);
    startImpostor(
        getSellerService(), (channel, message) -> channel.queueMessage(recorded.encode()));

    Buyer purchase = buyer.startPurchase(seller.getStallCode(), Offer::confirm);

    assertThat(purchase.awaitStatus()).isEqualTo(Status.SELLER_NOT_FOUND);
    assertThat(purchase.offers).isEmpty();
  }

  @Test
  void comparison_impostorChoosesItsNonceLast_getsNoCodeShownAndFewAttempts() {
    List<BuyerNonce> learnedNonces = new ArrayList<>();
    startImpostor(
        getComparisonService(),
        (channel, message) -> {
          if (message instanceof BuyerNonce buyerNonce) {
            learnedNonces.add(buyerNonce);
            channel.queueMessage(new SellerNonce(buyerNonce.nonce()).encode());
          } else {
            sendNeighborsOffer(channel, message);
          }
        });
    Buyer purchase = buyer.startPurchase(null, Offer::confirm);

    assertThat(purchase.awaitStatus()).isEqualTo(Status.SELLER_NOT_FOUND);

    assertThat(purchase.offers).isEmpty();
    assertThat(learnedNonces).hasSize(Purchase.MAX_COMPARISON_COUNT);
  }

  @Test
  void comparison_strangerInTheMiddleForwardsBothNonces_codesDiffer() {
    seller.startSelling(Discovery.COMPARISON);
    seller.adapter.signalDbm = -90;
    List<RadioChannel> upstream = new ArrayList<>();
    ScriptedPeer client = ScriptedPeer.createSilentPeer(fixture);
    List<SaleQuery> queries = new ArrayList<>();
    startImpostor(
        getComparisonService(),
        (toBuyer, message) -> {
          if (message instanceof SaleQuery query) {
            queries.add(query);
            upstream.add(
                client.port.openChannel(
                    seller.adapter.address,
                    RadioPort.SALE_PURPOSE,
                    (toSeller, answer) -> {
                      toBuyer.queueMessage(substituteRequest(queries.get(0), answer));
                      toBuyer.flush();
                    }));
          }
          upstream.get(0).queueMessage(message.encode());
          upstream.get(0).flush();
        });

    Buyer purchase = buyer.startPurchase(null, offer -> {});
    air.runUntil(() -> !purchase.offers.isEmpty(), 10_000);

    Offer shown = purchase.offers.get(0);
    assertThat(shown.getTerms().payee()).isEqualTo(neighbor.wallet.getCertificate());
    assertThat(seller.shownCodes).hasSize(1).doesNotContain(shown.getComparisonCode());
  }

  @Test
  void selling_floodOfQueries_storesABoundedCountOfRequests() {
    PeerMessage code = seller.startSelling(Discovery.STALL_CODE);
    ScriptedPeer flooder = ScriptedPeer.createSilentPeer(fixture);
    List<SaleMessage> answers = new ArrayList<>();
    long durationMillis = 120_000;

    for (air.advanceTime(1); air.getElapsedMillis() < durationMillis; air.advanceTime(200)) {
      flooder
          .port
          .openChannel(
              seller.adapter.address,
              RadioPort.SALE_PURPOSE,
              (channel, answer) -> {
                answers.add(SaleMessage.decode(answer));
                channel.close();
              })
          .queueMessage(new SaleQuery(seller.getStallCode().seller(), null, 0, nonce).encode());
    }

    assertThat(answers).hasSizeGreaterThan(500);
    assertThat(answers.stream().filter(SaleOffer.class::isInstance).count())
        .isLessThanOrEqualTo(
            Seller.MAX_UNPAID_OFFER_BURST + durationMillis / Seller.UNPAID_OFFER_INTERVAL_MILLIS);
    assertThat(buyer.startPurchase(seller, code).awaitStatus()).isEqualTo(Status.PAID);
  }

  @Test
  void purchase_strangersHoldEveryChannel_evictsOne() {
    PeerMessage code = seller.startSelling(Discovery.STALL_CODE);
    for (int index = 0; index < RadioPort.MAX_INCOMING_COUNT; index++) {
      fixture.createHandset("Idle").startPurchase(code, offer -> {});
    }
    air.advanceTime(5_000);

    Buyer purchase = buyer.startPurchase(seller, code);

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
    assertThat(purchase.durationMillis).isLessThan(2_000);
  }

  private byte[] substituteRequest(SaleQuery query, byte[] sellersAnswer) {
    if (!(SaleMessage.decode(sellersAnswer) instanceof SaleOffer offer)) {
      return sellersAnswer;
    }
    PaymentRequest request = neighbor.wallet.requestPayment(PRICE);
    byte[] transcript = SaleOffer.encodeTranscript(query, request, offer.commitment());
    return new SaleOffer(request, offer.commitment(), neighbor.wallet.signSaleOffer(transcript))
        .encode();
  }

  private void sendNeighborsOffer(RadioChannel channel, SaleMessage query) {
    PaymentRequest request = neighbor.wallet.requestPayment(PRICE);
    channel.queueMessage(signOffer(neighbor, (SaleQuery) query, request).encode());
  }

  private SaleOffer signOffer(Handset signer, SaleQuery query, PaymentRequest request) {
    byte[] commitment = Sha256.computeDigest(nonce);
    byte[] transcript = SaleOffer.encodeTranscript(query, request, commitment);
    return new SaleOffer(request, commitment, signer.wallet.signSaleOffer(transcript));
  }

  /** Starts a peripheral that a buyer finds first, and that gets each message but the opening. */
  private void startImpostor(UUID service, BiConsumer<RadioChannel, SaleMessage> script) {
    ScriptedPeer impostor =
        new ScriptedPeer(
            fixture,
            () ->
                (opened, opening) ->
                    opened.setHandler(
                        (channel, message) -> script.accept(channel, SaleMessage.decode(message))));
    impostor.adapter.signalDbm = -20;
    impostor.port.setAdvertisement(new Advertisement(service, 20));
  }

  private UUID getSellerService() {
    return RadioContext.getSellerService(seller.getStallCode().seller());
  }

  private UUID getComparisonService() {
    neighbor.startSelling(Discovery.COMPARISON);
    air.advanceTime(1);
    UUID service = neighbor.adapter.advertisement.service();
    neighbor.restartRadio();
    return service;
  }
}
