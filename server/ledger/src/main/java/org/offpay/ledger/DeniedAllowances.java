package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.encoding.ByteReader;

/**
 * Indexes the unexpired allowances of blocked and frozen wallets, and those issued before a key was
 * replaced. No decision reads it: it changes only with a profile, and serves only the deny list.
 */
final class DeniedAllowances {
  /** Payees accept an allowance for 15 minutes after its expiry, by clocks that may be slow. */
  static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Bounds the rows that one log entry, or one page of a scan, reads under the ledger's lock. */
  static final int MAX_STEP_SIZE = 256;

  private static final long BACKFILL_COMPLETE = -1;

  private final RowStore rows;
  private final ShardFormat format;
  private final ShardClock clock;
  private final Wallets wallets;
  private final LiveAllowances live;
  private final Allowances allowances;
  private final RowQueue queue;
  private long nextBackfillWallet;

  record Denial(AllowanceId allowanceId, boolean walletInactive, boolean keyReplaced) {}

  private record RankedId(int rank, AllowanceId id) {}

  DeniedAllowances(
      RowStore rows,
      ShardFormat format,
      ShardClock clock,
      Wallets wallets,
      LiveAllowances live,
      Allowances allowances) {
    this.rows = rows;
    this.format = format;
    this.live = live;
    this.clock = clock;
    this.allowances = allowances;
    this.wallets = wallets;
    queue = new RowQueue(rows, Table.DENIED_ALLOWANCE);
    nextBackfillWallet =
        requireNonNullElse(Rows.read(rows, Table.DENIAL_BACKFILL.createKey(), Long.class), 0L);
  }

  /**
   * Collects the pages that {@code pageReader} returns for {@link #readPage}, without holding the
   * lock. Each wallet's first entry precedes any second one, and so on, so that a few wallets
   * cannot fill the list.
   */
  static ListDeniedAllowances.Result collectPages(
      int limit, long timeMillis, Function<byte[], List<RowQueue.Item>> pageReader) {
    List<RankedId> byStatus = new ArrayList<>();
    List<RankedId> byKeyReplacement = new ArrayList<>();
    Long2IntOpenHashMap countsByWallet = new Long2IntOpenHashMap();
    List<RowQueue.Item> page = pageReader.apply(Table.DENIED_ALLOWANCE.createKey(timeMillis));
    while (!page.isEmpty()) {
      for (RowQueue.Item item : page) {
        Denial denial = Cbor.decode(item.value(), Denial.class);
        List<RankedId> ids = denial.walletInactive() ? byStatus : byKeyReplacement;
        ids.add(
            new RankedId(
                countsByWallet.addTo(Table.getField(item.key(), 1), 1), denial.allowanceId()));
        if (ids.size() == 2 * limit) {
          keepLowestRanks(ids, limit);
        }
      }
      byte[] lastKey = page.get(page.size() - 1).key();
      page = pageReader.apply(Arrays.copyOf(lastKey, lastKey.length + 1));
    }
    return new ListDeniedAllowances.Result(
        timeMillis, listIds(byStatus, limit), listIds(byKeyReplacement, limit));
  }

  private static List<AllowanceId> listIds(List<RankedId> ids, int limit) {
    keepLowestRanks(ids, limit);
    return ids.stream().map(RankedId::id).toList();
  }

  private static void keepLowestRanks(List<RankedId> ids, int limit) {
    ids.sort(Comparator.comparingInt(RankedId::rank));
    ids.subList(Math.min(limit, ids.size()), ids.size()).clear();
  }

  List<RowQueue.Item> readPage(byte[] fromKey) {
    return Rows.list(
        rows, fromKey, Table.DENIED_ALLOWANCE.createEndKey(), MAX_STEP_SIZE, RowQueue.Item::new);
  }

  /** Called before {@code updated} is stored. */
  void onProfileChange(WalletId wallet, WalletProfile updated) {
    if (format.isAtLeast(EntryFormat.V3) && !live.list(wallet.value()).isEmpty()) {
      indexWallet(
          wallet.value(),
          updated,
          !Arrays.equals(wallets.getProfile(wallet).publicKey(), updated.publicKey()));
    }
  }

  /** Returns whether wallets that were blocked or frozen before entry format 3 may be missing. */
  boolean isBackfillDue() {
    return nextBackfillWallet != BACKFILL_COMPLETE && format.isAtLeast(EntryFormat.V3);
  }

  void runMaintenanceStep() {
    queue.takeBelow(clock.getConfirmedTimeMillis(), MAX_STEP_SIZE);
    if (isBackfillDue()) {
      runBackfillStep();
    }
  }

  private void runBackfillStep() {
    List<RowQueue.Item> profiles =
        Rows.list(
            rows,
            Table.PROFILE.createKey(nextBackfillWallet),
            Table.PROFILE.createEndKey(),
            MAX_STEP_SIZE,
            RowQueue.Item::new);
    for (RowQueue.Item item : profiles) {
      long wallet = Table.getField(item.key(), 0);
      WalletProfile profile = Cbor.decode(item.value(), WalletProfile.class);
      if (profile.status() != WalletStatus.ACTIVE) {
        indexWallet(wallet, profile, false);
      }
      nextBackfillWallet = wallet + 1;
    }
    if (profiles.size() < MAX_STEP_SIZE) {
      nextBackfillWallet = BACKFILL_COMPLETE;
    }
    rows.put(Table.DENIAL_BACKFILL.createKey(), Cbor.encode(nextBackfillWallet));
  }

  /**
   * A key that returns, as when a lost phone is found, clears the entries of its own allowances.
   */
  private void indexWallet(long wallet, WalletProfile profile, boolean hasNewKey) {
    for (AllowanceRow row : live.list(wallet)) {
      AllowanceTerms terms = allowances.getTerms(row);
      byte[] key =
          Table.DENIED_ALLOWANCE.createKey(
              row.expiresAtMillis + RETENTION_MILLIS, wallet, row.firstSerial);
      Denial previous = Rows.read(rows, key, Denial.class);
      boolean isInactive = profile.status() != WalletStatus.ACTIVE;
      boolean isKeyReplaced =
          hasNewKey
              ? !Arrays.equals(terms.payerKey(), profile.publicKey())
              : previous != null && previous.keyReplaced();
      if (isInactive || isKeyReplaced) {
        AllowanceId id =
            ByteReader.parseMessage("allowance id", terms.allowanceId(), AllowanceId::readFrom);
        queue.add(key, Cbor.encode(new Denial(id, isInactive, isKeyReplaced)));
      } else if (previous != null) {
        queue.remove(key);
      }
    }
  }
}
