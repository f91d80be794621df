package org.offpay.cli.bank;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiException;
import org.offpay.api.claim.Claim;
import org.offpay.api.claim.ClaimPage;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay bank claims}. */
@Command(
    name = "claims",
    description = "Handle the payments that a restore from backup lost.",
    subcommands = {ClaimsCommand.ListSubcommand.class, ClaimsCommand.PaySubcommand.class})
final class ClaimsCommand {
  @Command(name = "list", description = "List the claims that phones have filed.")
  static final class ListSubcommand extends BankApiCommand {
    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<Claim> claims = readClaims(bank);
      output.printResult(claims, formatClaims(bank, claims));
    }
  }

  @Command(name = "pay", description = "Pay claims from their payers' balances, each once.")
  static final class PaySubcommand extends BankApiCommand {
    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Option(
        names = "--cover-shortfall",
        description = "Deposit what a payer's balance lacks, at the bank's expense.")
    private boolean coversShortfall;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<Claim> selected = selection.selectClaims(readClaims(bank));
      List<Claim> paid = new ArrayList<>();
      for (Claim claim : selected) {
        try {
          paid.add(bank.execute(BankCalls.payClaim(claim, coversShortfall)));
        } catch (ApiException e) {
          if (e.isRetryable()) {
            throw e;
          }
          printNotice("Claim " + claim.paymentId() + " stays open: " + e.getMessage());
        }
      }
      output.printResult(paid, formatClaims(bank, paid));
      if (paid.size() < selected.size()) {
        throw new IllegalStateException(
            "%d of %d claims were refused; --cover-shortfall pays those that exceed a balance"
                .formatted(selected.size() - paid.size(), selected.size()));
      }
    }
  }

  static final class Selection {
    @Parameters(paramLabel = "PAYMENT", description = "The id of a listed payment.")
    private String paymentText = "";

    @Option(names = "--all", description = "Every open claim.")
    private boolean selectsAll;

    List<Claim> selectClaims(List<Claim> claims) {
      if (selectsAll) {
        return claims.stream().filter(claim -> claim.paidAtMillis() == null).toList();
      }
      return List.of(
          claims.stream()
              .filter(claim -> claim.paymentId().toString().equalsIgnoreCase(paymentText))
              .findAny()
              .orElseThrow(
                  () -> new IllegalArgumentException("payment " + paymentText + " has no claim")));
    }
  }

  private static List<Claim> readClaims(BankSession bank) throws IOException {
    List<Claim> claims = new ArrayList<>();
    ClaimPage page = new ClaimPage(List.of(), null, 0);
    do {
      page = bank.execute(BankCalls.listClaims(page.nextWallet(), page.nextSerial()));
      claims.addAll(page.claims());
    } while (page.nextWallet() != null);
    return claims;
  }

  private static String formatClaims(BankSession bank, List<Claim> claims) {
    TextTable table =
        new TextTable("PAYMENT", "PAYER", "PAYEE", "AMOUNT", "EVIDENCE", "STATE", "COVERED");
    long openTotal = 0;
    for (Claim claim : claims) {
      boolean isOpen = claim.paidAtMillis() == null;
      openTotal += isOpen ? claim.amount() : 0;
      table.addRow(
          claim.paymentId(),
          claim.payer(),
          claim.payee(),
          bank.formatAmount(claim.amount()),
          claim.hasReceipt() ? "receipt" : "allowance",
          isOpen ? "open" : "paid",
          bank.formatAmount(claim.coveredAmount()));
    }
    return table + "Claims: " + claims.size() + ". Open: " + bank.formatAmount(openTotal) + ".";
  }
}
