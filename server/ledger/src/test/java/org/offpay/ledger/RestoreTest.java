package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.ExcludeWalletId;
import org.offpay.ledger.api.command.FileRestoreClaim;
import org.offpay.ledger.api.command.PayRestoreClaim;
import org.offpay.ledger.api.command.RegisterFormerWallet;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ResumeFeedConsumer;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.SetFeedStart;
import org.offpay.ledger.api.command.SetShardCount;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ListRestoreClaims;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

class RestoreTest {
  private static final long DEADLINE_MILLIS =
      TestShard.START_MILLIS + TestShard.LIFETIME_MILLIS + TestShard.GRACE_MILLIS;
  private static final long GRACE_END_MILLIS = TestShard.START_MILLIS + 5_000;

  private final TestShard shard = new TestShard(0, 1);
  private final WalletId payer = shard.createWallet(1_000);
  private final WalletId payee = shard.createWallet(0);
  private final AllowanceTerms surviving = shard.issueAllowance(payer, 100);
  private final MemoryStore backup = shard.ledger.flush(shard.store::copy);
  private final AllowanceTerms lost = shard.issueAllowance(payer, 50);

  @Test
  void issue_afterRestore_repeatsNoSerialAndRetiresAcrossTheGap() {
    restoreBackup(ledger -> {});

    AllowanceTerms later = shard.call(shard.createIssue(payer, 10, 10, 200, 1));
    assertThat(later.firstSerial()).isGreaterThan(lost.getLastSerial()).isLessThan(1L << 53);
    assertThat(shard.issueAllowance(payer, 10).firstSerial()).isEqualTo(later.getLastSerial() + 1);
    assertThat(shard.settle(createPayment(later, 0, 1)).outcome()).isEqualTo(Outcome.SETTLED);

    // The later allowance is due first, and must wait for the surviving one.
    LongStream.range(0, 6).forEach(step -> shard.advanceTo(GRACE_END_MILLIS + step * 1_000));
    assertThat(shard.call(new ListAllowances(payer, 0, 10)).allowances()).isEmpty();
    shard.assertRefused(createClaim(createPayment(surviving, 0, 1), true), RefusalCode.NOT_FOUND);
    shard.assertRefused(createClaim(createPayment(later, 0, 1), true), RefusalCode.NOT_FOUND);
    assertThat(shard.call(createClaim(createPayment(lost, 0, 1), true)).hasReceipt()).isTrue();
  }

  @Test
  void settle_afterDeadline_succeedsDuringGracePeriodAndIsAClaimAfterwards() {
    restoreBackup(ledger -> {});
    TestPayment early = createPayment(surviving, 0, 10);
    TestPayment late = createPayment(surviving, 1, 10);

    shard.advanceTo(DEADLINE_MILLIS + 1);
    assertThat(shard.settle(early).outcome()).isEqualTo(Outcome.SETTLED);
    shard.assertRefused(createClaim(late, true), RefusalCode.NOT_FOUND);

    shard.advanceTo(GRACE_END_MILLIS);
    assertThat(shard.settle(late).outcome()).isEqualTo(Outcome.EXPIRED);
    shard.assertRefused(createClaim(early, true), RefusalCode.NOT_FOUND);
    shard.assertRefused(createClaim(late, false), RefusalCode.NOT_FOUND);
    assertThat(shard.call(createClaim(late, true)).paidAtMillis()).isZero();
  }

  @Test
  void fileClaim_withoutRestore_isRefused() {
    TestPayment unissued = createPayment(lost, 1_000, 1);
    shard.assertRefused(createClaim(unissued, true), RefusalCode.NOT_FOUND);
  }

  @Test
  void fileClaim_withoutReceipt_isLimitedToTheCeilingAndOnePerSerial() {
    restoreBackup(ledger -> {});
    shard.call(createClaim(createPayment(lost, 0, 30), false));
    shard.call(createClaim(createPayment(lost, 0, 30), false));

    shard.assertRefused(createClaim(createPayment(lost, 0, 1), false), RefusalCode.LIMIT_EXCEEDED);
    shard.assertRefused(createClaim(createPayment(lost, 1, 21), false), RefusalCode.LIMIT_EXCEEDED);
    shard.call(createClaim(createPayment(lost, 1, 20), false));
    shard.call(createClaim(createPayment(lost, 1, 7), true));

    assertThat(shard.call(new ListRestoreClaims(WalletId.of(0, 0), 0, 10)).claims())
        .extracting(claim -> claim.decodePayment().amount())
        .containsExactly(30L, 20L, 7L);
    assertThat(shard.call(new ListRestoreClaims(payer, lost.firstSerial() + 1, 1)).claims())
        .hasSize(2);
  }

