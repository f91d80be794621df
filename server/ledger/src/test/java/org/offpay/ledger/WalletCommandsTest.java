package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.ResolveWalletReference;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.CheckNoEarlyWrites;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

class WalletCommandsTest {
  private static final byte[] PAYMENT_ID = TestShard.createBytes(32, 1);
  private static final byte[] KEY = TestShard.createBytes(65, 2);

  private final TestShard shard = new TestShard(0, 2);
  private final WalletId wallet = shard.createWallet(100);
  private final WalletId other = shard.createWallet(0);

  @Test
  void register_sameReference_repeatsOrConflicts() {
    RegisterWallet command = new RegisterWallet("account-9", 0, "Asha", KEY);
    WalletId registered = shard.call(command).wallet();

    assertThat(shard.call(command)).isEqualTo(new RegisterWallet.Result(registered, true));
    assertThat(shard.call(new FindRegistration("account-9"))).isEqualTo(registered);
    shard.assertRefused(
        new RegisterWallet("account-9", 0, "Asha", null), RefusalCode.REFERENCE_CONFLICT);
    shard.assertRefused(new FindRegistration("account-10"), RefusalCode.NOT_FOUND);
  }

  @Test
  void register_otherHomeShard_createsTheWalletThereOnce() {
    TestShard home = new TestShard(1, 2);
    RegisterWallet command = new RegisterWallet("account-9", 1, "Asha", null);
    WalletId registered = shard.call(command).wallet();
    home.call(new CreateWallet(registered, command));
    home.call(new ReplaceKey(registered, 0, KEY));

    home.call(new CreateWallet(registered, command));

    assertThat(home.readWallet(registered).profile().publicKey()).isEqualTo(KEY);
    shard.assertRefused(new ReadWallet(registered), RefusalCode.UNKNOWN_WALLET);
  }

  @Test
  void depositAndWithdraw_repeated_moveMoneyOnce() {
    assertThat(shard.call(new Withdraw(wallet, 30, "w1")).repeated()).isFalse();
    assertThat(shard.call(new Withdraw(wallet, 30, "w1")).repeated()).isTrue();
    assertThat(shard.call(new Deposit(wallet, 100, "opening")).repeated()).isTrue();
    shard.assertRefused(new Deposit(wallet, 30, "w1"), RefusalCode.REFERENCE_CONFLICT);
    shard.assertRefused(new Withdraw(wallet, 71, "w2"), RefusalCode.INSUFFICIENT_FUNDS);
    shard.assertRefused(new FindExternalTransaction(wallet, "w2"), RefusalCode.NOT_FOUND);
    shard.assertRefused(new Deposit(new WalletId(1), 1, "d1"), RefusalCode.UNKNOWN_WALLET);

    assertThat(shard.readWallet(wallet).homeBalance()).isEqualTo(70);
  }

  @Test
  void deposit_aboveTheShardCap_isRefused() {
    shard.call(new Deposit(other, Limits.MAX_AMOUNT - 100, "d1"));

    shard.assertRefused(new Deposit(wallet, 1, "d2"), RefusalCode.LIMIT_EXCEEDED);
  }

  @Test
  void deposit_afterReversedDepositsOfTheWholeCap_isApplied() {
    // Together they exceed 2^63.
    for (int index = 0; index < 1_025; index++) {
      shard.call(new Deposit(other, Limits.MAX_AMOUNT - 100, "mistake-" + index));
      shard.call(new Withdraw(other, Limits.MAX_AMOUNT - 100, "reversal-" + index));
    }

    shard.call(new Deposit(wallet, 1, "ordinary"));

    SnapshotSummary summary = new RestoredLedger(shard.ledger).computeSummary();
    SnapshotTotals totals =
        new SnapshotTotals(
            2, summary.balanceTotal(), 0, 0, summary.depositTotal(), summary.withdrawalTotal());
    assertThat(totals.balanceTotal()).isEqualTo(101);
    assertThat(totals.isBalanced()).isTrue();
    shard.assertRefused(
        new Deposit(other, Limits.MAX_AMOUNT - 100, "excess"), RefusalCode.LIMIT_EXCEEDED);
  }

