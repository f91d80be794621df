package org.offpay.app.screens;

import static java.util.Objects.requireNonNull;

import android.os.SystemClock;
import android.view.HapticFeedbackConstants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.app.R;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.Payment;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.radio.Radio;
import org.offpay.radio.SaleTerms;
import org.offpay.radio.SellerListener;
import org.offpay.sdk.OffpayPhone;
import org.offpay.sdk.Takings;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;

/**
 * The seller's pages. A payment has the same result page whether the radio or the camera brought
 * it. The radio offers a sale only while it is on the screen, so never during a question.
 */
final class SellScreens implements SellerListener {
  /** After this time a result is no longer green, so nobody takes it for the next customer's. */
  static final long RESULT_LIFETIME_MILLIS = 120_000;

  private static final int MAX_STALL_ENTRY_COUNT = 20;

  private final MainActivity activity;
  private final List<String> comparisonCodes = new ArrayList<>();
  private final Deque<Result> stallResults = new ArrayDeque<>();

  /** The request that the seller is waiting to have paid. */
  private @Nullable PaymentRequest openSale;

  /** What the radio offers. */
  private @Nullable SaleTerms terms;

  private @Nullable Payment latestPaidPayment;

  private record Result(Acceptance acceptance, SaleResult outcome, long elapsedMillis) {
    boolean isFresh() {
      return SystemClock.elapsedRealtime() - elapsedMillis < RESULT_LIFETIME_MILLIS;
    }
  }

  SellScreens(MainActivity activity) {
    this.activity = activity;
  }

  void showPrice() {
    activity.endSales();
    Wallet wallet = activity.getWallet();
    activity.askAmount(
        R.string.sell,
        activity.getString(R.string.price_hint),
        R.string.show_code,
        activity.home::showHome,
        amount ->
            activity.runTask(
                () -> wallet.requestPayment(amount), this::openRequest, this::showPrice));
  }

  /** Serves a queue of buyers, who scan the printed code and enter their amounts. */
  void openStall() {
    activity.home.requireBluetooth(
        () -> {
          stallResults.clear();
          offerTerms(SaleTerms.forAnyAmount());
          showStall();
        },
        activity.home::showHome);
  }

  /** Leaves the request valid, because a buyer may have paid it. */
  void stopSelling() {
    openSale = null;
    withdrawOffer();
  }

  void acceptReply(PaymentReply reply, Runnable fallback) {
    OffpayPhone phone = activity.getSession().phone;
    boolean hasSale = openSale != null;
    activity.runTask(
        () -> phone.acceptPayment(reply),
        acceptance -> {
          // The radio may have delivered the same reply since the camera saw it.
          if (!hasSale || !repeatsLatestSale(acceptance)) {
            acceptPayment(acceptance, acceptance.evaluateSale(acceptance.payment().amount()));
          }
        },
        fallback);
  }

  @Override
  public void onPayment(Acceptance acceptance, SaleResult outcome) {
    activity.mainExecutor.execute(
        () -> {
          // A buyer who has missed the acknowledgement repeats her reply, unseen by both users.
          if (!repeatsLatestSale(acceptance) && activity.getOffpay().findSession().isPresent()) {
            acceptPayment(acceptance, outcome);
          }
        });
  }

  @Override
  public void onComparison(String comparisonCode, RequestTerms offered) {
    activity.mainExecutor.execute(
        () -> {
          comparisonCodes.add(comparisonCode);
          activity.refreshPage();
        });
  }

  @Override
  public void onBuyerLeft(@Nullable String comparisonCode) {
    activity.mainExecutor.execute(
        () -> {
          if (comparisonCodes.remove(comparisonCode)) {
            activity.refreshPage();
          }
        });
  }

  /**
   * Returns whether the seller has just seen this payment accepted, and has begun no other sale.
   */
  private boolean repeatsLatestSale(Acceptance acceptance) {
    return openSale == null && terms == null && acceptance.payment().equals(latestPaidPayment);
  }

  private void openRequest(PaymentRequest request) {
    openSale = request;
    offerTerms(SaleTerms.forRequest(request));
    showRequest(request);
  }