  @Test
  void payClaim_balanceTooLow_movesMoneyOnceAndOnlyIfTheBankCoversIt() {
    restoreBackup(ledger -> {});
    Payment payment = shard.call(createClaim(createPayment(lost, 0, 30), true)).decodePayment();
    byte[] paymentId = payment.computeId().toBytes();
    shard.call(new Withdraw(payer, 890, "cash"));

    shard.assertRefused(
        new PayRestoreClaim(payer, payment.serial(), paymentId, false),
        RefusalCode.INSUFFICIENT_FUNDS);
    PayRestoreClaim covered = new PayRestoreClaim(payer, payment.serial(), paymentId, true);
    assertThat(shard.call(covered).coveredAmount()).isEqualTo(20);
    shard.call(new Deposit(payer, 500, "salary"));
    assertThat(shard.call(covered).coveredAmount()).isEqualTo(20);

    assertThat(shard.readWallet(payer).homeBalance()).isEqualTo(500);
    assertThat(shard.readWallet(payee).homeBalance()).isEqualTo(30);
  }

  @Test
  void register_lostWalletUnderAnotherShardCount_keepsItsReservedId() {
    WalletId original = shard.call(new RegisterWallet("lost", 0, "", null)).wallet();
    restoreBackup(ledger -> ledger.reserveWalletId(original));

    assertThat(shard.call(new RegisterWallet("lost", 1, "", null)).wallet()).isEqualTo(original);
    assertThat(shard.call(new RegisterWallet("new", 1, "", null)).wallet().shard()).isOne();
  }

  @Test
  void register_shardAddedDuringRecovery_usesItOnlyAfterwards() {
    restoreBackup(ledger -> ledger.setHomeShardCount(1));

    assertThat(shard.call(new RegisterWallet("lost", 1, "", null)).wallet().shard()).isZero();
    shard.advanceTo(shard.timeMillis + Duration.ofDays(7).toMillis());
    assertThat(shard.call(new RegisterWallet("new", 1, "", null)).wallet().shard()).isOne();
  }

  @Test
  void register_shardAddedAfterARestoreWithoutHomeShardCount_keepsTheEarlierCount() {
    restoreBackup(ledger -> {});
    shard.call(new SetShardCount(3));

    assertThat(shard.call(new RegisterWallet("lost", 2, "", null)).wallet().shard())
        .isEqualTo(RegisterWallet.selectShard("lost", 2));
  }

  @Test
  void register_formerWallet_isAssignedOnlyToItsReferenceAfterARestore() {
    RegisterWallet lost = new RegisterWallet("lost", 0, "", null);
    shard.call(new SetShardCount(2));
    WalletId original = shard.call(new RegisterWallet("lost", 1, "", null)).wallet();
    restoreBackup(ledger -> ledger.setHomeShardCount(1));
    shard.call(new ExcludeWalletId(original));

    shard.assertRefused(
        new RegisterFormerWallet(new RegisterWallet("other", 0, "", null), original),
        RefusalCode.INVALID_ARGUMENT);
    assertThat(shard.call(new RegisterFormerWallet(lost, original)).wallet()).isEqualTo(original);
    assertThat(shard.call(lost).wallet()).isEqualTo(original);
    shard.assertRefused(new RegisterFormerWallet(lost, payee), RefusalCode.REFERENCE_CONFLICT);
  }

  @Test
  void register_ambiguousIds_needsAFormerWalletDuringRecoveryUnlessReserved() {
    RegisterWallet reserved = new RegisterWallet("reserved", 0, "", null);
    WalletId original = shard.call(reserved).wallet();
    restoreBackup(
        ledger -> {
          ledger.reserveWalletId(original);
          ledger.excludeWalletId(original);
          ledger.setAmbiguousWalletIds(true);
        });

    assertThat(shard.call(reserved).wallet()).isEqualTo(original);
    shard.assertRefused(new RegisterWallet("lost", 0, "", null), RefusalCode.INVALID_ARGUMENT);
    shard.call(new RegisterFormerWallet(new RegisterWallet("new", 0, "", null), new WalletId(0)));
    shard.advanceTo(shard.timeMillis + Duration.ofDays(7).toMillis());
    assertThat(shard.call(new RegisterWallet("late", 0, "", null)).repeated()).isFalse();
  }

