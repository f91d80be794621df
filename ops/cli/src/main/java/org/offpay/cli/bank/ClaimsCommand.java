package org.offpay.cli.bank;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.cli.common.OutputOption;
import org.offpay.client.BankCalls;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay bank claims}. */
@Command(
    name = "claims",
    description = "Handle the payments and writes that a restore from backup lost.",
    subcommands = {
      ClaimsCommand.ListSubcommand.class,
      ClaimsCommand.WritesSubcommand.class,
      ClaimsCommand.PaySubcommand.class,
      ClaimsCommand.CancelSubcommand.class
    })
final class ClaimsCommand {
  @Command(
      name = "list",
      description = "List the claims and the open writes. With --json, the claims alone.")
  static final class ListSubcommand extends BankApiCommand {
    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      RecoveryItems items = RecoveryItems.readItems(bank);
      output.printResult(items.claims(), items.formatItems(bank));
      if (!items.writes().isEmpty()) {
        printNotice(
            "Open writes: "
                + items.writes().size()
                + ". 'offpay bank claims writes' lists them alone.");
      }
    }
  }

  @Command(
      name = "writes",
      description = "List the writes that wait for one that the restore lost.")
  static final class WritesSubcommand extends BankApiCommand {
    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<OpenWriteDetails> writes = RecoveryItems.readWrites(bank);
      output.printResult(writes, new RecoveryItems(List.of(), writes).formatWrites(bank));
    }
  }

  @Command(
      name = "pay",
      description = "Pay claims from their payers' balances, and apply open writes, each once.")
  static final class PaySubcommand extends BankApiCommand {
    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Option(
        names = "--cover-shortfall",
        description = "Deposit what a payer lacks or does not owe, at the bank's expense.")
    private boolean coversShortfall;

    @Option(
        names = "--override-hold",
        description = "Pay claims without a receipt before the grace period ends.")
    private boolean overridesHold;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      RecoveryRun run =
          new RecoveryRun(bank, overridesHold, /* approvesHeldWrites= */ !selection.selectsAll);
      RecoveryItems done = run.runRounds(selection.createSelector(bank), coversShortfall);
      output.printResult(done.claims(), done.formatItems(bank));
      List<String> failures = run.listFailures();
      run.listNotices().forEach(this::printNotice);
      failures.forEach(this::printNotice);
      if (!failures.isEmpty()) {
        throw new IllegalStateException(
            "claims and writes that were not applied: "
                + failures.size()
                + ". Run this again once more has been repeated; --cover-shortfall pays claims that exceed a balance");
      }
    }
  }

  @Command(name = "cancel", description = "Refuse an open write for good.")
  static final class CancelSubcommand extends BankApiCommand {
    @Parameters(paramLabel = "WRITE", description = "The id of a listed write.")
    private String id;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      OpenWriteDetails write = bank.execute(BankCalls.decideOpenWrite(id, true));
      output.printResult(write, new RecoveryItems(List.of(), List.of(write)).formatWrites(bank));
    }
  }

  static final class Selection {
    @Parameters(
        paramLabel = "ID",
        arity = "1..*",
        description = "Ids of listed payments or writes.")
    private List<String> idTexts = new ArrayList<>();

    @Option(names = "--all", description = "Every open claim and write, except held writes.")
    private boolean selectsAll;

    RecoveryRun.Selector createSelector(BankSession bank) throws IOException {
      Set<String> ids = idTexts.stream().map(id -> id.toLowerCase(Locale.ROOT)).collect(toSet());
      if (!selectsAll) {
        requireListed(ids, RecoveryItems.readItems(bank));
      }
      return () -> {
        RecoveryItems items = RecoveryItems.readItems(bank);
        return new RecoveryItems(
            items.claims().stream()
                .filter(
                    claim ->
                        selectsAll
                            ? RecoveryItems.isOpen(claim)
                            : claim.paidAtMillis() == null
                                && ids.contains(claim.paymentId().toString()))
                .toList(),
            items.writes().stream()
                .filter(write -> selectsAll || ids.contains(write.id()))
                .toList());
      };
    }

    private static void requireListed(Set<String> ids, RecoveryItems items) {
      Set<String> unknownIds = new TreeSet<>(ids);
      items.claims().forEach(claim -> unknownIds.remove(claim.paymentId().toString()));
      items.writes().forEach(write -> unknownIds.remove(write.id()));
      if (!unknownIds.isEmpty()) {
        throw new IllegalArgumentException(
            unknownIds.iterator().next() + " is neither a claimed payment nor an open write");
      }
    }
  }
}
