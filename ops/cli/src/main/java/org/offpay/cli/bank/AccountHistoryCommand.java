package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.history.BankInstruction;
import org.offpay.api.history.LedgerEvent;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Prints who has changed a wallet. Its money movements are in its statement. */
@Command(
    name = "history",
    description = "List a wallet's registration and later changes, with who made them.")
final class AccountHistoryCommand extends BankApiCommand {
  @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
  private String walletText;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    List<LedgerEvent> events = bank.readAccountEvents(bank.resolveWallet(walletText).wallet());
    TextTable table = new TextTable("TIME", "TYPE", "DETAIL", "ACTOR", "REASON");
    for (LedgerEvent event : events) {
      BankInstruction instruction = event.instruction();
      AccountStatus status = event.status();
      table.addRow(
          Instant.ofEpochMilli(event.timeMillis()),
          ApiJson.formatEnum(event.type()),
          status == null ? event.reference() : ApiJson.formatEnum(status),
          instruction == null ? "" : instruction.actor(),
          instruction == null ? "" : Objects.toString(instruction.reason(), ""));
    }
    output.printResult(events, table);
    if (!bank.execute(BankCalls.getFeedSettings()).accountEvents()) {
      printNotice("Changes are not being recorded; see 'offpay bank feed settings'.");
    }
  }
}
