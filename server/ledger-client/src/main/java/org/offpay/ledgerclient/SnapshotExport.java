package org.offpay.ledgerclient;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.query.ReadSnapshotFunds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.ReadSnapshotRows.Row;
import org.offpay.protocol.WalletId;

/** The wallets of one shard in a snapshot, with the credits in transit added to their balances. */
public final class SnapshotExport {
  private final LedgerClient ledger;
  private final long epoch;
  private final int shard;
  private final List<TransferBatch> batchesInTransit;

  SnapshotExport(LedgerClient ledger, long epoch, int shard, List<TransferBatch> batchesInTransit) {
    this.ledger = ledger;
    this.epoch = epoch;
    this.shard = shard;
    this.batchesInTransit = batchesInTransit;
  }

  /**
   * Reads rows from {@code fromWallet} on, in order of id. The first page starts at {@code
   * WalletId.of(shard, 0)}; the last has fewer than {@code limit} rows.
   */
  public CompletableFuture<List<Row>> readRows(WalletId fromWallet, int limit) {
    return ledger
        .callShard(
            shard, new ReadSnapshotRows(epoch, fromWallet, limit), Snapshots.SCAN_TIMEOUT_MILLIS)
        .thenApply(page -> page.rows().stream().map(this::addCreditsInTransit).toList());
  }

  /** Reads up to a page of this shard's wallets. It fails if the snapshot lacks one. */
  public CompletableFuture<ReadSnapshotFunds.Result> readFunds(long[] wallets) {
    return ledger
        .callShard(shard, new ReadSnapshotFunds(epoch, wallets), Snapshots.SCAN_TIMEOUT_MILLIS)
        .thenApply(
            funds -> {
              long[] balances = new long[wallets.length];
              Arrays.setAll(
                  balances,
                  index ->
                      addCreditsInTransit(new WalletId(wallets[index]), funds.balances()[index]));
              return new ReadSnapshotFunds.Result(balances, funds.escrows());
            });
  }

  private Row addCreditsInTransit(Row row) {
    long balance = addCreditsInTransit(row.wallet(), row.balance());
    return new Row(row.wallet(), row.externalReference(), balance, row.escrow());
  }

  private long addCreditsInTransit(WalletId wallet, long storedBalance) {
    long balance = storedBalance;
    for (TransferBatch batch : batchesInTransit) {
      balance = Math.addExact(balance, batch.getAmount(wallet));
    }
    return balance;
  }
}
