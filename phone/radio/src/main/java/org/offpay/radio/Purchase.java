package org.offpay.radio;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Domain;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.protocol.peer.SellerId;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.SaleMessage.BuyerNonce;
import org.offpay.radio.SaleMessage.SaleAcknowledgement;
import org.offpay.radio.SaleMessage.SaleOffer;
import org.offpay.radio.SaleMessage.SaleQuery;
import org.offpay.radio.SaleMessage.SaleRefusal;
import org.offpay.radio.SaleMessage.SaleReply;
import org.offpay.radio.SaleMessage.SellerNonce;
import org.offpay.radio.SellerCandidates.Candidate;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.UnacknowledgedReply;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;

/**
 * The central's side of one sale, over as many channels as it takes.
 *
 * <pre>
 * SEARCHING -- verified offer, and code --> DECIDING
 * DECIDING  -- confirm ------------------> CONFIRMED   (reject in a comparison: SEARCHING)
 * CONFIRMED -- offer on an open channel -> SIGNED      (from the start, after an interruption)
 * SIGNED    -- acknowledgement ----------> FINISHED    (from any state: timeout or cancellation)
 * </pre>
 *
 * It signs at most once, and only while connected to a seller who has just signed that the request
 * is open. From then on, every channel carries that same reply.
 */
final class Purchase {
  /** A false seller learns each code first, and can retry unseen. This bounds its guesses. */
  static final int MAX_COMPARISON_COUNT = 10;

  private static final long DECISION_TIMEOUT_MILLIS = 120_000;

  /** Two advertising intervals, in which a nearer seller or the expected one can appear. */
  private static final long SURVEY_MILLIS = 200;

  private static final int MIN_RETRY_DELAY_MILLIS = 200;
  private static final int MAX_RETRY_DELAY_MILLIS = 2_000;

  private enum State {
    SEARCHING,
    DECIDING,
    CONFIRMED,
    SIGNED,
    FINISHED
  }

  private final RadioContext context;
  private final Wallet wallet;
  private final long timeoutMillis;
  private final PurchaseListener listener;
  private final SellerCandidates candidates = new SellerCandidates();
  private final RadioTimer deadlineTimer;
  private final RadioTimer connectTimer;
  private State state = State.SEARCHING;
  private Status timeoutStatus = Status.SELLER_NOT_FOUND;
  private @Nullable SellerId seller;
  private @Nullable PaymentRequest request;
  private long amount;
  private boolean isComparison;
  private int comparisonCount;
  private @Nullable PaymentReply reply;
  private boolean isRepetition;
  private @Nullable Attempt attempt;
  private @Nullable PendingOffer pendingOffer;

  Purchase(RadioContext context, Duration timeout, PurchaseListener listener) {
    this.context = context;
    this.listener = listener;
    wallet = context.phone().getWallet();
    timeoutMillis = timeout.toMillis();
    deadlineTimer = new RadioTimer(context.scheduler());
    connectTimer = new RadioTimer(context.scheduler());
    restartDeadline();
  }

  void startWithRequest(PaymentRequest scanned) {
    runWalletStep(
        () -> {
          RequestTerms terms = wallet.verifyRequest(scanned);
          seller = getSellerId(terms.payee().key());
          request = scanned;
          amount = terms.amount();
          if (wallet.findPayment(terms.requestId()).isPresent()) {
            repeatReply(wallet.payRequest(scanned));
          } else {
            resumeInterruptedPayment();
          }
        });
  }

  void startWithStallCode(StallCode code) {
    seller = code.seller();
    amount = code.amount();
    runWalletStep(this::resumeInterruptedPayment);
  }

  void startWithComparison(long buyerAmount) {
    amount = buyerAmount;
    isComparison = true;
  }

  void cancel() {
    finish(Status.CANCELLED, null);
  }

  boolean isActive() {
    return state != State.FINISHED;
  }

  /** A seller who compares codes advertises that instead of her id, and still takes scans. */
  List<UUID> getScanFilter() {
    return seller == null
        ? List.of(context.comparisonService())
        : List.of(RadioContext.getSellerService(seller), context.comparisonService());
  }

  void acceptAdvertisement(String address, UUID service, int signalDbm) {
    if (isActive() && getScanFilter().contains(service)) {
      boolean isSellerId = !service.equals(context.comparisonService());
      long dueAtMillis = context.getElapsedMillis() + (isSellerId ? 0 : SURVEY_MILLIS);
      candidates.addPeer(address, isSellerId, signalDbm, dueAtMillis);
      connectIfNeeded();
    }
  }

  private void connectIfNeeded() {
    if (attempt != null || state == State.DECIDING || state == State.FINISHED) {
      return;
    }
    Candidate candidate = candidates.findBestCandidate().orElse(null);
    if (candidate != null && candidate.dueAtMillis > context.getElapsedMillis()) {
      connectTimer.start(candidate.dueAtMillis - context.getElapsedMillis(), this::connectIfNeeded);
    } else if (candidate != null) {
      candidate.attemptCount++;
      attempt = new Attempt(candidate);
    }
  }

