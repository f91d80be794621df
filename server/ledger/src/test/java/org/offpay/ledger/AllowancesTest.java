package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

class AllowancesTest {
  private final TestShard shard = new TestShard(0, 1);
  private final WalletId payer = shard.createWallet(10_000);
  private final WalletId payee = shard.createWallet(0);

  @Test
  void release_afterDeadline_returnsUnspentEscrowOnce() {
    AllowanceTerms allowance = shard.issueAllowance(payer, 100);
    shard.settle(TestPayment.create(allowance, 3, payee, 30));

    shard.advanceTo(allowance.uploadDeadlineMillis());
    assertThat(shard.readWallet(payer).escrow()).isEqualTo(70);
    shard.advanceTo(allowance.uploadDeadlineMillis() + 1);
    shard.restart();
    shard.advanceTo(allowance.uploadDeadlineMillis() + 2);

    assertThat(shard.readWallet(payer).escrow()).isZero();
    assertThat(shard.readWallet(payer).homeBalance()).isEqualTo(9_970);
    AllowanceState state = shard.call(new ListAllowances(payer, 0, 10)).allowances().get(0);
    assertThat(state).isEqualTo(new AllowanceState(state.terms(), 30, 1, true));
  }

  @Test
  void readSyncState_allowanceIssuedSpentAndReleased_changesTheStatementVersionAtTheRelease() {
    ReadSyncState query = new ReadSyncState(payer, new byte[Limits.PUBLIC_KEY_LENGTH]);
    long initialVersion = shard.call(query).transferTotal();
    AllowanceTerms allowance = shard.issueAllowance(payer, 100);
    shard.settle(TestPayment.create(allowance, 0, payee, 100));
    assertThat(shard.call(query).transferTotal()).isEqualTo(initialVersion);

    shard.advanceTo(allowance.uploadDeadlineMillis() + 1);
    long releasedVersion = shard.call(query).transferTotal();
    assertThat(releasedVersion).isNotNegative().isNotEqualTo(initialVersion);

    shard.advanceTo(allowance.retireAtMillis() + 1);
    assertThat(shard.call(query).transferTotal()).isEqualTo(releasedVersion);
  }

  @Test
  void release_entryHoldsExpiry_latePaymentStillSettles() {
    AllowanceTerms allowance = shard.issueAllowance(payer, 100);
    shard.timeMillis = allowance.uploadDeadlineMillis() + 500;

    shard.ledger.apply(TestPayment.encodeEntry(shard.timeMillis, true, List.of(), List.of()));

    assertThat(shard.settle(TestPayment.create(allowance, 0, payee, 30)).outcome())
        .isEqualTo(Outcome.SETTLED);
  }

  @Test
  void apply_entryWithEarlierTime_keepsTheTime() {
    shard.advanceTo(TestShard.START_MILLIS - 1_000_000);

    assertThat(shard.ledger.getState().timeMillis()).isEqualTo(TestShard.START_MILLIS);
  }

  @Test
  void release_massExpiry_proceedsInBoundedSteps() {
    for (int index = 0; index < Allowances.MAX_STEP_SIZE + 10; index++) {
      shard.issueAllowance(payer, 1);
    }

    shard.advanceTo(shard.timeMillis + TestShard.LIFETIME_MILLIS + TestShard.GRACE_MILLIS + 1);
    assertThat(shard.readWallet(payer).escrow()).isEqualTo(10);
    assertThat(shard.ledger.isMaintenanceDue()).isTrue();
    shard.advanceTo(shard.timeMillis);

    assertThat(shard.readWallet(payer).homeBalance()).isEqualTo(10_000);
    assertThat(shard.ledger.isMaintenanceDue()).isFalse();
  }

  @Test
  void retire_olderAllowanceHasLongerRetention_waitsForIt() {
    AllowanceTerms older = shard.issueAllowance(payer, 100);
    AllowanceTerms newer = shard.call(shard.createIssue(payer, 100, 100, 10, 0));
    TestPayment payment = TestPayment.create(newer, 0, payee, 5);
    Decision receipt = shard.settle(payment);

    shard.advanceTo(older.retireAtMillis());
    assertThat(shard.settle(payment)).isEqualTo(receipt);
    shard.advanceTo(older.retireAtMillis() + 1);
    shard.advanceTo(shard.timeMillis);

    assertThat(shard.settle(payment).outcome()).isEqualTo(Outcome.RETIRED);
    assertThat(shard.call(new ListAllowances(payer, 0, 10)))
        .isEqualTo(new ListAllowances.Result(List.of(), 210));
  }

  @Test
  void retire_manyGenerations_leavesNoRowsOrRecordsBehind() {
    Set<Integer> rowCounts = new HashSet<>();
    for (int generation = 0; generation < 5; generation++) {
      AllowanceTerms allowance = shard.issueAllowance(payer, 200);
      for (int index = 0; index < 200; index += 2) {
        shard.settle(TestPayment.create(allowance, index, payee, 1));
      }
      shard.restart();
      shard.advanceTo(allowance.retireAtMillis() + 1);
      shard.restart();

      assertThat(shard.store.getRecordCount()).isZero();
      rowCounts.add(shard.store.getRowCount());
    }
    assertThat(rowCounts).hasSize(1);
  }

  @Test
  void issue_tooManyLiveAllowances_isRefused() {
    for (int index = 0; index < Limits.MAX_LIVE_ALLOWANCES_PER_WALLET; index++) {
      shard.issueAllowance(payer, 1);
    }

    shard.assertRefused(shard.createIssue(payer, 1), RefusalCode.LIMIT_EXCEEDED);
  }

  @Property(tries = 60, seed = "1")
  void decide_serialsInAnyOrder_windowAgreesWithASet(
      @ForAll @IntRange(min = 1, max = Limits.MAX_SERIAL_COUNT) int serialCount,
      @ForAll long seed) {
    TestShard newShard = new TestShard(0, 1);
    AllowanceTerms terms =
        newShard.call(newShard.createIssue(newShard.createWallet(5_000), 5_000, 1, serialCount, 0));
    List<Long> serials = new ArrayList<>(LongStream.range(0, serialCount).boxed().toList());
    Random random = new Random(seed);
    Collections.shuffle(serials.subList(random.nextInt(serialCount), serialCount), random);
    Set<Long> expectedDecided = new HashSet<>();
    AllowanceRow row = new LiveAllowances(newShard.store, new TableMemory(0)).add(terms);
    for (long serial :
        serials.subList(0, random.nextBoolean() ? serialCount : random.nextInt(serialCount))) {
      row.decide(serial, 1);
      expectedDecided.add(serial);
    }

    AllowanceRow restored = AllowanceRow.createReleased(terms, row.encodeUsage());

    assertThat(serials)
        .allMatch(serial -> restored.isDecided(serial) == expectedDecided.contains(serial));
    assertThat(restored.getDecidedCount()).isEqualTo(expectedDecided.size());
    assertThat(row.encodeUsage().length).isLessThanOrEqualTo(9 + (serialCount + 63) / 64 * 8);
  }
}
