package org.offpay.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.offpay.api.Currency;
import org.offpay.api.history.StatementCsv;
import org.offpay.api.history.StatementPage;
import org.offpay.gateway.http.ServerResponse;

/** Statement pages as CSV, with their paging fields in headers. */
final class CsvResponses {
  static final String CSV_TYPE = "text/csv";
  static final String NEXT_CURSOR_HEADER = "Offpay-Next-Cursor";
  static final String HAS_MORE_HEADER = "Offpay-Has-More";
  static final String TRUNCATED_HEADER = "Offpay-Truncated";

  private CsvResponses() {}

  static ServerResponse encodePage(StatementPage page, Currency currency) {
    String text = StatementCsv.HEADER + StatementCsv.formatRows(page.entries(), currency);
    return ServerResponse.ofContent(CSV_TYPE + "; charset=utf-8", text.getBytes(UTF_8))
        .withHeader(NEXT_CURSOR_HEADER, page.nextCursor().toString())
        .withHeader(HAS_MORE_HEADER, String.valueOf(page.hasMore()))
        .withHeader(TRUNCATED_HEADER, String.valueOf(page.truncated()));
  }
}
