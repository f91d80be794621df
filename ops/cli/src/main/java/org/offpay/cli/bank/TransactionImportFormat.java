package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.bank.ReferenceSpellings.Match;

/** Rows that each name a registered wallet, an amount and the reference of a transaction. */
interface TransactionImportFormat extends ImportFormat<TransactionRequest> {
  Column WALLET_REFERENCE = Column.required("wallet_reference");
  Column AMOUNT = Column.required("amount");

  @Override
  default List<Column> getColumns() {
    return List.of(WALLET_REFERENCE, AMOUNT, getReferenceColumn());
  }

  @Override
  default Column getAmountColumn() {
    return AMOUNT;
  }

  @Override
  default TransactionRequest parseRow(CsvRow row, long amount) {
    return new TransactionRequest(
        null, row.getIdentifier(WALLET_REFERENCE), amount, row.getIdentifier(getReferenceColumn()));
  }

  /** An open write would name a spelling under which its wallet may never be registered. */
  static RowOutcome deferAmbiguousRow() {
    return RowOutcome.ofRefusal(
        ErrorCode.WRITE_OPEN,
        "the row is not sent: wallet_reference is not in Unicode NFC, so its lost wallet must be registered first");
  }

  static List<Match> lookUpRows(BankSession bank, List<TransactionRequest> rows)
      throws IOException {
    return ReferenceSpellings.findMatches(
        bank,
        rows.stream()
            .map(row -> new Lookup(requireNonNull(row.walletReference()), row.externalReference()))
            .toList());
  }

  static TransactionRequest createRequest(TransactionRequest row, Match match) {
    return new TransactionRequest(
        null,
        match.references().walletReference(),
        row.amount(),
        match.references().transactionReference());
  }
}
