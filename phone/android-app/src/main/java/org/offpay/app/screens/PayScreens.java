package org.offpay.app.screens;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.app.R;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.Payment;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.PurchaseListener;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.Radio;
import org.offpay.sdk.RequestPurchase;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.Wallet;

/** The buyer's pages, from a scanned request, a printed stall code or a comparison of codes. */
final class PayScreens {
  private final MainActivity activity;

  /** The running purchase. Events of any other are ignored. */
  private @Nullable Attempt attempt;

  PayScreens(MainActivity activity) {
    this.activity = activity;
  }

  boolean isPaying() {
    return attempt != null;
  }

  void showScanner() {
    activity.endSales();
    activity.scan.showScanner(
        R.string.scan_hint_request,
        activity.home::showHome,
        new Page.Action(R.string.no_camera, () -> compareCodes(StallCode.NO_AMOUNT)));
  }

  void stopPurchase() {
    if (attempt != null) {
      attempt.canceller.run();
      attempt = null;
    }
  }

  void openRequest(PaymentRequest request) {
    activity.endSales();
    Wallet wallet = activity.getWallet();
    activity.runTask(
        () -> wallet.findPayment(wallet.verifyRequest(request).requestId()),
        earlier -> {
          if (earlier.isPresent()) {
            activity.history.showPayment(earlier.get().computeId(), activity.home::showHome);
          } else {
            startRequestPurchase(request);
          }
        },
        this::showScanner);
  }

  void openStall(StallCode stall) {
    startRadioPurchase(
        (radio, listener) -> radio.startPurchase(stall, Radio.DEFAULT_PURCHASE_TIMEOUT, listener),
        () -> openStall(stall),
        amount -> openStall(stall.withAmount(amount)));
  }

  void acceptAcknowledgement(Acknowledgement acknowledgement, Runnable fallback) {
    Wallet wallet = activity.getWallet();
    activity.runTask(() -> wallet.confirmPayment(acknowledgement), this::showAnswer, fallback);
  }

  /** Shows a signed payment, which the seller has not acknowledged, for her camera. */
  void showReply(PaymentReply reply) {
    long amount =
        activity.getWallet().findPayment(reply.getRequestId()).get().getPayment().amount();
    activity.showPage(
        activity
            .createPage(R.string.pay, activity.home::showHome)
            .setTitleAmount(activity.wording.formatAmount(amount))
            .addQrCodes(
                List.of(PeerText.formatMessage(reply)), activity.getString(R.string.reply_hint))
            .addButtons(
                new Page.Action(
                    R.string.scan_confirmation,
                    () ->
                        activity.scan.showScanner(
                            R.string.scan_hint_confirmation, () -> showReply(reply))),
                new Page.Action(R.string.done, activity.home::showHome)));
  }

  private void startRequestPurchase(PaymentRequest request) {
    Attempt started = new Attempt(() -> openRequest(request), amount -> {});
    RequestPurchase purchase =
        new RequestPurchase(
            activity.getWallet(),
            activity.getSession().radio,
            request,
            activity.getOffpay().getWalletExecutor(),
            started::onResult);
    started.canceller = purchase::cancel;
    attempt = started;
    purchase.start();
    Page page = createOfferPage(request.terms(), null);
    RequestPurchase.findEarlierReply(activity.getWallet(), request)
        .ifPresent(
            reply ->
                page.addNotice(
                    Severity.WARNING, describeEarlierReply(reply), () -> showReply(reply)));
    addPayButton(
        page,
        request.terms(),
        () -> {
          showProgress(R.string.paying, R.string.show_code_instead, purchase::confirm);
          purchase.confirm();
        });
    activity.showPage(page);
  }

  private String describeEarlierReply(PaymentReply reply) {
    Payment payment = activity.getWallet().findPayment(reply.getRequestId()).get().getPayment();
    return activity.getString(
        R.string.earlier_reply,
        activity.wording.formatAmount(payment.amount()),
        activity.wording.formatTime(payment.createdAtMillis()));
  }

  private void compareCodes(long amount) {
    startRadioPurchase(
        (radio, listener) ->
            radio.startComparison(amount, Radio.DEFAULT_PURCHASE_TIMEOUT, listener),
        () -> compareCodes(amount),
        this::compareCodes);
  }

  private void startRadioPurchase(
      BiConsumer<Radio, PurchaseListener> starter, Runnable retry, LongConsumer retryWithAmount) {
    activity.endSales();
    activity.home.requireBluetooth(
        () -> {
          Radio radio = activity.getSession().radio;
          Attempt started = new Attempt(retry, retryWithAmount);
          // In the order of RequestPurchase's calls, which could otherwise cancel this purchase.
          Executor executor = activity.getOffpay().getWalletExecutor();
          started.canceller = () -> executor.execute(radio::cancelPurchase);
          attempt = started;
          showProgress(R.string.finding_seller, R.string.cancel, activity.home::showHome);
          activity.runTask(
              () -> {
                starter.accept(radio, started);
                return true;
              },
              ignored -> {},
              this::showScanner);
        },
        this::showScanner);
  }

  private void showOffer(Attempt source, PurchaseListener.Offer offer) {
    String code = offer.getComparisonCode();
    Page page = createOfferPage(offer.getTerms(), code);
    if (code != null) {
      page.addButtons(
          new Page.Action(
              R.string.other_number,
              () -> {
                showProgress(R.string.finding_seller, R.string.cancel, activity.home::showHome);
                offer.reject();
              }));
    }
    addPayButton(
        page,
        offer.getTerms(),
        () -> {
          // The result then says whether a payment was signed.
          showProgress(R.string.paying, R.string.stop_waiting, source.canceller);
          offer.confirm();
        });
    activity.showPage(page);
  }

