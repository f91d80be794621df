package org.offpay.cli.bank;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Exports one wallet's statement of some calendar days. */
@Command(name = "camt053", description = "Write a wallet's statement as ISO 20022 camt.053.")
final class CamtCommand extends BankApiCommand {
  @Parameters(index = "0", paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
  private String walletText;

  @Parameters(
      index = "1",
      paramLabel = "DIRECTORY",
      description = "Receives a file for each 10,000 entries.")
  private Path directory;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DATE",
      description = "The first day of booking, such as 2027-05-01.")
  private LocalDate firstDay;

  @Option(
      names = "--to",
      paramLabel = "DATE",
      description = "The last day, inclusive (default: the first).")
  private @Nullable LocalDate lastDay;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The time zone of those days (default: UTC).")
  private ZoneId zone = ZoneOffset.UTC;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    WalletId wallet = bank.resolveWallet(walletText).wallet();
    Snapshot snapshot = bank.executeScan(BankCalls.takeSnapshot());
    StatementPeriod period =
        StatementPeriod.ofCalendarDays(
            firstDay, requireNonNullElse(lastDay, firstDay), zone, snapshot);
    new CamtExport(bank, snapshot, period, directory)
        .writeStatements(
            bank.executeScan(BankCalls.exportSnapshot(snapshot.epoch(), wallet, 1)).rows(),
            this::printNotice);
  }
}