  private void showRequest(PaymentRequest request) {
    Runnable showAgain = () -> showRequest(request);
    boolean isComparing = terms != null && terms.comparesCodes();
    Page page =
        activity
            .createPage(
                R.string.sell, isComparing ? () -> openRequest(request) : activity.home::showHome)
            .setTitleAmount(activity.wording.formatAmount(request.terms().amount()));
    Page.Action cancel =
        new Page.Action(R.string.cancel_sale, () -> cancelSale(request, this::showPrice));
    if (isComparing) {
      addComparisonCodes(page);
      page.addButtons(cancel, new Page.Action(R.string.show_code, () -> openRequest(request)))
          .setRefreshAction(showAgain);
    } else {
      page.addQrCodes(
              List.of(PeerText.formatMessage(request)), activity.getString(R.string.request_hint))
          .addButtons(cancel, new Page.Action(R.string.no_camera, () -> startComparing(showAgain)));
    }
    activity.showPage(
        page.addMainButton(
            R.string.scan_their_payment,
            () -> activity.scan.showScanner(R.string.scan_hint_reply, showAgain)));
  }

  private void startComparing(Runnable showAgain) {
    activity.home.requireBluetooth(
        () -> {
          offerTerms(requireNonNull(terms).withComparison());
          showAgain.run();
        },
        showAgain);
  }

  private void addComparisonCodes(Page page) {
    page.addText(
        activity.getString(
            comparisonCodes.isEmpty()
                ? R.string.comparison_waiting
                : R.string.comparison_seller_hint));
    comparisonCodes.forEach(code -> page.addAmount(Wording.formatComparisonCode(code)));
  }

  private void cancelSale(PaymentRequest request, Runnable next) {
    Wallet wallet = activity.getWallet();
    stopSelling();
    activity.runTask(
        () -> {
          wallet.cancelRequest(request.terms().requestId());
          return true;
        },
        ignored -> next.run(),
        activity.history::showToday);
  }

  private void acceptPayment(Acceptance acceptance, SaleResult outcomeWithoutSale) {
    SaleResult outcome = openSale == null ? outcomeWithoutSale : acceptance.evaluateSale(openSale);
    Result result = new Result(acceptance, outcome, SystemClock.elapsedRealtime());
    activity.getSession().sync.requestSync();
    activity.refreshPageAfter(RESULT_LIFETIME_MILLIS);
    activity.getWindow().getDecorView().performHapticFeedback(HapticFeedbackConstants.LONG_PRESS);
    if (outcome == SaleResult.PAID) {
      openSale = null;
      latestPaidPayment = acceptance.payment();
    }
    if (terms != null && terms.request() == null) {
      addStallResult(result);
    } else if (activity.pay.isPaying()) {
      activity.showToast(
          activity.getString(describeResult(result).labelId()) + " " + formatAmount(result));
    } else {
      withdrawOffer();
      showResult(result);
    }
  }

  private void addStallResult(Result result) {
    stallResults.addFirst(result);
    if (stallResults.size() > MAX_STALL_ENTRY_COUNT) {
      stallResults.removeLast();
    }
    showStall();
  }

  private void showResult(Result result) {
    Wording.Description description = describeResult(result);
    Page page =
        activity
            .createPage(R.string.sell, activity.home::showHome)
            .addOutcome(
                description.severity(),
                activity.getString(description.labelId()),
                formatAmount(result),
                description.text())
            .setRefreshAction(() -> showResult(result));
    Page.Action showReceipt =
        new Page.Action(R.string.show_confirmation, () -> showAcknowledgement(result));
    PaymentRequest due = openSale;
    if (due == null) {
      page.addButtons(showReceipt).addMainButton(R.string.next_sale, this::showPrice);
    } else if (result.outcome() == SaleResult.OTHER_REQUEST) {
      // She may have entered the price again after an interruption, and would charge it twice.
      Runnable keepPayment =
          () ->
              cancelSale(
                  due,
                  () -> {
                    latestPaidPayment = result.acceptance().payment();
                    activity.refreshPageAfter(RESULT_LIFETIME_MILLIS);
                    showResult(
                        new Result(
                            result.acceptance(), SaleResult.PAID, SystemClock.elapsedRealtime()));
                  });
      page.addButtons(new Page.Action(R.string.another_purchase, () -> openRequest(due)))
          .addMainButton(R.string.same_purchase, keepPayment);
    } else {
      // A buyer cannot pay a request again after a decline.
      Wallet wallet = activity.getWallet();
      Runnable resume =
          result.acceptance().payment().requestId().equals(due.terms().requestId())
              ? () ->
                  activity.runTask(
                      () -> wallet.requestPayment(due.terms().amount()),
                      this::openRequest,
                      this::showPrice)
              : () -> openRequest(due);
      page.addButtons(showReceipt).addMainButton(R.string.back_to_sale, resume);
    }
    activity.showPage(page);
  }

