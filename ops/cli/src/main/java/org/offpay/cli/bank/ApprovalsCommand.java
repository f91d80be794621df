package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.Problem;
import org.offpay.api.approval.ApprovalDecision;
import org.offpay.api.approval.ApprovalOutcome;
import org.offpay.api.approval.PendingApproval;
import org.offpay.api.bank.BatchItem;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code offpay bank approvals}. */
@Command(
    name = "approvals",
    description = "List, approve and reject the transactions that need a second person.",
    subcommands = {
      ApprovalsCommand.ListSubcommand.class,
      ApprovalsCommand.Approve.class,
      ApprovalsCommand.Reject.class
    })
final class ApprovalsCommand {
  @Command(name = "list", description = "List the waiting transactions, oldest first.")
  static final class ListSubcommand extends BankApiCommand {
    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<PendingApproval> approvals = bank.readApprovals();
      TextTable table =
          new TextTable(
              "REQUESTED", "BY", "TYPE", "WALLET", "REFERENCE", "AMOUNT", "RECIPIENT", "REASON");
      for (PendingApproval pending : approvals) {
        table.addRow(
            Instant.ofEpochMilli(pending.requestedAtMillis()).truncatedTo(ChronoUnit.SECONDS),
            pending.instruction().actor(),
            ApiJson.formatEnum(pending.type()),
            pending.wallet(),
            pending.externalReference(),
            bank.formatAmount(pending.amount()),
            Objects.toString(pending.recipient(), ""),
            Objects.toString(pending.instruction().reason(), ""));
      }
      output.printResult(approvals, table + describeTotal(bank, approvals) + ".");
    }
  }

  @Command(name = "approve", description = "Apply transactions that another person has requested.")
  static final class Approve extends DecisionCommand {
    Approve() {
      super(true);
    }
  }

  @Command(name = "reject", description = "Refuse waiting transactions for good.")
  static final class Reject extends DecisionCommand {
    Reject() {
      super(false);
    }
  }

  abstract static class DecisionCommand extends BankApiCommand {
    private static final int BATCH_SIZE = 4_000;

    private final boolean approves;

    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    DecisionCommand(boolean approves) {
      this.approves = approves;
    }

    @Override
    protected final void runCommand(BankSession bank) throws IOException {
      List<ApprovalDecision> decisions = selectDecisions(bank);
      int failureCount = 0;
      for (int start = 0; start < decisions.size(); start += BATCH_SIZE) {
        List<ApprovalDecision> batch =
            decisions.subList(start, Math.min(start + BATCH_SIZE, decisions.size()));
        Iterator<BatchItem<ApprovalOutcome>> answers =
            bank.execute(BankCalls.decideApprovals(batch)).iterator();
        for (ApprovalDecision decision : batch) {
          String failure = describeFailure(answers.next());
          if (failure != null) {
            failureCount++;
            printNotice(
                "%s of wallet %s: %s"
                    .formatted(decision.externalReference(), decision.wallet(), failure));
          }
        }
        if (decisions.size() > BATCH_SIZE) {
          printNotice("Sent %d of %d decisions".formatted(start + batch.size(), decisions.size()));
        }
      }
      writeOutput(
          "%s: %d.%n"
              .formatted(approves ? "Applied" : "Rejected", decisions.size() - failureCount));
      if (failureCount > 0) {
        throw new IllegalStateException(
            failureCount + " of the transactions are not " + (approves ? "applied" : "rejected"));
      }
    }

    private @Nullable String describeFailure(BatchItem<ApprovalOutcome> answer) {
      Problem problem = answer.problem();
      if (problem != null) {
        return problem.code() + ": " + problem.detail();
      }
      if (answer.requireResult().applied() == approves) {
        return null;
      }
      return approves ? "it was already rejected or refused" : "it was already applied";
    }

    private List<ApprovalDecision> selectDecisions(BankSession bank) throws IOException {
      if (selection.single != null) {
        return List.of(
            new ApprovalDecision(
                bank.resolveWallet(selection.single.walletText).wallet(),
                selection.single.reference,
                approves));
      }
      AllOfActor all = requireNonNull(selection.all);
      List<PendingApproval> selected =
          bank.readApprovals().stream()
              .filter(pending -> pending.instruction().actor().equals(all.actor))
              .toList();
      // Nobody can add a request between the review of the list and its approval.
      if (sumAmounts(selected) != bank.requireConfirmedCurrency().parseAmount(all.expectedTotal)) {
        throw new IllegalArgumentException(
            "nothing was decided: --expected-total is %s, but %s has %s"
                .formatted(all.expectedTotal, all.actor, describeTotal(bank, selected)));
      }
      return selected.stream()
          .map(
              pending ->
                  new ApprovalDecision(pending.wallet(), pending.externalReference(), approves))
          .toList();
    }
  }

  static final class Selection {
    @ArgGroup(exclusive = false)
    private @Nullable Single single;

    @ArgGroup(exclusive = false)
    private @Nullable AllOfActor all;
  }

  static final class Single {
    @Parameters(index = "0", paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String walletText;

    @Parameters(index = "1", paramLabel = "REFERENCE", description = "The transaction's reference.")
    private String reference;
  }

  static final class AllOfActor {
    @Option(
        names = "--requested-by",
        required = true,
        paramLabel = "NAME",
        description = "Every waiting transaction of this person or system.")
    private String actor;

    @Option(
        names = "--expected-total",
        required = true,
        paramLabel = "AMOUNT",
        description = "What their amounts must add up to.")
    private String expectedTotal;
  }

  private static long sumAmounts(List<PendingApproval> approvals) {
    return approvals.stream().mapToLong(PendingApproval::amount).reduce(0, Math::addExact);
  }

  private static String describeTotal(BankSession bank, List<PendingApproval> approvals) {
    return approvals.size() + " waiting, for " + bank.formatAmount(sumAmounts(approvals));
  }
}
