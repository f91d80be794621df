package org.offpay.sdk;

import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.radio.PurchaseListener;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.Radio;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.UnacknowledgedReply;
import org.offpay.wallet.Wallet;

/**
 * Pays a scanned request, whose seller may or may not have a radio. The user is asked at once. If
 * the seller has made her offer when the user confirms, the payment goes over the radio. Otherwise
 * it is signed for a QR code, and the radio still delivers it if it finds her.
 *
 * <p>Each method returns at once. Its work and the listener run on a serial {@code executor}.
 */
public final class RequestPurchase {
  private final Wallet wallet;
  private final Radio radio;
  private final PaymentRequest request;
  private final Executor executor;
  private final Consumer<PurchaseResult> listener;
  private @Nullable Attempt attempt;
  private boolean isConfirmed;

  /**
   * {@code listener} gets each change of the outcome. After {@code UNCONFIRMED} the app shows the
   * reply as a QR code, and an acknowledgement over the radio may still follow.
   */
  public RequestPurchase(
      Wallet wallet,
      Radio radio,
      PaymentRequest request,
      Executor executor,
      Consumer<PurchaseResult> listener) {
    this.wallet = wallet;
    this.radio = radio;
    this.request = request;
    this.executor = executor;
    this.listener = listener;
  }

  /**
   * Returns an unacknowledged payment of the last hour to the seller of {@code request}. The app
   * asks whether this is the same purchase, for which she has entered the price again.
   */
  public static Optional<PaymentReply> findEarlierReply(Wallet wallet, PaymentRequest request) {
    return wallet.listUnacknowledgedReplies(Radio.RESUMPTION_PERIOD).stream()
        .filter(earlier -> earlier.payeeKey().equals(request.terms().payee().key()))
        .map(UnacknowledgedReply::reply)
        .findFirst();
  }

  /** Looks for the seller while the user decides. It signs nothing. */
  public void start() {
    executor.execute(this::startAttempt);
  }

  /** Pays, at most once. A second call stops waiting for the radio, and yields the QR code. */
  public void confirm() {
    executor.execute(
        () -> {
          PurchaseListener.Offer offer = attempt == null || isConfirmed ? null : attempt.offer;
          isConfirmed = true;
          if (offer != null) {
            offer.confirm();
          } else {
            payByCode();
          }
        });
  }

  /** Stops the radio. A payment that is signed stays unconfirmed. */
  public void cancel() {
    executor.execute(this::endAttempt);
  }

  private void startAttempt() {
    attempt = new Attempt();
    radio.startPurchase(request, Radio.DEFAULT_PURCHASE_TIMEOUT, attempt);
  }

  private void endAttempt() {
    if (attempt != null) {
      attempt = null;
      radio.cancelPurchase();
    }
  }

  private void payByCode() {
    PaymentReply reply;
    try {
      reply = wallet.payRequest(request);
    } catch (RuntimeException e) {
      endAttempt();
      // The radio may have had the answer since the user confirmed.
      PaymentRecord answered =
          findPayment().filter(found -> found.acceptanceStatus() != null).orElse(null);
      listener.accept(
          answered == null
              ? new PurchaseResult(Status.WALLET_FAILED, null, null, e)
              : new PurchaseResult(
                  answered.isDeclined() ? Status.DECLINED : Status.PAID, answered, null, null));
      return;
    }
    listener.accept(new PurchaseResult(Status.UNCONFIRMED, findPayment().get(), reply, null));
    attempt = new Attempt();
    attempt.isDelivery = true;
    radio.startPurchase(request, Radio.DEFAULT_PURCHASE_TIMEOUT, attempt);
  }

  private void acceptResult(PurchaseResult result, boolean isDelivery) {
    attempt = null;
    switch (result.status()) {
      case EARLIER_PAYMENT_CONFIRMED ->
          listener.accept(
              isDelivery
                  ? new PurchaseResult(Status.PAID, result.payment(), result.reply(), null)
                  : result);
      case UNCONFIRMED, SELLER_NOT_FOUND, CANCELLED -> {
        if (isConfirmed && !isDelivery) {
          payByCode();
        }
      }
      default -> listener.accept(result);
    }
  }

  private Optional<PaymentRecord> findPayment() {
    return wallet.findPayment(request.terms().requestId());
  }

  private final class Attempt implements PurchaseListener {
    @Nullable Offer offer;

    /** Whether it carries the reply that {@link #payByCode} has signed. */
    boolean isDelivery;

    @Override
    public void onOffer(Offer newOffer) {
      executor.execute(() -> offer = newOffer);
    }

    @Override
    public void onResult(PurchaseResult result) {
      executor.execute(
          () -> {
            if (equals(attempt)) {
              acceptResult(result, isDelivery);
            }
          });
    }
  }
}