  private void showAcknowledgement(Result result) {
    activity.showPage(
        activity
            .createPage(R.string.sell, () -> showResult(result))
            .addQrCodes(
                List.of(PeerText.formatMessage(result.acceptance().acknowledgement())),
                activity.getString(R.string.confirmation_hint))
            .addMainButton(R.string.ok, () -> showResult(result)));
  }

  private void showStall() {
    Page page =
        activity
            .createPage(R.string.stall_title, activity.home::showHome)
            .setRefreshAction(this::showStall);
    boolean isComparing = requireNonNull(terms).comparesCodes();
    activity.home.addBluetoothNotice(page);
    if (isComparing) {
      addComparisonCodes(page);
    }
    for (Result result : stallResults) {
      Wording.Description description = describeResult(result);
      String label = activity.getString(description.labelId());
      String payer = activity.wording.describePayer(result.acceptance().payment());
      if (result.equals(stallResults.getFirst())) {
        page.addOutcome(description.severity(), label, formatAmount(result), payer);
      } else {
        page.addNotice(
            description.severity(),
            activity.getString(R.string.stall_result, label, formatAmount(result), payer),
            null);
      }
    }
    Page.Action printCode = new Page.Action(R.string.print_code, this::showStallCode);
    if (stallResults.isEmpty() && !isComparing) {
      page.addQrCodes(List.of(formatStallCode()), activity.getString(R.string.stall_hint));
    }
    page.getView().setKeepScreenOn(true);
    activity.showPage(
        isComparing
            ? page.addButtons(printCode)
            : page.addButtons(
                printCode,
                new Page.Action(R.string.no_camera, () -> startComparing(this::showStall))));
  }

  private void showStallCode() {
    activity.showPage(
        activity
            .createPage(R.string.stall_title, this::showStall)
            .addHeading(DisplayNames.sanitize(activity.getWallet().getCertificate().displayName()))
            .addQrCodes(List.of(formatStallCode()), activity.getString(R.string.print_hint)));
  }

  private String formatStallCode() {
    return PeerText.formatMessage(Radio.createStallCode(activity.getWallet()));
  }

  /** Only new money for the current sale is green, and only until the bank rejects it. */
  private Wording.Description describeResult(Result result) {
    Payment payment = result.acceptance().payment();
    PaymentRecord record = activity.getWallet().findPayment(payment.computeId()).orElse(null);
    if (record != null && !record.isDeclined() && !Takings.isCounted(record)) {
      return new Wording.Description(
          Severity.FAILURE, R.string.not_paid, activity.wording.describePayment(record).text());
    }
    String time = activity.wording.formatTime(payment.createdAtMillis());
    String dueText =
        openSale == null
            ? ""
            : " "
                + activity.getString(
                    R.string.still_due, activity.wording.formatAmount(openSale.terms().amount()));
    return switch (result.outcome()) {
      case PAID ->
          result.isFresh()
              ? new Wording.Description(
                  Severity.SUCCESS, R.string.accepted, activity.wording.describePayer(payment))
              : new Wording.Description(
                  Severity.NEUTRAL, R.string.earlier_sale, activity.wording.describePayer(payment));
      case DECLINED, REFUSED_BY_BANK ->
          new Wording.Description(
              Severity.FAILURE,
              R.string.not_paid,
              activity.wording.describeDecline(result.acceptance().getStatus()));
      case REPEATED_REPLY ->
          new Wording.Description(
              Severity.WARNING,
              R.string.already_counted,
              activity.getString(R.string.already_counted_text, time) + dueText);
      case AMOUNT_MISMATCH, OTHER_REQUEST ->
          new Wording.Description(
              Severity.WARNING,
              R.string.different_sale,
              activity.getString(R.string.different_sale_text, time)
                  + (openSale != null && result.outcome() == SaleResult.OTHER_REQUEST
                      ? " " + activity.getString(R.string.same_purchase_question)
                      : dueText));
    };
  }

  private String formatAmount(Result result) {
    return activity.wording.formatAmount(result.acceptance().payment().amount());
  }

  private void offerTerms(SaleTerms newTerms) {
    terms = newTerms;
    activity.getSession().radio.startSelling(newTerms, this);
  }

  private void withdrawOffer() {
    if (terms != null) {
      terms = null;
      activity.getOffpay().findSession().ifPresent(session -> session.radio.stopSelling());
    }
  }
}