  private void resumeInterruptedPayment() {
    for (UnacknowledgedReply earlier : wallet.listUnacknowledgedReplies(Radio.RESUMPTION_PERIOD)) {
      if (getSellerId(earlier.payeeKey()).equals(seller)) {
        repeatReply(earlier.reply());
      }
    }
  }

  private void repeatReply(PaymentReply earlierReply) {
    reply = earlierReply;
    isRepetition = true;
    state = State.SIGNED;
  }

  private void presentOffer(Candidate source, PaymentRequest offered, @Nullable String code) {
    state = State.DECIDING;
    deadlineTimer.start(DECISION_TIMEOUT_MILLIS, this::cancel);
    pendingOffer = new PendingOffer(source, offered, code);
    listener.onOffer(pendingOffer);
  }

  private void confirmOffer(PaymentRequest offered) {
    state = State.CONFIRMED;
    request = offered;
    seller = getSellerId(offered.terms().payee().key());
    amount = offered.terms().amount();
    timeoutStatus = Status.SELLER_NOT_FOUND;
    restartDeadline();
    context.changeCallback().run();
    if (attempt != null) {
      sendPayment(attempt);
    }
    connectIfNeeded();
  }

  private void rejectOffer(Candidate source) {
    if (!isComparison) {
      cancel();
      return;
    }
    source.isExcluded = true;
    state = State.SEARCHING;
    restartDeadline();
    if (attempt != null) {
      attempt.channel.close();
    }
    connectIfNeeded();
  }

  private void sendPayment(Attempt offeringAttempt) {
    runWalletStep(
        () -> {
          if (isComparison) {
            resumeInterruptedPayment();
          }
          if (reply == null) {
            reply = wallet.payRequest(requireNonNull(request));
            state = State.SIGNED;
          }
          offeringAttempt.sendMessage(new SaleReply(reply));
        });
  }

  private void acceptAcknowledgement(Acknowledgement acknowledgement) {
    if (!acknowledgement.requestId().equals(requireNonNull(reply).getRequestId())) {
      throw new MalformedMessageException(
          "acknowledgement is for the other request " + acknowledgement.requestId());
    }
    PaymentRecord payment;
    try {
      payment = wallet.confirmPayment(acknowledgement);
    } catch (WalletException e) {
      throw new MalformedMessageException("acknowledgement is not the seller's", e);
    }
    Status success = isRepetition ? Status.EARLIER_PAYMENT_CONFIRMED : Status.PAID;
    reportResult(payment.isDeclined() ? Status.DECLINED : success, null);
  }

  /** A refusal may be forged, so it ends the purchase only if no other peer is left to try. */
  private void excludeCandidate(Candidate source, Status status) {
    source.isExcluded = true;
    timeoutStatus = status;
    if (!candidates.findBestCandidate().isPresent()) {
      finish(status, null);
    }
  }

  private void restartDeadline() {
    deadlineTimer.start(timeoutMillis, () -> finish(timeoutStatus, null));
  }

