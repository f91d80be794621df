package org.offpay.radio;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.SellerId;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.RadioAdapter.Advertisement;
import org.offpay.radio.SaleMessage.BuyerNonce;
import org.offpay.radio.SaleMessage.SaleAcknowledgement;
import org.offpay.radio.SaleMessage.SaleOffer;
import org.offpay.radio.SaleMessage.SaleQuery;
import org.offpay.radio.SaleMessage.SaleRefusal;
import org.offpay.radio.SaleMessage.SaleReply;
import org.offpay.radio.SaleMessage.SellerNonce;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;

/**
 * The peripheral's side of sales. A session takes at most a query, a nonce and a reply, in that
 * order. A reply needs no query and no state outside the wallet, so a buyer can repeat it on a new
 * channel, also after this process has restarted.
 */
final class Seller {
  /** After her last sale she stays reachable for buyers whose acknowledgement was lost. */
  static final long LINGER_MILLIS = 30_000;

  /** Each new offer costs strangers nothing, and the seller a row or a guess at her code. */
  static final int MAX_UNPAID_OFFER_BURST = 32;

  static final long UNPAID_OFFER_INTERVAL_MILLIS = 2_000;

  private static final int ADVERTISING_INTERVAL_MILLIS = 100;
  private static final long DECISION_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_REMEMBERED_REQUEST_COUNT = 128;

  private final RadioContext context;
  private final Wallet wallet;
  private final RadioBudget offerBudget;
  private final RadioTimer lingerTimer;
  private final Map<RequestId, PaymentRequest> issuedRequests = new LinkedHashMap<>();
  private final Map<Session, RadioChannel> offeringChannels = new LinkedHashMap<>();
  private @Nullable Stall stall;

  /** The session that was offered the terms' request, so that two buyers do not both pay it. */
  private @Nullable Session requestHolder;

  private record Stall(SellerId id, SaleTerms terms, SellerListener listener, boolean isOpen) {}

  Seller(RadioContext context) {
    this.context = context;
    wallet = context.phone().getWallet();
    offerBudget =
        new RadioBudget(
            context.scheduler(), MAX_UNPAID_OFFER_BURST, 1.0 / UNPAID_OFFER_INTERVAL_MILLIS);
    lingerTimer = new RadioTimer(context.scheduler());
  }

  void startSelling(SaleTerms terms, SellerListener listener) {
    lingerTimer.cancel();
    SellerId id = SellerId.of(context.bankId(), wallet.getCertificate().key());
    if (stall != null && !stall.terms().equals(terms)) {
      withdrawOffers();
    }
    stall = new Stall(id, terms, listener, true);
  }

  void stopSelling() {
    if (stall != null && stall.isOpen()) {
      stall = new Stall(stall.id(), stall.terms(), stall.listener(), false);
      withdrawOffers();
      lingerTimer.start(
          LINGER_MILLIS,
          () -> {
            stall = null;
            context.changeCallback().run();
          });
    }
  }

  @Nullable Advertisement getAdvertisement() {
    if (stall == null) {
      return null;
    }
    return new Advertisement(
        stall.isOpen() && stall.terms().comparesCodes()
            ? context.comparisonService()
            : RadioContext.getSellerService(stall.id()),
        ADVERTISING_INTERVAL_MILLIS);
  }

  /** Returns the handler of a new buyer's channel, or null if this phone is not selling. */
  RadioChannel.@Nullable Handler createSession() {
    return stall == null ? null : new Session(stall.listener());
  }

  /**
   * A buyer signs without a new query while her channel is open, and not every peripheral can
   * disconnect. After {@code BUSY} she opens a new channel, also if her reply was in flight.
   */
  private void withdrawOffers() {
    new LinkedHashMap<>(offeringChannels)
        .forEach(
            (session, channel) -> {
              session.sendMessage(channel, SaleRefusal.BUSY);
              channel.flush();
            });
  }

  private SaleMessage acceptReply(Stall current, PaymentReply reply) {
    Acceptance acceptance;
    try {
      acceptance = context.phone().acceptPayment(reply);
    } catch (WalletException e) {
      if (e.getCode() != WalletException.Code.UNKNOWN_REQUEST) {
        throw e;
      }
      return SaleRefusal.OTHER_SELLER;
    }
    SaleResult result = evaluateSale(current.terms(), acceptance);
    if (result == SaleResult.PAID) {
      offerBudget.addTokens(1);
    }
    current.listener().onPayment(acceptance, result);
    return new SaleAcknowledgement(acceptance.acknowledgement());
  }

  private static SaleResult evaluateSale(SaleTerms terms, Acceptance acceptance) {
    if (terms.request() != null) {
      return acceptance.evaluateSale(terms.request());
    }
    // Each buyer has a request of her own, so none supersedes another.
    SaleResult result =
        acceptance.evaluateSale(
            terms.amount() == StallCode.NO_AMOUNT ? acceptance.payment().amount() : terms.amount());
    return result == SaleResult.OTHER_REQUEST ? SaleResult.PAID : result;
  }

