package org.offpay.admin.bank;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Problem;
import org.offpay.api.approval.PendingApproval;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.Guarantee;
import org.offpay.client.BankCalls;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.protocol.WalletId;

/**
 * Withdraws each merchant's takings of a closed day. The reference names the day, so a merchant is
 * paid for it once, whatever amount a later run computes.
 *
 * @param sweeps whether to pay the whole closing balance instead of the net amount
 */
public record DayPayouts(BankSession bank, DayReport report, boolean sweeps, boolean isDryRun) {
  public static final int BATCH_SIZE = 4_000;

  /** What became of a payout. */
  public enum PayoutState {
    /** Only in a dry run. */
    DUE,
    PAID,
    ALREADY_PAID,
    /** The amount is 0, and nothing was sent. */
    NOTHING_DUE,
    NOT_PAID
  }

  /**
   * One merchant's payout.
   *
   * @param note why it is not paid, or less than the net amount
   */
  public record Payout(
      WalletId wallet,
      String walletReference,
      long amount,
      String payoutReference,
      PayoutState state,
      @Nullable String note) {
    private Payout withResult(long newAmount, PayoutState newState, @Nullable String newNote) {
      return new Payout(wallet, walletReference, newAmount, payoutReference, newState, newNote);
    }
  }

  /** Passes on the results in batches, in order of wallet id. */
  public void payMerchants(BankSession.PageHandler<List<Payout>> handler) throws IOException {
    Guarantee guarantee = bank.policy().policy().guarantee();
    List<Payout> planned =
        report.rows().stream()
            // An erased wallet has no reference left to pay under. Its closure sweeps a late
            // credit.
            .filter(
                row ->
                    !row.current()
                        .externalReference()
                        .equals(WalletProfile.formatErasedReference(row.current().wallet())))
            // The bank's own wallets receive fees and repaid compensations.
            .filter(row -> !row.current().wallet().equals(report.day().feeWallet()))
            .filter(row -> guarantee == null || !row.current().wallet().equals(guarantee.wallet()))
            .map(this::planPayout)
            .toList();
    if (planned.stream().anyMatch(payout -> payout.walletReference().isEmpty())) {
      throw new IllegalStateException(
          "a merchant is not registered: repeat the registration that a restore lost; 'offpay audit --full' names it");
    }
    RestoreHolds holds = RestoreHolds.readHolds(bank, report.day(), sweeps);
    Map<WalletId, String> pendingCauses = readPendingDebits();
    for (int start = 0; start < planned.size(); start += BATCH_SIZE) {
      List<Payout> checked =
          checkPayouts(planned.subList(start, Math.min(start + BATCH_SIZE, planned.size())))
              .stream()
              .map(payout -> applyHold(payout, holds.findCause(payout.wallet())))
              .map(payout -> applyHold(payout, pendingCauses.get(payout.wallet())))
              .toList();
      handler.handlePage(isDryRun ? checked : sendPayouts(checked));
    }
  }

  /**
   * A debit that awaits approval is still in the balance, and may be an earlier or a lost payout.
   */
  private Map<WalletId, String> readPendingDebits() throws IOException {
    Map<WalletId, String> causes = new HashMap<>();
    for (PendingApproval pending : bank.readApprovals()) {
      if (pending.type() != Transaction.TransactionType.DEPOSIT) {
        causes.put(
            pending.wallet(),
            "the wallet's %s %s awaits approval; see 'offpay bank approvals list'"
                .formatted(ApiJson.formatEnum(pending.type()), pending.externalReference()));
      }
    }
    return causes;
  }

  private static Payout applyHold(Payout payout, @Nullable String cause) {
    return cause != null && payout.state() == PayoutState.DUE
        ? payout.withResult(payout.amount(), PayoutState.NOT_PAID, cause)
        : payout;
  }

  /** A refund or fee after the cut-off can leave less than the day's amount. */
  private Payout planPayout(DayReport.MerchantRow row) {
    long earned = sweeps ? row.closingBalance() : row.totals().computeNet();
    long amount =
        Math.max(0, Math.min(earned, Math.min(row.closingBalance(), row.current().balance())));
    return new Payout(
        row.current().wallet(),
        row.current().externalReference(),
        amount,
        "payout-" + report.day().date(),
        amount > 0 ? PayoutState.DUE : PayoutState.NOTHING_DUE,
        amount < earned ? "the balance does not cover " + bank.formatAmount(earned) : null);
  }

  /** A frozen wallet's payout is not sent, because its refusal would be final. */
  private List<Payout> checkPayouts(List<Payout> payouts) throws IOException {
    List<BatchItem<LookupResult>> lookups =
        bank.execute(
            BankCalls.lookUpBatch(
                payouts.stream()
                    .map(payout -> new Lookup(payout.walletReference(), payout.payoutReference()))
                    .toList()));
    return IntStream.range(0, payouts.size())
        .mapToObj(index -> checkPayout(payouts.get(index), lookups.get(index).requireResult()))
        .toList();
  }

  private static Payout checkPayout(Payout payout, LookupResult wallet) {
    Transaction earlier = wallet.transaction();
    if (earlier != null) {
      return earlier.type() == Transaction.TransactionType.WITHDRAWAL
          ? payout.withResult(earlier.amount(), PayoutState.ALREADY_PAID, null)
          : payout.withResult(
              payout.amount(),
              PayoutState.NOT_PAID,
              "a " + ApiJson.formatEnum(earlier.type()) + " has this reference");
    }
    return payout.state() == PayoutState.DUE && wallet.status() == AccountStatus.FROZEN
        ? payout.withResult(payout.amount(), PayoutState.NOT_PAID, "the wallet is frozen")
        : payout;
  }

  private List<Payout> sendPayouts(List<Payout> payouts) throws IOException {
    List<TransactionRequest> requests =
        payouts.stream()
            .filter(payout -> payout.state() == PayoutState.DUE)
            .map(
                payout ->
                    TransactionRequest.of(
                        payout.wallet(), payout.amount(), payout.payoutReference()))
            .toList();
    if (requests.isEmpty()) {
      return payouts;
    }
    Iterator<BatchItem<Transaction>> answers =
        bank.execute(BankCalls.withdrawBatch(requests)).iterator();
    List<Payout> results = new ArrayList<>();
    for (Payout payout : payouts) {
      results.add(payout.state() == PayoutState.DUE ? applyAnswer(payout, answers.next()) : payout);
    }
    return results;
  }

  /** A repeated answer is this run's too, because the client repeats a batch that timed out. */
  private static Payout applyAnswer(Payout payout, BatchItem<Transaction> answer) {
    Problem problem = answer.problem();
    return problem == null
        ? payout.withResult(payout.amount(), PayoutState.PAID, payout.note())
        : payout.withResult(
            payout.amount(), PayoutState.NOT_PAID, problem.code() + ": " + problem.detail());
  }
}
