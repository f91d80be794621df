package org.offpay.app.screens;

import static java.util.Objects.requireNonNull;

import android.text.format.DateUtils;
import java.io.IOException;
import java.math.BigDecimal;
import java.text.NumberFormat;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.app.KeystoreKeys;
import org.offpay.app.R;
import org.offpay.app.ui.Severity;
import org.offpay.protocol.Payment;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.WalletException;

/** The SDK's amounts, states and failures in the user's language. */
record Wording(MainActivity activity) {
  private static final int PAYER_NUMBER_LENGTH = 4;

  record Description(Severity severity, int labelId, String text) {}

  static String formatComparisonCode(String code) {
    // A no-break space keeps the groups in order in a right-to-left language.
    return code.substring(0, 3) + "\u00a0" + code.substring(3);
  }

  static boolean requiresEnrolment(Exception failure) {
    return (failure instanceof KeystoreKeys.UnusableKeyException unusable && unusable.isLost)
        || (failure instanceof ApiException refusal
            && (refusal.hasCode(ErrorCode.UNAUTHENTICATED)
                || refusal.hasCode(ErrorCode.STALE_KEY_VERSION)));
  }

  String formatAmount(long amount) {
    Currency currency = activity.getWallet().getCurrency();
    NumberFormat format = NumberFormat.getCurrencyInstance();
    try {
      format.setCurrency(java.util.Currency.getInstance(currency.code()));
    } catch (IllegalArgumentException unknownCode) {
      return currency.formatAmount(amount);
    }
    format.setMaximumFractionDigits(currency.minorUnitDigits());
    format.setMinimumFractionDigits(currency.minorUnitDigits());
    return format.format(BigDecimal.valueOf(amount, currency.minorUnitDigits()));
  }

  String formatTime(long timeMillis) {
    return HistoryScreens.toLocalDate(timeMillis).equals(activity.history.getToday())
        ? DateUtils.formatDateTime(activity, timeMillis, DateUtils.FORMAT_SHOW_TIME)
        : formatDateTime(timeMillis);
  }

  String formatDateTime(long timeMillis) {
    return DateUtils.formatDateTime(
        activity,
        timeMillis,
        DateUtils.FORMAT_SHOW_TIME | DateUtils.FORMAT_SHOW_DATE | DateUtils.FORMAT_ABBREV_MONTH);
  }

  String getPayerName(Payment payment) {
    String id = payment.payer().toString();
    return activity.getString(
        R.string.customer,
        id.substring(id.length() - PAYER_NUMBER_LENGTH).toUpperCase(Locale.ROOT));
  }

  /** Both phones show it, so that a seller can tell whose payment has arrived. */
  String describePayer(Payment payment) {
    return activity.getString(
        R.string.payer_and_time, getPayerName(payment), formatTime(payment.createdAtMillis()));
  }

  Description describePayment(PaymentRecord record) {
    if (record.refundedAmount() > 0) {
      int labelId =
          record.refundedAmount() < record.getPayment().amount()
              ? R.string.partly_refunded
              : R.string.refunded;
      return new Description(
          Severity.NEUTRAL,
          labelId,
          activity.getString(R.string.refunded_text, formatAmount(record.refundedAmount())));
    }
    if (record.isDeclined()) {
      return new Description(
          Severity.FAILURE,
          R.string.declined,
          describeDecline(requireNonNull(record.acceptanceStatus())));
    }
    return switch (record.state()) {
      case UNCONFIRMED ->
          createDescription(Severity.PENDING, R.string.unconfirmed, R.string.unconfirmed_text);
      case ACCEPTED -> createDescription(Severity.PENDING, R.string.pending, R.string.pending_text);
      case SETTLED ->
          record.isUnscanned()
              ? createDescription(Severity.WARNING, R.string.not_scanned, R.string.not_scanned_text)
              : createDescription(Severity.NEUTRAL, R.string.settled, R.string.settled_text);
      case REJECTED, DECLINED ->
          createDescription(Severity.FAILURE, R.string.rejected, getRejectionTextId(record));
      case UNRESOLVED ->
          createDescription(Severity.WARNING, R.string.unresolved, R.string.unresolved_text);
    };
  }