  @Test
  void issue_retriedThenReplayed_locksEscrowOnce() {
    IssueAllowance command = shard.createIssue(wallet, 40);
    IssueAllowance sameSequence = shard.createIssue(wallet, 5);
    AllowanceTerms terms = shard.call(command);

    assertThat(shard.call(command)).usingRecursiveComparison().isEqualTo(terms);
    shard.assertRefused(sameSequence, RefusalCode.STALE_REQUEST_SEQUENCE);
    assertThat(shard.issueAllowance(wallet, 1).firstSerial()).isEqualTo(200);
    shard.assertRefused(command, RefusalCode.STALE_REQUEST_SEQUENCE);
    assertThat(shard.readWallet(wallet).escrow()).isEqualTo(41);
  }

  @Test
  void issue_insufficientFunds_isFinalOnlyAfterTheFlush() {
    IssueAllowance covered = shard.createIssue(wallet, 101);
    shard.assertRefused(covered, RefusalCode.INSUFFICIENT_FUNDS);
    shard.call(new Deposit(wallet, 1, "d1"));
    assertThat(shard.call(covered.afterFlush()).ceiling()).isEqualTo(101);

    IssueAllowance uncovered = shard.createIssue(wallet, 1);
    shard.assertRefused(uncovered.afterFlush(), RefusalCode.INSUFFICIENT_FUNDS);
    shard.call(new Deposit(wallet, 1, "d2"));
    shard.assertRefused(uncovered, RefusalCode.INSUFFICIENT_FUNDS);
  }

  @Test
  void issue_expiredRequest_isRefused() {
    IssueAllowance command = shard.createIssue(wallet, 1);
    shard.advanceTo(command.authorization().expiresAtMillis() + 1);

    shard.assertRefused(command, RefusalCode.REQUEST_EXPIRED);
  }

  @Test
  void freezeAndReplaceKey_issuedAllowance_stillSettles() {
    AllowanceTerms allowance = shard.issueAllowance(wallet, 50);
    IssueAllowance signedWithOldKey = shard.createIssue(wallet, 1);
    shard.call(new SetWalletStatus(wallet, WalletStatus.FROZEN, "case-1"));
    shard.call(new ReplaceKey(wallet, 0, KEY));

    assertThat(shard.call(new ReplaceKey(wallet, 0, KEY)).keyVersion()).isEqualTo(1);
    shard.assertRefused(new ReplaceKey(wallet, 0, null), RefusalCode.STALE_KEY_VERSION);
    shard.assertRefused(signedWithOldKey, RefusalCode.STALE_KEY_VERSION);
    shard.assertRefused(shard.createIssue(wallet, 1), RefusalCode.WALLET_FROZEN);
    shard.assertRefused(
        new IssueCappedAllowance(shard.createIssue(wallet, 1), 50), RefusalCode.WALLET_FROZEN);
    shard.assertRefused(new Withdraw(wallet, 1, "w1"), RefusalCode.WALLET_FROZEN);
    assertThat(shard.settle(TestPayment.create(allowance, 0, other, 5)).outcome())
        .isEqualTo(Outcome.SETTLED);
  }

  @Test
  void refund_aboveThePaymentInTotal_isRefused() {
    Refund first = createRefund(20);
    shard.call(first);
    shard.call(first);

    shard.assertRefused(createRefund(11), RefusalCode.LIMIT_EXCEEDED);
    assertThat(shard.call(createRefund(10)).refundedTotal()).isEqualTo(30);
    assertThat(shard.readWallet(other).homeBalance()).isEqualTo(30);
    assertThat(shard.readWallet(wallet).homeBalance()).isEqualTo(70);
  }

  @Test
  void compensate_manyPayments_paysOnceEachWithinBothCaps() {
    assertThat(shard.call(createCompensation(1, 1)).amount()).isEqualTo(20);
    assertThat(shard.call(createCompensation(1, 1)).repeated()).isTrue();
    assertThat(shard.call(createCompensation(2, 1)).amount()).isEqualTo(5);
    shard.assertRefused(createCompensation(3, 1), RefusalCode.LIMIT_EXCEEDED);
    assertThat(shard.call(createCompensation(4, 2)).amount()).isEqualTo(15);
    shard.assertRefused(createCompensation(5, 3), RefusalCode.LIMIT_EXCEEDED);

    assertThat(shard.readWallet(other).homeBalance()).isEqualTo(40);
  }

