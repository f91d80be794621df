package org.offpay.api.history;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.CsvText;
import org.offpay.api.Currency;

/** A statement for spreadsheets: times in UTC and amounts in major units. */
public final class StatementCsv {
  public static final String HEADER =
      "time,type,currency,amount,balance_change,escrow_change,counterparty,reference,serial,"
          + "counterparty_name,time_of_sale,device,refund_id,narrative,chargeback_reference"
          + CsvText.LINE_END;

  private StatementCsv() {}

  /** Returns one line for each entry. */
  public static String formatRows(List<StatementEntry> entries, Currency currency) {
    StringBuilder rows = new StringBuilder();
    for (StatementEntry entry : entries) {
      rows.append(
          String.join(
              ",",
              Instant.ofEpochMilli(entry.timeMillis()).toString(),
              ApiJson.formatEnum(entry.type()),
              currency.code(),
              currency.formatNumber(entry.amount()),
              currency.formatNumber(entry.balanceChange()),
              currency.formatNumber(entry.escrowChange()),
              Objects.toString(entry.counterparty(), ""),
              CsvText.quoteText(entry.reference()),
              Objects.toString(entry.serial(), ""),
              formatText(entry.counterpartyName()),
              formatTime(entry.createdAtMillis()),
              formatText(entry.deviceName()),
              Objects.toString(entry.refundId(), ""),
              formatText(entry.narrative()),
              formatText(entry.chargebackReference())));
      rows.append(CsvText.LINE_END);
    }
    return rows.toString();
  }

  private static String formatText(@Nullable String text) {
    return text == null ? "" : CsvText.quoteText(text);
  }

  private static String formatTime(@Nullable Long timeMillis) {
    return timeMillis == null ? "" : Instant.ofEpochMilli(timeMillis).toString();
  }
}
