package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadSnapshotCredits;
import org.offpay.ledger.api.query.ReadSnapshotFunds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.WalletId;

/** Balance reads and snapshots that run concurrently with everything else, and their checks. */
final class SimulatedReaders {
  /** The home shard's reply, and the model at that moment. */
  private record HomeRead(WalletState state, int movementCount, long escrow) {}

  private final SimulatedCluster cluster;
  private final int shardCount;
  private long epoch;
  int checkedReadCount;
  int checkedSnapshotCount;

  SimulatedReaders(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.shardCount = cluster.groups.size();
  }

  void startBalanceRead(WalletId wallet) {
    int startMovementCount = cluster.model.getMovementCount();
    continueBalanceRead(wallet, startMovementCount, 0, List.of(), null);
  }

  void startSnapshot() {
    epoch++;
    for (int shard = 0; shard < shardCount; shard++) {
      cluster.sendCommand(shard, new CutSnapshot(epoch));
    }
  }

  /** P5: once every shard has cut, the totals balance and each wallet's row equals the model's. */
  void checkSnapshot(List<WalletId> wallets) {
    List<SnapshotSummary> summaries;
    try {
      summaries =
          IntStream.range(0, shardCount)
              .mapToObj(shard -> cluster.query(shard, new ReadSnapshotSummary(epoch)))
              .toList();
    } catch (RefusalException refusal) {
      assertThat(refusal.getCode()).isEqualTo(RefusalCode.SNAPSHOT_MISSING);
      return;
    }
    assertThat(SnapshotTotals.combine(summaries)).matches(SnapshotTotals::isBalanced);
    List<TransferBatch> inTransit =
        summaries.stream()
            .flatMap(
                source ->
                    source.outbox().stream()
                        .filter(
                            batch ->
                                !summaries
                                    .get(batch.destinationShard())
                                    .hasApplied(source.shard(), batch.sequence()))
                        .map(
                            batch ->
                                cluster.query(
                                    source.shard(),
                                    new ReadSnapshotCredits(
                                        epoch, batch.destinationShard(), batch.sequence()))))
            .toList();
    for (WalletId wallet : wallets) {
      ReadSnapshotRows.Row row =
          cluster.query(wallet.shard(), new ReadSnapshotRows(epoch, wallet, 1)).rows().get(0);
      ReadSnapshotFunds.Result funds =
          cluster.query(wallet.shard(), new ReadSnapshotFunds(epoch, new long[] {wallet.value()}));
      assertThat(funds.balances()).containsExactly(row.balance());
      assertThat(funds.escrows()).containsExactly(row.escrow());
      long balance =
          row.balance() + inTransit.stream().mapToLong(batch -> batch.getAmount(wallet)).sum();
      assertThat(new ReferenceModel.Money(balance, row.escrow()))
          .isEqualTo(cluster.model.getMoney(wallet, shard -> cluster.cuts.get(shard).get(epoch)));
    }
    checkedSnapshotCount++;
    startSnapshot();
  }

  private void continueBalanceRead(
      WalletId wallet,
      int startMovementCount,
      int shard,
      List<PendingCredits> replies,
      HomeRead home) {
    if (shard == shardCount) {
      cluster.send(() -> checkBalanceRead(wallet, startMovementCount, replies, home));
    } else if (shard == wallet.shard()) {
      cluster.send(
          () ->
              continueBalanceRead(
                  wallet, startMovementCount, shard + 1, replies, readHomeShard(wallet)));
    } else {
      cluster.send(
          () -> {
            List<PendingCredits> extended = new ArrayList<>(replies);
            extended.add(cluster.query(shard, new ReadPendingCredits(wallet)));
            continueBalanceRead(wallet, startMovementCount, shard + 1, extended, home);
          });
    }
  }

  private HomeRead readHomeShard(WalletId wallet) {
    return new HomeRead(
        cluster.query(wallet.shard(), new ReadWallet(wallet)),
        cluster.model.getMovementCount(),
        cluster.model.getMoney(wallet).escrow());
  }

  /** P4: a read holds every credit that settled before it started, and none that is unsettled. */
  private void checkBalanceRead(
      WalletId wallet, int startMovementCount, List<PendingCredits> replies, HomeRead concurrent) {
    HomeRead home =
        concurrent.state().includesAcknowledged(replies) ? concurrent : readHomeShard(wallet);
    ReferenceModel.Money upperBound =
        cluster.model.getMoney(
            wallet, shard -> shard == wallet.shard() ? home.movementCount() : Integer.MAX_VALUE);
    ReferenceModel.Money lowerBound =
        cluster.model.getMoney(
            wallet, shard -> shard == wallet.shard() ? home.movementCount() : startMovementCount);
    assertThat(home.state().computeBalance(replies))
        .as("balance read of %s", wallet)
        .isBetween(lowerBound.balance(), upperBound.balance());
    assertThat(home.state().escrow()).isEqualTo(home.escrow());
    checkedReadCount++;
  }
}
