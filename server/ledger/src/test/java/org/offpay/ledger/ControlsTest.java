package org.offpay.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.ledger.api.ShardControls.UNLIMITED;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.AmendWallet;
import org.offpay.ledger.api.command.Amendment;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.DecideApproval;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.EraseRegistration;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ResolveWalletReference;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.query.ListHeldTransactions;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.ReadWalletSettings;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

/** Approvals, limits, amendments and erasure on one shard. */
class ControlsTest {
  private static final Attribution MAKER = new Attribution("maker", "salary");
  private static final Attribution CHECKER = new Attribution("checker", "");

  private TestShard shard = new TestShard(0, 1);
  private int policyVersion;

  @Test
  void deposit_aboveThreshold_isAppliedOnceAfterAnotherPersonApproves() {
    WalletId wallet = shard.createWallet(0);
    setControls(100, UNLIMITED);
    Deposit deposit = new Deposit(wallet, 101, "large");
    shard.call(new Deposit(wallet, 100, "small"));

    shard.assertRefused(Attributed.wrap(deposit, MAKER), RefusalCode.APPROVAL_REQUIRED);
    shard.assertRefused(Attributed.wrap(deposit, CHECKER), RefusalCode.APPROVAL_REQUIRED);
    shard.assertRefused(
        Attributed.wrap(deposit, new Attribution("maker", "", "checker")),
        RefusalCode.APPROVAL_REQUIRED);
    shard.assertRefused(
        new DecideApproval(wallet, "large", true, MAKER), RefusalCode.POLICY_VIOLATION);
    shard.restart();
    shard.call(new DecideApproval(wallet, "large", true, CHECKER));
    shard.assertRefused(new Deposit(wallet, 999, "large"), RefusalCode.REFERENCE_CONFLICT);

    assertThat(shard.call(deposit).repeated()).isFalse();
    assertThat(shard.call(deposit).repeated()).isTrue();
    assertThat(shard.call(new DecideApproval(wallet, "large", false, CHECKER)).isApplied())
        .isTrue();
    assertThat(shard.readWallet(wallet).homeBalance()).isEqualTo(201);
    assertThat(listNotes())
        .containsExactly(new EventNote(new Attribution("maker", "salary", "checker"), "", null));
    assertThat(
            shard.call(new ListHeldTransactions(new byte[OpenWrite.ID_LENGTH], 10)).transactions())
        .isEmpty();
  }

  @Test
  void withdraw_rejected_staysRefusedWithoutTheThreshold() {
    Withdraw withdrawal = new Withdraw(shard.createWallet(500), 200, "large");
    setControls(100, UNLIMITED);
    shard.assertRefused(withdrawal, RefusalCode.APPROVAL_REQUIRED);

    shard.call(new DecideApproval(withdrawal.wallet(), "large", false, CHECKER));
    setControls(UNLIMITED, UNLIMITED);

    assertThat(shard.call(new DecideApproval(withdrawal.wallet(), "large", true, CHECKER)))
        .isEqualTo(new DecideApproval.Result(null, false));
    shard.assertRefused(withdrawal, RefusalCode.POLICY_VIOLATION);
  }

  @Test
  void transfer_approvedForAnotherRecipient_isRefused() {
    WalletId wallet = shard.createWallet(500);
    TransferFunds requested = createTransfer(wallet, shard.createWallet(0), 200);
    setControls(100, UNLIMITED);
    shard.assertRefused(requested, RefusalCode.APPROVAL_REQUIRED);
    shard.call(new DecideApproval(wallet, "order", true, CHECKER));

    shard.assertRefused(
        createTransfer(wallet, shard.createWallet(0), 200), RefusalCode.REFERENCE_CONFLICT);
    assertThat(shard.call(requested).amount()).isEqualTo(200);
  }

  @Test
  void credit_aboveMaxBalance_isRefusedUnlessItIsAPayment() {
    WalletId payer = shard.createWallet(1_000);
    WalletId payee = shard.createWallet(60);
    AllowanceTerms allowance = shard.issueAllowance(payer, 500);
    shard.issueAllowance(payee, 30);
    setControls(UNLIMITED, 35, new ShardControls.Profile("default", 100, 1, 1, 1));

    shard.assertRefused(new Deposit(payee, 36, "above-max-deposit"), RefusalCode.LIMIT_EXCEEDED);
    shard.call(new Deposit(payee, 35, "first"));
    shard.assertRefused(new Deposit(payee, 6, "second"), RefusalCode.LIMIT_EXCEEDED);
    shard.assertRefused(createTransfer(payer, payee, 6), RefusalCode.LIMIT_EXCEEDED);
    shard.call(new Deposit(payee, 5, "third"));
    amend(payee, new Amendment("close", null, null, true, true, 0));

    assertThat(shard.settle(TestPayment.create(allowance, 0, payee, 500)).outcome())
        .isEqualTo(Outcome.SETTLED);
    assertThat(shard.readWallet(payee).homeBalance()).isEqualTo(570);
  }

