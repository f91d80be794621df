package org.offpay.cli.bank;

import java.io.IOException;
import java.nio.file.Path;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.ExportDirectory;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.cli.common.OutputOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Writes a snapshot's rows to files. */
@Command(name = "export", description = "Take a snapshot and write every wallet's row as CSV.")
final class ExportCommand extends BankApiCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "Receives wallets.csv and snapshot.json.")
  private Path directory;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    Snapshot snapshot = new ExportDirectory(directory).exportSnapshot(bank);
    output.printResult(
        snapshot,
        "Exported %d wallets of snapshot %d to %s. Its feed cursor is %s"
            .formatted(snapshot.walletCount(), snapshot.epoch(), directory, snapshot.feedCursor()));
  }
}
