package org.offpay.admin.bank;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvTable;
import org.offpay.api.CsvText;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.WalletId;

/** An exported snapshot. Its manifest is written last, so an export that has one is complete. */
public record ExportDirectory(Path path) {
  private static final String ROWS_FILE = "wallets.csv";
  private static final String MANIFEST_FILE = "snapshot.json";
  private static final Column WALLET = Column.required("wallet");
  private static final Column BALANCE = Column.required("balance");

  /** Describes the rows. Its totals are in minor units. */
  public record Manifest(
      String bankId,
      long epoch,
      String feedCursor,
      Currency currency,
      long walletCount,
      long balanceTotal,
      long escrowTotal) {}

  public Manifest readManifest() {
    return ConfigCodec.read(path.resolve(MANIFEST_FILE), Manifest.class);
  }

  /** Passes each wallet and its balance to {@code consumer}. */
  public void readBalances(Currency currency, BiConsumer<WalletId, Long> consumer)
      throws IOException {
    CsvTable.open(path.resolve(ROWS_FILE), List.of(WALLET, BALANCE))
        .readRows(
            row ->
                consumer.accept(
                    WalletId.parse(row.getCell(WALLET)),
                    parseBalance(row.getCell(BALANCE), currency)));
  }

  /** Unlike one amount, a balance may use all of a {@code long}. */
  private static long parseBalance(String text, Currency currency) {
    try {
      return new BigDecimal(text).movePointRight(currency.minorUnitDigits()).longValueExact();
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "balance '" + Validation.abbreviate(text) + "' is not an amount in " + currency.code(),
          e);
    }
  }

  public Snapshot exportSnapshot(BankSession bank) throws IOException {
    if (Files.exists(path.resolve(MANIFEST_FILE)) || Files.exists(path.resolve(ROWS_FILE))) {
      throw new IllegalArgumentException(
          path + " already has " + ROWS_FILE + " or " + MANIFEST_FILE);
    }
    DurableFiles.createDirectories(path);
    Snapshot snapshot = bank.executeScan(BankCalls.takeSnapshot());
    Currency currency = bank.getCurrency();
    Path partialFile = path.resolve(ROWS_FILE + ".partial");
    try (Writer writer = Files.newBufferedWriter(partialFile)) {
      writer.write("wallet,external_reference,balance,escrow" + CsvText.LINE_END);
      bank.readSnapshotRows(snapshot.epoch(), rows -> writeRows(writer, rows, currency));
    }
    DurableFiles.sync(partialFile);
    Files.move(partialFile, path.resolve(ROWS_FILE));
    ConfigCodec.write(
        path.resolve(MANIFEST_FILE),
        new Manifest(
            bank.gateways().bankId().toString(),
            snapshot.epoch(),
            snapshot.feedCursor().toString(),
            currency,
            snapshot.walletCount(),
            snapshot.balanceTotal(),
            snapshot.escrowTotal()));
    return snapshot;
  }

  private static void writeRows(Writer writer, List<SnapshotRow> rows, Currency currency)
      throws IOException {
    for (SnapshotRow row : rows) {
      writer.write(
          String.join(
              ",",
              row.wallet().toString(),
              CsvText.quoteText(row.externalReference()),
              currency.formatNumber(row.balance()),
              currency.formatNumber(row.escrow())));
      writer.write(CsvText.LINE_END);
    }
  }
}