  String describeDecline(AcceptanceStatus status) {
    int reasonId =
        switch (status) {
          case ACCEPTED, ALREADY_ACCEPTED -> R.string.rejected_text;
          case REQUEST_MISMATCH -> R.string.decline_mismatch;
          case REQUEST_ALREADY_PAID -> R.string.decline_already_paid;
          case INVALID_SIGNATURE -> R.string.decline_signature;
          case OUTSIDE_ALLOWANCE -> R.string.decline_not_covered;
          case EXPIRED -> R.string.decline_expired;
          case DOUBLE_SPEND -> R.string.decline_double_spend;
          case PAYER_LIMIT_EXCEEDED -> R.string.decline_limit;
          case REQUEST_CANCELLED -> R.string.decline_cancelled;
          case ALLOWANCE_DENIED -> R.string.decline_denied;
        };
    return activity.getString(R.string.decline_text, activity.getString(reasonId));
  }

  String describeFailure(Exception failure) {
    int textId = getFailureTextId(failure);
    return textId == R.string.error_other
        ? activity.getString(textId, failure.getMessage())
        : activity.getString(textId);
  }

  private static int getRejectionTextId(PaymentRecord record) {
    return switch (requireNonNull(record.verdict()).outcome()) {
      case SERIAL_CONFLICT, OVERSPEND -> R.string.rejected_fraud;
      case EXPIRED -> R.string.rejected_late;
      default -> R.string.rejected_text;
    };
  }

  private static int getFailureTextId(Exception failure) {
    if (requiresEnrolment(failure)) {
      return R.string.error_key_lost;
    } else if (failure instanceof KeystoreKeys.UnusableKeyException) {
      return R.string.error_key_locked;
    } else if (failure instanceof WalletException refusal) {
      return getWalletTextId(refusal.getCode());
    } else if (failure instanceof ApiException refusal) {
      return getBankTextId(refusal);
    } else if (failure instanceof MalformedMessageException) {
      return R.string.error_code;
    } else if (failure instanceof SSLHandshakeException
        || failure instanceof SSLPeerUnverifiedException) {
      return R.string.error_certificate;
    }
    return failure instanceof IOException ? R.string.error_network : R.string.error_other;
  }

  private static int getWalletTextId(WalletException.Code code) {
    return switch (code) {
      case NOT_ENROLLED, WRONG_KEY -> R.string.error_key_lost;
      case ALREADY_ENROLLED -> R.string.error_other_wallet;
      case SYNCHRONIZATION_REQUIRED -> R.string.error_needs_signal;
      case INVALID_REQUEST, REQUEST_CONFLICT -> R.string.error_request;
      case CURRENCY_MISMATCH -> R.string.error_currency;
      case AMOUNT_OVER_LIMIT -> R.string.error_limit;
      case NOT_PERMITTED -> R.string.error_not_permitted;
      case UNKNOWN_REQUEST, UNKNOWN_PAYMENT, INVALID_ACKNOWLEDGEMENT -> R.string.error_other_phone;
      case ALREADY_PAID -> R.string.error_already_paid;
      case NO_USABLE_ALLOWANCE -> R.string.error_no_money;
      case WRITE_IN_PROGRESS -> R.string.error_busy;
      case ALREADY_LOADED, LOAD_OUTCOME_UNKNOWN -> R.string.error_load_unknown;
    };
  }

  private static int getBankTextId(ApiException refusal) {
    Map<ErrorCode, Integer> textIds =
        Map.of(
            ErrorCode.INVALID_ENROLMENT_CODE, R.string.error_link_used,
            ErrorCode.INSUFFICIENT_FUNDS, R.string.error_balance,
            ErrorCode.LIMIT_EXCEEDED, R.string.error_limit,
            ErrorCode.POLICY_VIOLATION, R.string.error_limit,
            ErrorCode.WALLET_FROZEN, R.string.error_frozen,
            ErrorCode.WALLET_BLOCKED, R.string.error_frozen,
            ErrorCode.PAYMENT_NOT_ELIGIBLE, R.string.error_not_refundable);
    return textIds.entrySet().stream()
        .filter(entry -> refusal.hasCode(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(refusal.isRetryable() ? R.string.error_busy : R.string.error_other);
  }

  private Description createDescription(Severity severity, int labelId, int textId) {
    return new Description(severity, labelId, activity.getString(textId));
  }
}
