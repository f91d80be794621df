package org.offpay.cli.wallet;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.history.StatementEntry;
import org.offpay.cli.common.TextTable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.AllowanceRecord;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.WalletSummary;

/** Formats a wallet's records for people. */
record WalletText(Currency currency) {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm z", Locale.ROOT)
          .withZone(ZoneId.systemDefault());

  static String formatTime(long timeMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis));
  }

  String describePayment(PaymentRecord record) {
    return "Payment "
        + record.number()
        + ", "
        + formatAmount(record)
        + " "
        + formatParty(record)
        + ": "
        + formatState(record);
  }

  /** Returns one line for each of {@code records}. */
  String describePayments(List<PaymentRecord> records) {
    return records.stream()
        .map(record -> describePayment(record) + "\n")
        .collect(Collectors.joining());
  }

  String describeRequest(RequestTerms terms) {
    return currency.formatAmount(terms.amount())
        + " to "
        + formatPayee(terms.payee().displayName(), terms.payee().address());
  }

  static TextTable createPaymentTable() {
    return new TextTable("NUMBER", "CREATED", "AMOUNT", "PARTY", "STATE", "UPLOAD BY");
  }

  TextTable addPaymentRows(TextTable table, List<PaymentRecord> records, long nowMillis) {
    for (PaymentRecord record : records) {
      table.addRow(
          record.number(),
          formatTime(record.getPayment().createdAtMillis()),
          formatAmount(record),
          formatParty(record),
          formatState(record),
          record.state().isPending() ? formatDeadline(record, nowMillis) : "");
    }
    return table;
  }

  String formatTotals(WalletSummary.Totals totals) {
    return currency.formatAmount(totals.pending())
        + " pending, "
        + currency.formatAmount(totals.settled())
        + " settled"
        + formatPart(totals.rejected(), "rejected")
        + formatPart(totals.declined(), "declined")
        + formatPart(totals.refunded(), "refunded")
        + formatPart(totals.refundDue(), "to be refunded");
  }

  String formatSpendable(WalletSummary summary) {
    long spendableAmount = summary.computeSpendableAmount();
    long maxPaymentAmount = summary.computeMaxPaymentAmount();
    return currency.formatAmount(spendableAmount)
        + (maxPaymentAmount < spendableAmount
            ? formatPart(maxPaymentAmount, "at most in one payment")
            : "");
  }

  String formatAllowances(WalletSummary summary) {
    TextTable table = new TextTable("UNSPENT", "PAYMENTS LEFT", "PAY UNTIL", "RETURNS AFTER");
    for (AllowanceRecord record : summary.allowances()) {
      Allowance terms = record.getTerms();
      String expiry =
          summary.timeMillis() > terms.expiresAtMillis()
              ? "expired"
              : formatTime(terms.expiresAtMillis());
      table.addRow(
          currency.formatAmount(record.getRemainingAmount()),
          record.getRemainingPaymentCount(),
          record.spendable() ? expiry : "not spendable",
          formatTime(summary.computeReturnMillis(terms)));
    }
    return summary.allowances().isEmpty() ? "" : table.toString();
  }

  static TextTable createStatementTable() {
    return new TextTable(
        "TIME", "TYPE", "BALANCE CHANGE", "ESCROW CHANGE", "PARTY", "DEVICE", "REFERENCE");
  }

  TextTable addStatementRows(TextTable table, List<StatementEntry> entries) {
    for (StatementEntry entry : entries) {
      table.addRow(
          formatTime(entry.timeMillis()),
          entry.chargebackReference() == null ? ApiJson.formatEnum(entry.type()) : "chargeback",
          currency.formatAmount(entry.balanceChange()),
          currency.formatAmount(entry.escrowChange()),
          DisplayNames.sanitize(
              Objects.toString(
                  entry.counterpartyName(), Objects.toString(entry.counterparty(), ""))),
          Objects.toString(entry.deviceName(), ""),
          entry.reference() + (entry.narrative() == null ? "" : " (" + entry.narrative() + ")"));
    }
    return table;
  }

  private String formatAmount(PaymentRecord record) {
    return currency.formatAmount(record.getPayment().amount());
  }

  private static String formatParty(PaymentRecord record) {
    Payment payment = record.getPayment();
    return switch (record.direction()) {
      case SENT -> "to " + formatPayee(record.payeeName(), payment.payee());
      case RECEIVED -> "from " + payment.payer();
      case UNLOADED -> "to own balance";
    };
  }

  private static String formatPayee(String displayName, PayeeAddress address) {
    return displayName.isEmpty() ? address.wallet().toString() : DisplayNames.sanitize(displayName);
  }

  private String formatPart(long amount, String label) {
    return amount == 0 ? "" : ", " + currency.formatAmount(amount) + " " + label;
  }

  private static String formatDeadline(PaymentRecord record, long nowMillis) {
    if (record.uploadDeadlineMillis() == 0) {
      return "unknown";
    }
    return formatTime(record.uploadDeadlineMillis())
        + (nowMillis > record.uploadDeadlineMillis() ? " (passed; upload it now)" : "");
  }

  private String formatState(PaymentRecord record) {
    return formatOutcome(record)
        + (record.isUnscanned() ? ", never scanned" : "")
        + (record.isDeclined() && record.state() != PaymentState.DECLINED ? ", declined" : "")
        + formatPart(record.refundedAmount(), "refunded")
        + formatPart(record.getRefundDue(), "to be refunded");
  }

  private static String formatOutcome(PaymentRecord record) {
    Verdict verdict = record.verdict();
    String state = ApiJson.formatEnum(record.state());
    return verdict == null || record.state() == PaymentState.SETTLED
        ? state
        : state + " (" + ApiJson.formatEnum(verdict.outcome()) + ")";
  }
}
