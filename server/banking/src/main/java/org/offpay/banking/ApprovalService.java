package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.api.approval.ApprovalDecision;
import org.offpay.api.approval.ApprovalOutcome;
import org.offpay.api.approval.ApprovalPage;
import org.offpay.api.approval.PendingApproval;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.HeldTransaction;
import org.offpay.ledger.api.command.DecideApproval;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.query.ListHeldTransactions;
import org.offpay.protocol.WalletId;

/** Lists the transactions that shards hold for a second person, and applies or rejects them. */
public record ApprovalService(
    BankContext bank, Transactions transactions, TransferService transfers) {
  private static final int PAGE_SIZE = 2_000;

  /** Lists those of the shard in {@code fromId}. */
  public CompletableFuture<ApprovalPage> listApprovals(String fromId) {
    WriteId from = WriteId.parse(fromId);
    return bank.readShardCount()
        .thenCompose(
            shardCount ->
                from.shard() >= shardCount
                    ? completedFuture(new ApprovalPage(List.of(), null))
                    : bank.ledger()
                        .callShard(
                            from.shard(), new ListHeldTransactions(from.digest(), PAGE_SIZE + 1))
                        .thenApply(
                            result -> createPage(result.transactions(), from.shard(), shardCount)));
  }

  public CompletableFuture<ApprovalOutcome> decideApproval(
      ApprovalDecision decision, Attribution attribution) {
    WalletId wallet = decision.wallet();
    return bank.ledger()
        .callHomeShard(
            wallet,
            new DecideApproval(
                wallet, decision.externalReference(), decision.approve(), attribution))
        .thenCompose(
            result ->
                result.approved() == null
                    ? completedFuture(result.isApplied())
                    : executeApproved(result.approved()).thenApply(applied -> true))
        .thenApply(
            isApplied -> new ApprovalOutcome(wallet, decision.externalReference(), isApplied));
  }

  private CompletableFuture<Transaction> executeApproved(HeldTransaction held) {
    if (held.instruction() != null) {
      return transfers.executeInstruction(held.wallet(), null, held.instruction());
    }
    TransactionRequest request =
        TransactionRequest.of(held.wallet(), held.amount(), held.externalReference());
    return held.kind() == ExternalTransaction.Kind.DEPOSIT
        ? transactions.depositFunds(request, held.attribution())
        : transactions.withdrawFunds(request, held.attribution());
  }

  private static ApprovalPage createPage(List<HeldTransaction> held, int shard, int shardCount) {
    List<PendingApproval> approvals =
        held.stream().limit(PAGE_SIZE).map(ApprovalService::describeHeld).toList();
    if (held.size() > PAGE_SIZE) {
      HeldTransaction next = held.get(PAGE_SIZE);
      return new ApprovalPage(
          approvals,
          new WriteId(shard, HeldTransaction.computeId(next.wallet(), next.externalReference()))
              .toString());
    }
    return new ApprovalPage(
        approvals, shard + 1 < shardCount ? WriteId.createFirst(shard + 1).toString() : null);
  }

  private static PendingApproval describeHeld(HeldTransaction held) {
    TransferInstruction instruction = held.instruction();
    return new PendingApproval(
        held.wallet(),
        held.externalReference(),
        Transaction.TransactionType.valueOf(held.kind().name()),
        held.amount(),
        instruction == null ? null : instruction.recipient(),
        EventConversion.describeNote(
            new EventNote(
                held.attribution(), instruction == null ? "" : instruction.narrative(), null)),
        held.requestedAtMillis());
  }
}