  @Test
  void issueAllowance_profileWithLimits_limitsEscrowPaymentAndLoadsOf24Hours() {
    WalletId wallet = shard.createWallet(1_000);
    WalletId payee = shard.createWallet(1_000);
    setControls(UNLIMITED, UNLIMITED, new ShardControls.Profile("basic", UNLIMITED, 50, 40, 80));
    amend(wallet, new Amendment("tier", null, "basic", null, false, 0));
    assertThat(shard.issueAllowance(payee, 900).maxPaymentAmount()).isEqualTo(900);

    AllowanceTerms first = shard.issueAllowance(wallet, 50);
    assertThat(first.maxPaymentAmount()).isEqualTo(40);
    shard.assertRefused(shard.createIssue(wallet, 1), RefusalCode.LIMIT_EXCEEDED);
    shard.settle(TestPayment.create(first, 0, payee, 40));
    shard.settle(TestPayment.create(first, 1, payee, 10));
    shard.restart();
    shard.advanceTo(TestShard.START_MILLIS + TimeUnit.HOURS.toMillis(24) - 1);
    shard.assertRefused(shard.createIssue(wallet, 31), RefusalCode.POLICY_VIOLATION);
    shard.settle(TestPayment.create(shard.issueAllowance(wallet, 30), 0, payee, 30));
    shard.advanceTo(shard.timeMillis + 1);

    assertThat(shard.issueAllowance(wallet, 50).ceiling()).isEqualTo(50);
  }

  @Test
  void issueAllowance_remaindersAreUnloaded_countsOnlyTheNewMoney() {
    WalletId wallet = shard.createWallet(1_000);
    // The first two limited loads are in different hours.
    shard.advanceTo(TestShard.START_MILLIS + TimeUnit.HOURS.toMillis(1) - 1);
    AllowanceTerms unlimited = shard.issueAllowance(wallet, 500);
    setControls(
        UNLIMITED, UNLIMITED, new ShardControls.Profile("default", UNLIMITED, UNLIMITED, 40, 100));
    AllowanceTerms first = shard.issueAllowance(wallet, 40);
    shard.advanceTo(shard.timeMillis + 1);
    shard.issueAllowance(wallet, 45);
    shard.settle(TestPayment.create(first, 0, wallet, 40));
    shard.settle(TestPayment.create(first, 0, wallet, 40));
    shard.restart();

    shard.assertRefused(shard.createIssue(wallet, 56), RefusalCode.POLICY_VIOLATION);
    shard.issueAllowance(wallet, 55);

    shard.settle(TestPayment.create(unlimited, 0, wallet, 500));
    shard.assertRefused(shard.createIssue(wallet, 101), RefusalCode.POLICY_VIOLATION);
    assertThat(shard.issueAllowance(wallet, 100).ceiling()).isEqualTo(100);
  }

  @Test
  void getRestrictions_moreCombinationsThanCacheCodes_areEachEnforced() {
    int count = 2 * Accounts.MAX_SETTINGS_CODE;
    setControls(
        UNLIMITED,
        UNLIMITED,
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new ShardControls.Profile(
                        "p" + index, UNLIMITED, UNLIMITED, index + 1, UNLIMITED))
            .toArray(ShardControls.Profile[]::new));
    List<WalletId> wallets = Stream.generate(() -> shard.createWallet(1_000)).limit(count).toList();
    for (int index = 0; index < count; index++) {
      shard.issueAllowance(wallets.get(index), 1);
      amend(wallets.get(index), new Amendment("tier", "Name", "p" + index, null, false, 0));
    }