  private Page createOfferPage(RequestTerms terms, @Nullable String comparisonCode) {
    Page page =
        activity
            .createPage(R.string.pay, activity.home::showHome)
            .addAmount(activity.wording.formatAmount(terms.amount()))
            .addHeading(DisplayNames.sanitize(terms.payee().displayName()));
    return comparisonCode == null
        ? page.addText(activity.getString(R.string.offer_hint))
        : page.addOutcome(
            Severity.WARNING,
            activity.getString(R.string.comparison_question),
            Wording.formatComparisonCode(comparisonCode),
            activity.getString(R.string.comparison_buyer_hint));
  }

  private void addPayButton(Page page, RequestTerms terms, Runnable action) {
    long maxAmount = activity.getWallet().getSummary().computeMaxPaymentAmount();
    if (terms.amount() <= maxAmount) {
      page.addMainButton(
          activity.getString(R.string.pay_amount, activity.wording.formatAmount(terms.amount())),
          action);
    } else {
      page.addNotice(
              Severity.FAILURE,
              activity.getString(
                  R.string.too_little_money, activity.wording.formatAmount(maxAmount)),
              null)
          .addMainButton(R.string.load_money, activity.money::showMoney);
    }
  }

  private void showProgress(int labelId, int buttonId, Runnable action) {
    activity.showPage(
        activity
            .createPage(R.string.pay, action)
            .addOutcome(
                Severity.PENDING,
                activity.getString(labelId),
                "",
                activity.getString(R.string.stay_close))
            .addButtons(new Page.Action(buttonId, action)));
  }

  private void showResult(Attempt source, PurchaseResult result) {
    if (result.payment() != null) {
      activity.getSession().sync.requestSync();
    }
    switch (result.status()) {
      case PAID, DECLINED -> showAnswer(requireNonNull(result.payment()));
      case UNCONFIRMED -> showReply(requireNonNull(result.reply()));
      case EARLIER_PAYMENT_CONFIRMED ->
          showEarlierPayment(requireNonNull(result.payment()), source.retry);
      case AMOUNT_REQUIRED ->
          activity.askAmount(
              R.string.pay,
              activity.getString(R.string.amount_hint),
              R.string.next,
              activity.home::showHome,
              source.retryWithAmount);
      case SELLER_NOT_FOUND -> showUnpaid(R.string.seller_not_found, source.retry);
      case SELLER_BUSY -> showUnpaid(R.string.seller_busy, source.retry);
      case SALE_CLOSED -> showUnpaid(R.string.sale_closed, this::showScanner);
      case AMOUNT_REFUSED -> showUnpaid(R.string.amount_refused, this::showScanner);
      case CANCELLED -> showUnpaid(R.string.purchase_cancelled, source.retry);
      case WALLET_FAILED ->
          activity.reportFailure(
              requireNonNull(result.cause()), source.retry, activity.home::showHome);
    }
  }

  private void showAnswer(PaymentRecord payment) {
    stopPurchase();
    String amount = activity.wording.formatAmount(payment.getPayment().amount());
    Page page = activity.createPage(R.string.pay, activity.home::showHome);
    if (payment.isDeclined() || payment.state() == PaymentState.REJECTED) {
      page.addOutcome(
          Severity.FAILURE,
          activity.getString(R.string.not_paid),
          amount,
          activity.wording.describePayment(payment).text());
    } else {
      String text =
          payment.payeeName() + "\n" + activity.wording.describePayer(payment.getPayment());
      page.addOutcome(Severity.SUCCESS, activity.getString(R.string.paid), amount, text);
    }
    activity.showPage(page.addMainButton(R.string.done, activity.home::showHome));
  }

  private void showEarlierPayment(PaymentRecord record, Runnable retry) {
    stopPurchase();
    Payment payment = record.getPayment();
    String text =
        activity.getString(
            R.string.earlier_payment_text,
            record.payeeName(),
            activity.wording.formatTime(payment.createdAtMillis()));
    activity.showPage(
        activity
            .createPage(R.string.pay, activity.home::showHome)
            .addOutcome(
                Severity.WARNING,
                activity.getString(R.string.earlier_payment),
                activity.wording.formatAmount(payment.amount()),
                text)
            .addButtons(new Page.Action(R.string.another_purchase, retry))
            .addMainButton(R.string.same_purchase, activity.home::showHome));
  }

  private void showUnpaid(int textId, Runnable retry) {
    stopPurchase();
    activity.showPage(
        activity
            .createPage(R.string.pay, activity.home::showHome)
            .addOutcome(
                Severity.WARNING,
                activity.getString(R.string.nothing_paid),
                "",
                activity.getString(textId))
            .addMainButton(R.string.try_again, retry));
  }

  private final class Attempt implements PurchaseListener {
    final Runnable retry;
    final LongConsumer retryWithAmount;
    Runnable canceller = () -> {};

    Attempt(Runnable retry, LongConsumer retryWithAmount) {
      this.retry = retry;
      this.retryWithAmount = retryWithAmount;
    }

    @Override
    public void onOffer(Offer offer) {
      postEvent(() -> showOffer(this, offer));
    }

    @Override
    public void onResult(PurchaseResult result) {
      postEvent(() -> showResult(this, result));
    }

    private void postEvent(Runnable event) {
      activity.mainExecutor.execute(
          () -> {
            if (equals(attempt)) {
              event.run();
            }
          });
    }
  }
}