  @Test
  void putDocument_concurrentWriters_oneWins() {
    PutDocument winner = new PutDocument("policy", 0, new byte[] {1});
    shard.call(winner);
    shard.call(winner);

    shard.assertRefused(new PutDocument("policy", 0, new byte[] {2}), RefusalCode.VERSION_CONFLICT);
    assertThat(shard.call(new GetDocument("policy", 0)).content()).containsExactly(1);
    assertThat(shard.call(new GetDocument("policy", 1))).isEqualTo(new Document(1, null));
  }

  @Test
  void apply_brokenInvariant_stopsTheLedger() {
    TestPayment payment = TestPayment.create(shard.issueAllowance(wallet, 50), 0, other, 5);
    shard.settle(payment);
    shard.store.truncateBefore(Long.MAX_VALUE);

    assertThatThrownBy(() -> shard.settle(payment)).hasMessageContaining("lacks decided serial 0");
    assertThatThrownBy(() -> shard.readWallet(wallet)).hasMessageContaining("stopped");
  }

  private Refund createRefund(long amount) {
    return new Refund(wallet, shard.authorize(wallet), PAYMENT_ID, other, 30, amount, false);
  }

  private Compensate createCompensation(int paymentSeed, int allowanceSeed) {
    return new Compensate(
        wallet,
        TestShard.createBytes(32, paymentSeed),
        TestShard.createBytes(16, allowanceSeed),
        other,
        20,
        25,
        40);
  }

  @Test
  void refuseRefund_sequenceAndDigestOfAnAllowance_isStale() {
    WalletId wallet = shard.createWallet(100);
    IssueAllowance issue = shard.createIssue(wallet, 10);
    shard.call(issue);

    shard.assertRefused(
        new RecordRefusal.OfRefund(
            wallet, issue.authorization(), new Reply.Refusal(RefusalCode.NOT_FOUND, "no payment")),
        RefusalCode.STALE_REQUEST_SEQUENCE);
    assertThat(shard.call(issue).ceiling()).isEqualTo(10);
  }

  @Test
  void withdraw_referenceRefusedBeforeTheRegistration_staysRefused() {
    shard.assertRefused(new ResolveWalletReference("stall-4", "payout-1"), RefusalCode.NOT_FOUND);
    WalletId wallet = shard.call(new RegisterWallet("stall-4", 0, "", null)).wallet();
    shard.call(new Deposit(wallet, 100, "opening"));

    shard.assertRefused(new Withdraw(wallet, 20, "payout-1"), RefusalCode.NOT_FOUND);
    shard.assertRefused(new Deposit(wallet, 20, "payout-1"), RefusalCode.NOT_FOUND);
    assertThat(shard.readWallet(wallet).homeBalance()).isEqualTo(100);
  }

  @Test
  void checkNoEarlyWrites_refusalOfThisWalletOrOfAnEarlierFormat_isFalse() {
    TestShard upgraded = new TestShard(0, 1);
    upgraded.entryFormat = EntryFormat.V4;
    for (TestShard directory : List.of(shard, upgraded)) {
      ResolveWalletReference early = new ResolveWalletReference("early", "payout-1");
      directory.assertRefused(early, RefusalCode.NOT_FOUND);
      directory.entryFormat = EntryFormat.V5;
      assertThat(directory.call(new CheckNoEarlyWrites("other"))).isFalse();
      directory.call(new RegisterWallet("early", 0, "", null));
      directory.call(new RegisterWallet("other", 0, "", null));

      directory.assertRefused(early, RefusalCode.NOT_FOUND);
      assertThat(directory.call(new CheckNoEarlyWrites("early"))).isFalse();
    }
    assertThat(shard.call(new CheckNoEarlyWrites("other"))).isTrue();
    assertThat(upgraded.call(new CheckNoEarlyWrites("other"))).isFalse();
  }
}