  @Test
  void hasAmbiguousWalletIds_recoveryWithoutHomeShardCount_holdsIfShardsWereAddedLater() {
    restoreBackup(ledger -> {});
    RestoredLedger second = new RestoredLedger(shard.ledger);

    assertThat(second.hasAmbiguousWalletIds(3, shard.timeMillis)).isTrue();
    assertThat(second.hasAmbiguousWalletIds(2, shard.timeMillis)).isFalse();
  }

  @Test
  void hasAmbiguousWalletIds_backupInRecoveryPeriod_holdsIfAddedShardsMayHaveTakenWallets() {
    restoreBackup(ledger -> ledger.setHomeShardCount(1));
    RestoredLedger second = new RestoredLedger(shard.ledger);
    long endMillis = shard.timeMillis + Duration.ofDays(7).toMillis();

    assertThat(second.hasAmbiguousWalletIds(2, endMillis)).isTrue();
    assertThat(second.hasAmbiguousWalletIds(2, endMillis - 1)).isFalse();
    assertThat(second.hasAmbiguousWalletIds(1, endMillis)).isFalse();
  }

  @Test
  void restore_savedOrLostConsumer_isSuspendedUntilItResumes() {
    restoreBackup(ledger -> ledger.addFeedConsumers(List.of("saved")));
    assertThat(shard.call(new ListFeedConsumers()).cursors())
        .containsExactly(new FeedCursor("saved", 0));
    shard.call(new SetFeedCursor("saved", 0));
    shard.call(new SetFeedCursor("lost", 0));
    shard.advanceTo(shard.timeMillis + Duration.ofDays(7).toMillis());
    shard.call(new SetFeedCursor("new", 0));

    assertThat(listSuspendedConsumers()).containsExactly("lost", "saved");
    shard.call(new ResumeFeedConsumer("saved"));
    assertThat(listSuspendedConsumers()).containsExactly("lost");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "8, false"})
  void restore_consumerLostBeforeTwoRestores_isSuspendedFromTheFirstUnfinishedRecovery(
      int intervalDays, boolean isFirstUnfinished) {
    long firstFloor = RestorePoint.create(shard.timeMillis, Duration.ZERO).serialFloor();
    restoreBackup(ledger -> {});
    shard.advanceTo(shard.timeMillis + Duration.ofDays(intervalDays).toMillis());
    RestorePoint second = RestorePoint.create(shard.timeMillis, Duration.ZERO);
    new RestoredLedger(shard.ledger).setRestorePoint(2, second);
    shard.restart();

    shard.call(new SetFeedCursor("lost", 0));

    assertThat(shard.call(new ReadRestoreStatus()).consumers())
        .containsExactly(
            new ReadRestoreStatus.SuspendedConsumer(
                "lost", isFirstUnfinished ? firstFloor : second.serialFloor()));
  }

  @Test
  void restore_lostSnapshot_skipsItsEpoch() {
    shard.call(new CutSnapshot(1_000));

    restoreBackup(ledger -> {});

    assertThat(shard.ledger.getState().snapshotEpoch()).isGreaterThan(1_000);
  }

  @Test
  void setFeedStart_addedShard_refusesTheCursorsOfALostOne() {
    TestShard added = new TestShard(1, 2);

    added.call(new SetFeedStart(5_000_000));
    added.createWallet(1);

    added.assertRefused(new ReadFeed(1, 10), RefusalCode.CURSOR_LOST);
    assertThat(added.call(new ReadFeed(0, 10)).records())
        .map(record -> record.decode().amount())
        .containsExactly(0L, 1L);
  }

  private List<String> listSuspendedConsumers() {
    return shard.call(new ReadRestoreStatus()).consumers().stream()
        .map(ReadRestoreStatus.SuspendedConsumer::name)
        .toList();
  }

  private void restoreBackup(Consumer<RestoredLedger> change) {
    shard.store = backup;
    shard.ledger = Ledger.open(0, 1, backup, backup);
    RestoredLedger restored = new RestoredLedger(shard.ledger);
    change.accept(restored);
    restored.setRestorePoint(
        2,
        RestorePoint.create(
            shard.timeMillis, Duration.ofMillis(GRACE_END_MILLIS - shard.timeMillis)));
    shard.restart();
  }

  private TestPayment createPayment(AllowanceTerms allowance, int serialIndex, long amount) {
    TestPayment payment = TestPayment.create(allowance, serialIndex, payee, amount);
    payment.bytes()[PaymentLayout.VERSION_OFFSET] = Protocol.VERSION;
    return payment;
  }

  private FileRestoreClaim createClaim(TestPayment payment, boolean hasReceipt) {
    return new FileRestoreClaim(
        Arrays.copyOf(payment.bytes(), PaymentLayout.SIGNED_LENGTH), hasReceipt, lost.ceiling());
  }
}