    for (int index = 0; index < count; index++) {
      assertThat(shard.issueAllowance(wallets.get(index), 500).maxPaymentAmount())
          .isEqualTo(index + 1);
    }
  }

  @Test
  void amendWallet_repeatedInReverseOrder_keepsTheLatestOfEachField() {
    WalletId wallet = shard.createWallet(0);
    long nowMillis = shard.timeMillis;

    amend(wallet, new Amendment("third", "Third", null, null, false, nowMillis - 1));
    amend(wallet, new Amendment("second", "Second", null, true, false, nowMillis - 2));
    amend(wallet, new Amendment("first", "First", null, false, false, nowMillis - 3));

    assertThat(shard.readWallet(wallet).profile().displayName()).isEqualTo("Third");
    assertThat(shard.call(new ReadWalletSettings(wallet)).blocksSales()).isTrue();
    assertThat(amend(wallet, new Amendment("first", "First", null, false, false, 0)).repeated())
        .isTrue();
    shard.assertRefused(
        new AmendWallet(wallet, new Amendment("first", "Other", null, false, false, 0)),
        RefusalCode.REFERENCE_CONFLICT);
  }

  @Test
  void deposit_afterRestore_isNotRefusedForGoodByTheOrderOfRepetition() {
    RestoredShard restored = new RestoredShard();
    shard = restored.shard;
    setControls(
        UNLIMITED,
        UNLIMITED,
        new ShardControls.Profile("default", 1_000, UNLIMITED, UNLIMITED, UNLIMITED));
    amend(restored.payee, new Amendment("close", null, null, null, true, 0));

    shard.call(new Deposit(restored.payee, 5, "before-closure"));
    shard.assertRefused(
        new RecordRefusal.OfTransaction(
            restored.payer,
            "after-withdrawal",
            ExternalTransaction.Kind.DEPOSIT,
            5,
            new Reply.Refusal(RefusalCode.LIMIT_EXCEEDED, "max_balance")),
        RefusalCode.WRITE_OPEN);
  }

  @Test
  void eraseWallet_moreRowsThanOneStep_leavesNoPersonalTextInAnyRow() {
    WalletId wallet =
        shard.call(new RegisterWallet("secret-reference", 0, "secret name", null)).wallet();
    for (int index = 0; index < Erasures.MAX_STEP_SIZE + 5; index++) {
      shard.call(
          Attributed.wrap(
              new Deposit(wallet, 1, "deposit-" + index),
              new Attribution("maker", "secret reason")));
      shard.call(new AddDevice(wallet, "secret till " + index, true, null));
    }
    shard.assertRefused(new EraseWallet(wallet, 0), RefusalCode.POLICY_VIOLATION);
    amend(wallet, new Amendment("close", null, null, null, true, 0));
    shard.assertRefused(new Deposit(wallet, 1, "late"), RefusalCode.POLICY_VIOLATION);
    shard.assertRefused(new EraseWallet(wallet, 0), RefusalCode.POLICY_VIOLATION);
    shard.call(new Withdraw(wallet, Erasures.MAX_STEP_SIZE + 5, "sweep"));

    shard.call(new EraseRegistration(wallet, "secret-reference"));
    for (long index = 0; index != EraseWallet.COMPLETE; ) {
      index = shard.call(new EraseWallet(wallet, index));
    }

    for (Table table : Table.values()) {
      Rows.forEach(
          shard.store,
          table,
          (key, value) ->
              assertThat(new String(key, UTF_8) + new String(value, UTF_8))
                  .as("%s", table)
                  .doesNotContain("secret"));
    }
    assertThat(shard.call(new ResolveWalletReference("secret-reference", "deposit-0")))
        .isEqualTo(wallet);
    assertThat(shard.call(new Deposit(wallet, 1, "deposit-0")).repeated()).isTrue();
    shard.assertRefused(
        new RegisterWallet("secret-reference", 0, "secret name", null),
        RefusalCode.REFERENCE_CONFLICT);
    shard.assertRefused(
        new AddDevice(wallet, "secret till 0", true, null), RefusalCode.REFERENCE_CONFLICT);
    shard.assertRefused(
        new AmendWallet(wallet, new Amendment("late", "secret name", null, null, false, 0)),
        RefusalCode.REFERENCE_CONFLICT);
    assertThat(shard.call(new ReadWalletSettings(wallet)).retainsErasedEvents()).isTrue();
  }

  @Test
  void eraseRegistration_unknownReferenceBeyondOneStep_erasesOnlyThatWallet() {
    for (int index = 0; index < Erasures.MAX_STEP_SIZE + 5; index++) {
      shard.call(new RegisterWallet("\u00e4-" + index, 0, "", null));
    }
    RegisterWallet erased = new RegisterWallet("\u00f6", 0, "", null);
    WalletId wallet = shard.call(erased).wallet();

    String next = shard.call(new EraseRegistration(wallet, "")).nextReference();
    assertThat(shard.call(erased).repeated()).isTrue();
    assertThat(shard.call(new EraseRegistration(wallet, requireNonNull(next))).nextReference())
        .isNull();

    shard.assertRefused(erased, RefusalCode.REFERENCE_CONFLICT);
    assertThat(shard.call(new RegisterWallet(next, 0, "", null)).repeated()).isTrue();
  }

  private void setControls(long threshold, long maxDeposit, ShardControls.Profile... profiles) {
    shard.call(
        new SetExpiryMargin(
            ++policyVersion, 1_000, new ShardControls(threshold, maxDeposit, List.of(profiles))));
  }

  private ExternalTransaction amend(WalletId wallet, Amendment amendment) {
    return shard.call(new AmendWallet(wallet, amendment));
  }

  private TransferFunds createTransfer(WalletId wallet, WalletId recipient, long amount) {
    return TestTransfers.createTransfer(
        wallet, shard.call(new ReadRecipient(recipient)), amount, "order");
  }

  private List<EventNote> listNotes() {
    return shard.call(new ReadFeed(0, 100)).records().stream()
        .map(record -> FeedCodec.findNote(record.bytes()))
        .filter(Objects::nonNull)
        .toList();
  }
}
