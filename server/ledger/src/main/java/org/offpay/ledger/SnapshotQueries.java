package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.query.ReadSnapshotCredits;
import org.offpay.ledger.api.query.ReadSnapshotDigest;
import org.offpay.ledger.api.query.ReadSnapshotFunds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.ledger.store.RowReader;
import org.offpay.protocol.WalletId;

/** Reads a cut. Every total is summed from rows, so a ledger that lost money does not balance. */
final class SnapshotQueries {
  private final RowReader rows;
  private final ShardRow shardRow;

  SnapshotQueries(RowReader rows) {
    this.rows = rows;
    this.shardRow = Objects.requireNonNull(ShardRow.read(rows), "the cut lacks the shard row");
  }

  SnapshotSummary readSummary() {
    Sums sums = new Sums();
    Rows.forEach(rows, Table.ACCOUNT, (key, value) -> sums.addAccount(value));
    Rows.forEach(rows, Table.USAGE, (key, value) -> sums.addUsage(value));
    List<SnapshotSummary.BatchTotal> outbox =
        listBatches()
            .map(
                batch ->
                    new SnapshotSummary.BatchTotal(
                        batch.destinationShard(),
                        batch.sequence(),
                        Arrays.stream(batch.amounts()).reduce(0, Math::addExact)))
            .toList();
    return new SnapshotSummary(
        shardRow.shard(),
        shardRow.timeMillis(),
        Feed.readPositions(rows).toCursor(shardRow.feed().endPosition()),
        shardRow.walletCount(),
        sums.accountCount,
        sums.balance,
        sums.escrow,
        sums.deposits,
        sums.withdrawals,
        shardRow.transfers().appliedSequences(),
        outbox);
  }

  ReadSnapshotRows.Result readRows(ReadSnapshotRows query) {
    long fromWallet = query.fromWallet().value();
    NavigableMap<Long, Sums> page = new TreeMap<>();
    Function<byte[], Sums> getSums =
        key -> page.computeIfAbsent(Table.getField(key, 0), wallet -> new Sums());
    rows.scan(
        Table.PROFILE.createKey(fromWallet),
        Table.PROFILE.createEndKey(),
        (key, value) -> {
          getSums.apply(key).externalReference =
              Cbor.decode(value, WalletProfile.class).externalReference();
          return page.size() < query.limit();
        });
    long toWallet = page.size() < query.limit() ? -1L : page.lastKey() + 1;
    Rows.forEach(
        rows,
        Table.ACCOUNT.createKey(fromWallet),
        Table.ACCOUNT.createKey(toWallet),
        (key, value) -> getSums.apply(key).addAccount(value));
    Rows.forEach(
        rows,
        Table.USAGE.createKey(fromWallet),
        Table.USAGE.createKey(toWallet),
        (key, value) -> getSums.apply(key).addUsage(value));
    return new ReadSnapshotRows.Result(
        page.entrySet().stream()
            .limit(query.limit())
            .map(entry -> entry.getValue().toRow(entry.getKey()))
            .toList());
  }

  ReadSnapshotFunds.Result readFunds(ReadSnapshotFunds query) {
    long[] wallets = query.wallets();
    long[] balances = new long[wallets.length];
    long[] escrows = new long[wallets.length];
    for (int index = 0; index < wallets.length; index++) {
      long wallet = wallets[index];
      Sums sums = new Sums();
      byte[] account = rows.get(Table.ACCOUNT.createKey(wallet));
      if (account != null) {
        sums.addAccount(account);
      } else if (rows.get(Table.PROFILE.createKey(wallet)) == null) {
        throw new RefusalException(
            RefusalCode.NOT_FOUND, "the cut holds no wallet " + new WalletId(wallet));
      }
      Rows.forEach(
          rows,
          Table.USAGE.createKey(wallet),
          Table.USAGE.createKey(wallet + 1),
          (key, value) -> sums.addUsage(value));
      balances[index] = sums.balance;
      escrows[index] = sums.escrow;
    }
    return new ReadSnapshotFunds.Result(balances, escrows);
  }

  TransferBatch readCredits(ReadSnapshotCredits query) {
    return listBatches()
        .filter(
            batch ->
                batch.destinationShard() == query.destinationShard()
                    && batch.sequence() == query.sequence())
        .findAny()
        .orElseThrow(
            () ->
                new RefusalException(
                    RefusalCode.NOT_FOUND,
                    "the cut holds no batch "
                        + query.sequence()
                        + " for shard "
                        + query.destinationShard()));
  }

  ReadSnapshotDigest.Result readDigest() {
    MessageDigest digest = createDigest();
    long[] rowCount = {0};
    for (Table table : Table.values()) {
      Rows.forEach(
          rows,
          table,
          (key, value) -> {
            digest.update(
                ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(key.length)
                    .putInt(value.length)
                    .array());
            digest.update(key);
            digest.update(value);
            rowCount[0]++;
          });
    }
    return new ReadSnapshotDigest.Result(HexFormat.of().formatHex(digest.digest()), rowCount[0]);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private Stream<TransferBatch> listBatches() {
    return shardRow.transfers().outboxes().stream().flatMap(Outbox.State::listBatches);
  }

  /** The sums over the rows of one wallet or of the whole shard. */
  private static final class Sums {
    String externalReference = "";
    long accountCount;
    long balance;
    long escrow;
    long deposits;
    long withdrawals;

    void addAccount(byte[] value) {
      Account account = AccountCodec.decode(value);
      accountCount++;
      balance = Math.addExact(balance, account.balance());
      deposits = SnapshotTotals.addTurnover(deposits, account.depositTotal());
      withdrawals = SnapshotTotals.addTurnover(withdrawals, account.withdrawalTotal());
    }

    void addUsage(byte[] value) {
      escrow = Math.addExact(escrow, AllowanceRow.decodeUnspent(value));
    }

    ReadSnapshotRows.Row toRow(long wallet) {
      return new ReadSnapshotRows.Row(new WalletId(wallet), externalReference, balance, escrow);
    }
  }
}
