package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.query.ReadFormerKey;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

class ShardFormatTest {
  private final TestShard shard = new TestShard(0, 1);

  @Test
  void apply_format2_storesNothingThatAnEarlierReleaseLacks() {
    applyTick(EntryFormat.V2);
    shard.restart();

    assertThat(shard.store.get(Table.ENTRY_FORMAT.createKey())).isNull();
    assertThat(shard.store.get(Table.SHARD.createKey())).startsWith(1);
  }

  @Test
  void apply_format3_survivesOlderEntriesAndRestarts() {
    applyTick(EntryFormat.V3);
    applyTick(EntryFormat.V1);
    shard.restart();

    assertThat(shard.ledger.getAppliedFormatVersion()).isEqualTo(EntryFormat.V3);
    assertThat(shard.store.get(Table.SHARD.createKey())).startsWith(2);
  }

  @Test
  void replaceKey_format2_storesNoFormerKey() {
    shard.entryFormat = EntryFormat.V2;
    WalletId wallet = shard.createWallet(0);
    shard.call(new ReplaceKey(wallet, 0, TestShard.createBytes(65, 1)));
    shard.call(new ReplaceKey(wallet, 1, TestShard.createBytes(65, 2)));

    shard.assertRefused(new ReadFormerKey(wallet, 1), RefusalCode.NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({"2, 100, OVERSPEND", "3, 100, SETTLED", "3, 101, OVERSPEND"})
  void settle_unloadAboveMaxPaymentAmount_needsFormat3AndEscrow(
      int entryFormat, long amount, Outcome expected) {
    shard.entryFormat = entryFormat;
    WalletId wallet = shard.createWallet(100);
    AllowanceTerms terms = shard.call(shard.createIssue(wallet, 100, 10, 5, 0));

    assertThat(shard.settle(TestPayment.create(terms, 0, wallet, amount)).outcome())
        .isEqualTo(expected);
  }

  @Test
  void apply_commandBeforeItsFormat_stopsTheReplica() {
    shard.entryFormat = EntryFormat.V2;

    assertThatThrownBy(() -> shard.call(new RevokeDevice(shard.createWallet(0), "till")))
        .hasMessage("RevokeDevice is not valid in log entry format 2");
  }

  private void applyTick(int entryFormat) {
    shard.entryFormat = entryFormat;
    shard.advanceTo(shard.timeMillis + 1);
  }

  @Test
  void apply_format5AfterAnOverflowingEpoch_takesSnapshotsAgain() {
    TestShard upgraded = new TestShard(0, 1);
    upgraded.entryFormat = EntryFormat.V4;
    upgraded.call(new CutSnapshot(Long.MAX_VALUE));
    assertThat(upgraded.ledger.getState().snapshotEpoch()).isEqualTo(Long.MAX_VALUE);

    upgraded.entryFormat = EntryFormat.V5;
    upgraded.call(new CutSnapshot(Long.MAX_VALUE));
    long epoch = upgraded.ledger.getState().snapshotEpoch() + 1;
    upgraded.call(new CutSnapshot(epoch));

    assertThat(upgraded.call(new ReadSnapshotSummary(epoch)).shard()).isZero();
  }

  @Test
  void apply_cutAtTheLimitOfAClockThatIsAhead_leavesTheNextEpochWithinTheLimit() {
    TestShard shard = new TestShard(0, 1);
    shard.advanceTo(TestShard.START_MILLIS);
    long epochLimitAtTime0 = CutSnapshot.MAX_EPOCH - (1L << 43);
    long nodeTimeMillis = TestShard.START_MILLIS + 86_400_000;
    CutSnapshot cut = new CutSnapshot(epochLimitAtTime0 + nodeTimeMillis);
    assertThat(cut.isWithinLimit(nodeTimeMillis)).isTrue();

    shard.call(cut);

    CutSnapshot next = new CutSnapshot(shard.ledger.getState().snapshotEpoch() + 1);
    assertThat(next.isWithinLimit(TestShard.START_MILLIS)).isTrue();
  }
}