  private void runWalletStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      finish(Status.WALLET_FAILED, e);
    }
  }

  /** Ends the purchase without an acknowledgement. */
  private void finish(Status statusIfUnpaid, @Nullable RuntimeException cause) {
    reportResult(reply == null ? statusIfUnpaid : Status.UNCONFIRMED, cause);
  }

  private void reportResult(Status status, @Nullable RuntimeException cause) {
    if (!isActive()) {
      return;
    }
    state = State.FINISHED;
    pendingOffer = null;
    deadlineTimer.cancel();
    if (attempt != null) {
      attempt.channel.close();
    }
    context.changeCallback().run();
    PaymentRecord payment =
        reply == null ? null : wallet.findPayment(reply.getRequestId()).orElse(null);
    listener.onResult(new PurchaseResult(status, payment, reply, cause));
  }

  private SellerId getSellerId(WalletKey key) {
    return SellerId.of(context.bankId(), key);
  }

  /** One channel to one candidate. */
  private final class Attempt implements RadioChannel.Handler {
    private final Candidate candidate;
    private final RadioChannel channel;
    private final SaleQuery query;
    private @Nullable SaleOffer offer;

    /** The message that awaits an answer. */
    private @Nullable SaleMessage question;

    Attempt(Candidate candidate) {
      this.candidate = candidate;
      RequestId requestId = request == null ? null : request.terms().requestId();
      query = new SaleQuery(seller, requestId, amount, context.generateNonce());
      channel = context.port().openChannel(candidate.address, RadioPort.SALE_PURPOSE, this);
      sendMessage(reply == null ? query : new SaleReply(reply));
    }

    void sendMessage(SaleMessage message) {
      question = message;
      channel.setTimeout(RadioPort.STEP_TIMEOUT_MILLIS);
      channel.queueMessage(message.encode());
      channel.flush();
    }

    @Override
    public void acceptMessage(RadioChannel sameChannel, byte[] encoded) {
      SaleMessage answer = SaleMessage.decode(encoded);
      SaleMessage answered = question;
      question = null;
      channel.setTimeout(DECISION_TIMEOUT_MILLIS);
      if (answered != null && answer instanceof SaleRefusal refusal) {
        acceptRefusal(refusal);
      } else if (answered instanceof SaleQuery && answer instanceof SaleOffer newOffer) {
        acceptOffer(newOffer);
      } else if (answered instanceof BuyerNonce sent && answer instanceof SellerNonce received) {
        acceptSellerNonce(sent.nonce(), received.nonce());
      } else if (answered instanceof SaleReply && answer instanceof SaleAcknowledgement last) {
        acceptAcknowledgement(last.acknowledgement());
      } else {
        throw answer.createOrderError();
      }
    }

    @Override
    public void onClosed(RadioChannel sameChannel) {
      attempt = null;
      int delayMillis =
          Math.min(MAX_RETRY_DELAY_MILLIS, MIN_RETRY_DELAY_MILLIS * candidate.attemptCount);
      candidate.dueAtMillis =
          context.getElapsedMillis() + delayMillis / 2 + context.random().nextInt(delayMillis / 2);
      connectIfNeeded();
    }

    private void acceptRefusal(SaleRefusal refusal) {
      switch (refusal) {
        case BUSY -> timeoutStatus = Status.SELLER_BUSY;
        case OTHER_SELLER -> candidate.isExcluded = true;
        case SALE_CLOSED -> excludeCandidate(candidate, Status.SALE_CLOSED);
        case AMOUNT_REQUIRED -> excludeCandidate(candidate, Status.AMOUNT_REQUIRED);
        case AMOUNT_REFUSED -> excludeCandidate(candidate, Status.AMOUNT_REFUSED);
      }
      channel.close();
    }

    private void acceptOffer(SaleOffer newOffer) {
      verifyOffer(newOffer);
      try {
        wallet.verifyRequest(newOffer.request());
      } catch (WalletException e) {
        if (seller != null) {
          finish(Status.WALLET_FAILED, e);
        }
        candidate.isExcluded = true;
        channel.close();
        return;
      }
      offer = newOffer;
      if (state == State.CONFIRMED) {
        sendPayment(this);
      } else if (!isComparison) {
        presentOffer(candidate, newOffer.request(), null);
      } else if (++comparisonCount <= MAX_COMPARISON_COUNT) {
        sendMessage(new BuyerNonce(context.generateNonce()));
      } else {
        finish(Status.SELLER_NOT_FOUND, null);
      }
    }

    private void verifyOffer(SaleOffer newOffer) {
      RequestTerms terms = newOffer.request().terms();
      WalletKey key = terms.payee().key();
      byte[] transcript =
          SaleOffer.encodeTranscript(query, newOffer.request(), newOffer.commitment());
      if ((seller != null && !seller.equals(getSellerId(key)))
          || (request != null && !request.equals(newOffer.request()))
          || (amount != StallCode.NO_AMOUNT && amount != terms.amount())
          || !key.verifySignature(
              context.crypto(),
              Domain.SALE_OFFER,
              context.bankId(),
              transcript,
              newOffer.signature())) {
        throw new MalformedMessageException("offer is not the seller's answer to this query");
      }
    }

    private void acceptSellerNonce(byte[] buyerNonce, byte[] sellerNonce) {
      SaleOffer committed = requireNonNull(offer);
      if (!Arrays.equals(Sha256.computeDigest(sellerNonce), committed.commitment())) {
        throw new MalformedMessageException("seller nonce differs from its commitment");
      }
      String code = committed.computeCode(context.bankId(), query, buyerNonce, sellerNonce);
      presentOffer(candidate, committed.request(), code);
    }
  }

  private final class PendingOffer implements PurchaseListener.Offer {
    private final Candidate source;
    private final PaymentRequest offered;
    private final @Nullable String code;

    PendingOffer(Candidate source, PaymentRequest offered, @Nullable String code) {
      this.source = source;
      this.offered = offered;
      this.code = code;
    }

    @Override
    public RequestTerms getTerms() {
      return offered.terms();
    }

    @Override
    public @Nullable String getComparisonCode() {
      return code;
    }

    @Override
    public void confirm() {
      scheduleDecision(() -> confirmOffer(offered));
    }

    @Override
    public void reject() {
      scheduleDecision(() -> rejectOffer(source));
    }

    private void scheduleDecision(Runnable decision) {
      context
          .scheduler()
          .scheduleTask(
              0,
              () -> {
                if (equals(pendingOffer)) {
                  pendingOffer = null;
                  decision.run();
                }
              });
    }
  }
}
