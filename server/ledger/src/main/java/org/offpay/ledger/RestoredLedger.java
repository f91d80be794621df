package org.offpay.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Document;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.CheckHasDeposits;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.protocol.WalletId;

/**
 * The reads and changes that a restore makes outside the log, before the state is copied to the
 * replicas of a new cluster. One thread uses it, while nothing else uses the ledger.
 */
public record RestoredLedger(Ledger ledger) {
  /** Returns the shard on which {@link #reserveWalletId} must be called for {@code wallet}. */
  public static int getDirectoryShard(WalletId wallet) {
    return Registrations.getDirectoryShard(wallet);
  }

  /** Returns the content of a cluster document, unless it is still at version 0. */
  public Optional<byte[]> findDocument(String name) {
    return Optional.ofNullable(runQuery(ledger, new GetDocument(name, 0)).content());
  }

  public long getDocumentVersion(String name) {
    return runQuery(ledger, new GetDocument(name, 0)).version();
  }

  public void replaceDocument(String name, long version, byte[] content) {
    ledger
        .getRows()
        .put(Table.DOCUMENT.createKey(name), Cbor.encode(new Document(version, content)));
  }

  public void deleteDocument(String name) {
    ledger.getRows().delete(Table.DOCUMENT.createKey(name));
  }

  /** Sums the current rows. Call it once, after the last entry. */
  public SnapshotSummary computeSummary() {
    long epoch = ledger.getState().snapshotEpoch() + 1;
    return runQuery(
        ledger,
        ledger.flush(
            () -> {
              ledger.getRows().cut(epoch);
              return new ReadSnapshotSummary(epoch);
            }));
  }

  /** Returns whether a sample of the registrations belongs here under {@code shardCount}. */
  public boolean matchesFoundingShardCount(int shardCount) {
    int shard = ledger.getState().shard();
    return Rows.list(
            ledger.getRows(),
            Table.REGISTRATION.createKey(),
            Table.REGISTRATION.createEndKey(),
            Limits.MAX_PAGE_SIZE,
            (key, value) -> new String(key, 1, key.length - 1, UTF_8))
        .stream()
        .allMatch(reference -> RegisterWallet.selectShard(reference, shardCount) == shard);
  }

  /** Keeps the id for its external reference, unless the registration has survived. */
  public void reserveWalletId(WalletId wallet) {
    Shard shard = getShard();
    if (!shard.registrations.isAssigned(wallet)) {
      shard.restore.reserveWalletId(wallet);
    }
  }

  /** After all reservations, keeps an id unassigned that the old cluster has skipped. */
  public void excludeWalletId(WalletId wallet) {
    Shard shard = getShard();
    if (!shard.restore.isReserved(wallet)) {
      shard.registrations.excludeId(wallet);
    }
  }

  /** Makes the shard one of {@code shardCount}, which starts from {@code point}. */
  public void setRestorePoint(int shardCount, RestorePoint point) {
    Shard shard = getShard();
    // The rules of the recovery period hold from the first request on.
    shard.format.advanceTo(EntryFormat.V6);
    shard.transfers.raiseShardCount(shardCount);
    shard.expiry.resetPolicyVersion();
    shard.openWrites.holdAllWrites();
    shard.restore.writePoint(point, shard.openWrites.isRecovering());
    // No shard averages one record in a microsecond, so this also exceeds every lost position.
    shard.feed.skipPositions(point.serialFloor());
    // Likewise for snapshots, so that no export continues in the restored ledger.
    shard.skipSnapshotEpochs(point.getRestoredAtMillis());
    if (ledger.getState().shard() == 0) {
      SuspendedConsumers suspended = new SuspendedConsumers(ledger.getRows());
      listFeedConsumers().forEach(name -> suspended.suspendConsumer(name, point.serialFloor()));
    }
  }

  /** Returns the serial floor of the latest restore before the backup, or 0. */
  public long getSerialFloor() {
    return getShard().restore.getPoint().serialFloor();
  }

  public boolean hasDeposits() {
    return runQuery(ledger, new CheckHasDeposits());
  }

  public List<String> listFeedConsumers() {
    return getShard().feed.getState().cursors().stream().map(FeedCursor::consumer).toList();
  }

  /**
   * Moves consumers back to the archive index {@code maxIndex}, because an earlier restore that
   * kept less has made them discard the later events.
   *
   * @return the index of the first event that some consumer has yet to read
   */
  public long rewindFeedConsumers(long maxIndex) {
    return getShard().feed.rewindConsumers(maxIndex);
  }

  /**
   * After {@link #setRestorePoint}, starts the new feed positions at the archive index {@code
   * maxIndex}, where an earlier restore that kept less has made readers continue.
   *
   * @return the index at which they start
   */
  public long renumberFeed(long maxIndex, RestorePoint point) {
    return getShard().feed.renumberRecords(maxIndex, point.serialFloor());
  }

  /** Makes the shard retain its feed for each of {@code names} that it does not know yet. */
  public void addFeedConsumers(List<String> names) {
    names.forEach(getShard().feed::addConsumer);
  }

  /**
   * Returns the shard count under which the ledger assigned ids if {@code activeCount} were active.
   */
  public int getHomeShardCount(int activeCount) {
    return getShard().findHomeShardCount().orElse(activeCount);
  }

  /**
   * Assigns wallet ids under {@code shardCount} for the recovery period, even if shards are added.
   */
  public void setHomeShardCount(int shardCount) {
    ledger.getRows().put(Table.HOME_SHARD_COUNT.createKey(), Cbor.encode(shardCount));
  }

  /**
   * Returns whether ids may have been assigned under more than one shard count from the backup's
   * end until {@code nowMillis}, because the backup ends within a recovery period.
   */
  public boolean hasAmbiguousWalletIds(int activeCount, long nowMillis) {
    Shard shard = getShard();
    // Release 0.6.0 stored no home shard count, and its added shards took wallets at once.
    boolean lacksHomeShardCount =
        shard.openWrites.isRecovering() && shard.findHomeShardCount().isEmpty();
    return shard.hasAmbiguousWalletIds()
        || (lacksHomeShardCount && shard.transfers.getShardCount() < activeCount)
        || (getHomeShardCount(activeCount) < activeCount
            && nowMillis >= shard.restore.getPoint().getRecoveryEndMillis());
  }

  /** Sets whether a registration in the recovery period must name its former id. */
  public void setAmbiguousWalletIds(boolean isAmbiguous) {
    byte[] key = Table.AMBIGUOUS_WALLET_IDS.createKey();
    if (isAmbiguous) {
      ledger.getRows().put(key, Table.NO_VALUE);
    } else if (ledger.getRows().get(key) != null) {
      ledger.getRows().delete(key);
    }
  }

  static <R> R runQuery(Ledger ledger, Query<R> query) {
    return ShardCodec.decodeReply(query, ShardCodec.encodeReply(ledger.query(query)));
  }

  private Shard getShard() {
    return ledger.callWithShard(Function.identity());
  }
}