  private static @Nullable SaleRefusal checkQuery(Stall current, SaleQuery query) {
    SaleTerms terms = current.terms();
    if (query.seller() == null ? !terms.comparesCodes() : !query.seller().equals(current.id())) {
      return SaleRefusal.OTHER_SELLER;
    }
    if (!current.isOpen()) {
      return SaleRefusal.SALE_CLOSED;
    }
    if (query.amount() == StallCode.NO_AMOUNT) {
      return terms.amount() == StallCode.NO_AMOUNT ? SaleRefusal.AMOUNT_REQUIRED : null;
    }
    if (terms.amount() == StallCode.NO_AMOUNT || terms.amount() == query.amount()) {
      return null;
    }
    return query.requestId() == null ? SaleRefusal.AMOUNT_REFUSED : SaleRefusal.SALE_CLOSED;
  }

  private PaymentRequest issueRequest(long amount) {
    PaymentRequest request = wallet.requestPayment(amount);
    issuedRequests.put(request.terms().requestId(), request);
    if (issuedRequests.size() > MAX_REMEMBERED_REQUEST_COUNT) {
      issuedRequests.remove(issuedRequests.keySet().iterator().next());
    }
    return request;
  }

  private final class Session implements RadioChannel.Handler {
    private final SellerListener listener;
    private final byte[] sellerNonce = context.generateNonce();
    private @Nullable SaleQuery query;
    private @Nullable SaleOffer offer;
    private @Nullable String comparisonCode;
    private boolean hasEnded;

    Session(SellerListener listener) {
      this.listener = listener;
    }

    @Override
    public void acceptMessage(RadioChannel channel, byte[] encoded) {
      sendMessage(channel, answerMessage(SaleMessage.decode(encoded)));
    }

    void sendMessage(RadioChannel channel, SaleMessage message) {
      hasEnded = message instanceof SaleRefusal || message instanceof SaleAcknowledgement;
      if (hasEnded) {
        offeringChannels.remove(this);
      } else {
        offeringChannels.put(this, channel);
      }
      channel.queueMessage(message.encode());
      channel.setTimeout(hasEnded ? RadioPort.STEP_TIMEOUT_MILLIS : DECISION_TIMEOUT_MILLIS);
    }

    @Override
    public void onClosed(RadioChannel channel) {
      offeringChannels.remove(this);
      if (equals(requestHolder)) {
        requestHolder = null;
      }
      listener.onBuyerLeft(comparisonCode);
    }

    private SaleMessage answerMessage(SaleMessage message) {
      if (hasEnded) {
        throw message.createOrderError();
      }
      if (stall == null) {
        return SaleRefusal.SALE_CLOSED;
      }
      if (message instanceof SaleReply reply) {
        return acceptReply(stall, reply.reply());
      }
      if (message instanceof SaleQuery newQuery && query == null) {
        query = newQuery;
        SaleRefusal refusal = checkQuery(stall, newQuery);
        return refusal == null ? answerQuery(stall.terms(), newQuery) : refusal;
      }
      if (message instanceof BuyerNonce buyerNonce
          && query != null
          && query.seller() == null
          && offer != null
          && comparisonCode == null) {
        // The code is on her screen before the peer can compute it, so no guess is hidden.
        comparisonCode =
            offer.computeCode(context.bankId(), query, buyerNonce.nonce(), sellerNonce);
        listener.onComparison(comparisonCode, offer.request().terms());
        return new SellerNonce(sellerNonce);
      }
      throw message.createOrderError();
    }

    private SaleMessage answerQuery(SaleTerms terms, SaleQuery newQuery) {
      RequestId expectedId = newQuery.requestId();
      PaymentRequest request =
          terms.request() != null ? terms.request() : issuedRequests.get(expectedId);
      if (request == null ? expectedId != null : !isOpen(request, expectedId)) {
        return SaleRefusal.SALE_CLOSED;
      }
      if (terms.request() != null && isHeldByOtherSession(terms.request())) {
        return SaleRefusal.BUSY;
      }
      if (request == null || newQuery.seller() == null) {
        if (!offerBudget.hasTokens(1)) {
          return SaleRefusal.BUSY;
        }
        offerBudget.addTokens(-1);
      }
      if (terms.request() != null) {
        requestHolder = this;
      }
      try {
        return createOffer(
            newQuery,
            request != null ? request : issueRequest(Math.max(terms.amount(), newQuery.amount())));
      } catch (WalletException e) {
        if (e.getCode() != WalletException.Code.AMOUNT_OVER_LIMIT) {
          throw e;
        }
        return SaleRefusal.AMOUNT_REFUSED;
      }
    }

    private boolean isOpen(PaymentRequest request, @Nullable RequestId expectedId) {
      RequestId id = request.terms().requestId();
      return (expectedId == null || expectedId.equals(id)) && !wallet.findPayment(id).isPresent();
    }

    private boolean isHeldByOtherSession(PaymentRequest request) {
      return requestHolder != null
          && requestHolder.offer != null
          && requestHolder.offer.request().equals(request);
    }

    private SaleOffer createOffer(SaleQuery newQuery, PaymentRequest request) {
      byte[] commitment = Sha256.computeDigest(sellerNonce);
      byte[] transcript = SaleOffer.encodeTranscript(newQuery, request, commitment);
      offer = new SaleOffer(request, commitment, wallet.signSaleOffer(transcript));
      return offer;
    }
  }
}
