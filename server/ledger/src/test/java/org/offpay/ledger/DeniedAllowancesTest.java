package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.WalletId;

class DeniedAllowancesTest {
  private final TestShard shard = new TestShard(0, 1);

  @Test
  void list_walletFrozenThenActivated_hasOnlyItsAllowanceWhileFrozen() {
    AllowanceTerms frozen = issueAllowance();
    issueAllowance();

    setStatus(frozen, WalletStatus.FROZEN);
    shard.restart();
    assertThat(listDenied().deniedByStatus()).containsExactly(getId(frozen));

    setStatus(frozen, WalletStatus.ACTIVE);
    assertThat(listDenied().deniedByStatus()).isEmpty();
  }

  @Test
  void list_keyReplaced_hasEarlierAllowanceUntilThatKeyReturns() {
    AllowanceTerms stolen = issueAllowance();
    shard.call(new ReplaceKey(stolen.wallet(), 0, TestShard.createBytes(65, 1)));
    shard.issueAllowance(stolen.wallet(), 10);
    setStatus(stolen, WalletStatus.FROZEN);
    setStatus(stolen, WalletStatus.ACTIVE);

    assertThat(listDenied().deniedByKeyReplacement()).containsExactly(getId(stolen));

    shard.call(new ReplaceKey(stolen.wallet(), 1, stolen.payerKey()));
    assertThat(listDenied().deniedByKeyReplacement()).isEmpty();
  }

  @Test
  void apply_retentionAfterExpiryPassed_deletesTheRow() {
    AllowanceTerms frozen = issueAllowance();
    setStatus(frozen, WalletStatus.FROZEN);

    shard.advanceTo(frozen.expiresAtMillis() + DeniedAllowances.RETENTION_MILLIS);
    assertThat(listDenied().deniedByStatus()).hasSize(1);

    shard.advanceTo(shard.timeMillis + 1);
    assertThat(countRows(Table.DENIED_ALLOWANCE)).isZero();
  }

  @Test
  void apply_walletsFrozenBeforeFormat3_writesNoRowThenIndexesThemAcrossRestarts() {
    shard.entryFormat = EntryFormat.V2;
    List<AllowanceTerms> frozen =
        Stream.generate(this::issueAllowance)
            .limit(2L * DeniedAllowances.MAX_STEP_SIZE + 1)
            .toList();
    frozen.forEach(terms -> setStatus(terms, WalletStatus.FROZEN));
    assertThat(countRows(Table.DENIED_ALLOWANCE) + countRows(Table.DENIAL_BACKFILL)).isZero();

    shard.entryFormat = EntryFormat.V3;
    do {
      shard.advanceTo(shard.timeMillis);
      shard.restart();
    } while (shard.ledger.isMaintenanceDue());

    assertThat(listDenied().deniedByStatus())
        .containsExactlyInAnyOrderElementsOf(
            frozen.stream().map(DeniedAllowancesTest::getId).toList());
  }

  private AllowanceTerms issueAllowance() {
    return shard.issueAllowance(shard.createWallet(100), 10);
  }

  private void setStatus(AllowanceTerms terms, WalletStatus status) {
    shard.call(new SetWalletStatus(terms.wallet(), status, status.name()));
  }

  private ListDeniedAllowances.Result listDenied() {
    return shard.call(new ListDeniedAllowances(DenyList.MAX_ENTRY_COUNT));
  }

  private int countRows(Table table) {
    return Rows.list(
            shard.store,
            table.createKey(),
            table.createEndKey(),
            Integer.MAX_VALUE,
            RowQueue.Item::new)
        .size();
  }

  private static AllowanceId getId(AllowanceTerms terms) {
    return AllowanceId.parse(HexFormat.of().formatHex(terms.allowanceId()));
  }

  @Test
  void list_oneWalletHasMoreThanTheLimit_keepsAnotherWalletsAllowance() {
    TestShard crowded = new TestShard(0, 1);
    List<WalletId> wallets = List.of(crowded.createWallet(10), crowded.createWallet(10));
    for (int index = 0; index < 10; index++) {
      crowded.issueAllowance(wallets.get(0), 1);
    }
    crowded.timeMillis++;
    byte[] lastId = crowded.issueAllowance(wallets.get(1), 10).allowanceId();
    wallets.forEach(
        frozen -> crowded.call(new SetWalletStatus(frozen, WalletStatus.FROZEN, "case")));

    assertThat(crowded.call(new ListDeniedAllowances(3)).deniedByStatus())
        .map(AllowanceId::toBytes)
        .hasSize(3)
        .contains(lastId);
  }
}
