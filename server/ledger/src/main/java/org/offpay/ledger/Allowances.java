package org.offpay.ledger;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.AllowanceState;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** The life of an allowance: issue, release of its unspent escrow, and retirement. */
final class Allowances {
  /** Bounds the releases, and the retirements, that one log entry performs. */
  static final int MAX_STEP_SIZE = 256;

  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;
  private final Feed feed;
  private final LiveAllowances live;
  private final RestoreState restore;
  private final WalletLimits limits;
  private final RowQueue releaseQueue;
  private final RowQueue retirementQueue;

  Allowances(
      RowStore rows,
      ShardClock clock,
      Wallets wallets,
      Feed feed,
      LiveAllowances live,
      RestoreState restore,
      WalletLimits limits) {
    this.limits = limits;
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.feed = feed;
    this.live = live;
    this.restore = restore;
    this.releaseQueue = new RowQueue(rows, Table.LIVE_ALLOWANCE);
    this.retirementQueue = new RowQueue(rows, Table.RETIREMENT);
  }

  AllowanceTerms issue(WalletId wallet, IssueAllowance.Parameters request) {
    requireIssuable(wallet);
    WalletLimits.PermittedLoad load = limits.checkLoad(wallet, request.ceiling(), this::getEscrow);
    Account previous =
        wallets.updateAccount(
            wallet,
            account ->
                account
                    .debit(request.ceiling())
                    .assignSerials(
                        restore.countSkippedSerials(account.nextSerial()) + request.serialCount()));
    limits.recordLoad(wallet, load);
    long firstSerial = restore.recordGap(wallet, previous.nextSerial());
    long expiresAtMillis = clock.getTimeMillis() + request.lifetimeMillis();
    long deadlineMillis = expiresAtMillis + request.graceMillis();
    AllowanceTerms terms =
        new AllowanceTerms(
            wallet,
            request.allowanceId(),
            request.payerKey(),
            request.ceiling(),
            Math.min(request.maxPaymentAmount(), load.maxPayment()),
            firstSerial,
            request.serialCount(),
            expiresAtMillis,
            deadlineMillis,
            deadlineMillis + request.retentionMillis(),
            request.signingKeyId());
    long position = feed.append(new FeedEvent.AllowanceIssued(clock.getTimeMillis(), terms));
    feed.pin(position);
    feed.recordAllowance(terms);
    AllowanceRow row = live.add(terms);
    releaseQueue.add(createLiveKey(row), Cbor.encode(new AllowanceTermsRow(terms, position)));
    return terms;
  }

  private void requireIssuable(WalletId wallet) {
    if (wallets.getUnfrozenProfile(wallet).status() == WalletStatus.BLOCKED) {
      throw new RefusalException(
          RefusalCode.WALLET_BLOCKED,
          "wallet " + wallet + " is blocked after a double spend or an overspend");
    }
    if (live.list(wallet.value()).size() >= Limits.MAX_LIVE_ALLOWANCES_PER_WALLET) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          "wallet "
              + wallet
              + " already holds "
              + Limits.MAX_LIVE_ALLOWANCES_PER_WALLET
              + " allowances");
    }
  }

  AllowanceTerms issueWithinCap(IssueCappedAllowance command, ShardFormat format) {
    // A wallet answers a refusal for the cap by unloading, which is in vain if it is frozen.
    if (format.isAtLeast(EntryFormat.V5)) {
      requireIssuable(command.wallet());
    }
    IssueAllowance.Parameters request = command.issue().parameters();
    long escrow = getEscrow(command.wallet());
    if (request.ceiling() > command.maxEscrow() - escrow) {
      throw new RefusalException(
          RefusalCode.LIMIT_EXCEEDED,
          "in minor units, the wallet's escrow "
              + escrow
              + " plus ceiling "
              + request.ceiling()
              + " exceeds max_escrow "
              + command.maxEscrow());
    }
    return issue(command.wallet(), request);
  }

  /** Returns the unretired allowance whose range covers {@code serial}. */
  @Nullable AllowanceRow find(long wallet, long serial) {
    AllowanceRow row = live.find(wallet, serial);
    if (row != null || serial < 0) {
      return row;
    }
    return listReleased(wallet, serial, 1)
        .map(ReleasedAllowance::toRow)
        .filter(released -> released.covers(serial))
        .findAny()
        .orElse(null);
  }

  AllowanceTerms getTerms(AllowanceRow row) {
    return row.released
        ? readRequired(
                Table.RELEASED_ALLOWANCE.createKey(row.wallet, row.getLastSerial()),
                ReleasedAllowance.class)
            .issued()
            .terms()
        : readRequired(createLiveKey(row), AllowanceTermsRow.class).terms();
  }

  long getEscrow(WalletId wallet) {
    return listLive(wallet).mapToLong(AllowanceRow::getUnspent).sum();
  }

  long countLiveSerials(WalletId wallet) {
    return listLive(wallet).mapToLong(row -> row.serialCount).sum();
  }

  List<ReadSyncState.Usage> listUsages(WalletId wallet) {
    return listLive(wallet)
        .map(
            row ->
                new ReadSyncState.Usage(row.firstSerial, row.getUnspent(), row.getDecidedCount()))
        .toList();
  }

  ListAllowances.Result list(ListAllowances query) {
    WalletId wallet = query.wallet();
    List<AllowanceState> states =
        Stream.concat(
                listLive(wallet).filter(row -> row.getLastSerial() >= query.fromSerial()),
                listReleased(wallet.value(), query.fromSerial(), query.limit())
                    .map(ReleasedAllowance::toRow))
            .sorted(Comparator.comparingLong(row -> row.firstSerial))
            .limit(query.limit())
            .map(this::describe)
            .toList();
    return new ListAllowances.Result(states, wallets.getAccount(wallet).retiredSerial());
  }

  boolean isMaintenanceDue() {
    return Math.min(releaseQueue.getFirstPriority(), retirementQueue.getFirstPriority())
        < clock.getExpiryTimeMillis();
  }

  /** Releases and retires a bounded number of the allowances that are due. */
  void runMaintenanceStep() {
    for (RowQueue.Item item : releaseQueue.takeBelow(clock.getExpiryTimeMillis(), MAX_STEP_SIZE)) {
      release(Cbor.decode(item.value(), AllowanceTermsRow.class));
    }
    for (RowQueue.Item item :
        retirementQueue.takeBelow(clock.getExpiryTimeMillis(), MAX_STEP_SIZE)) {
      retireIfOldest(new WalletId(Table.getField(item.key(), 1)), Table.getField(item.key(), 2));
    }
  }

  private void release(AllowanceTermsRow issued) {
    AllowanceTerms terms = issued.terms();
    byte[] usage = live.release(terms);
    long unspent = AllowanceRow.decodeUnspent(usage);
    wallets.updateAccount(terms.wallet(), account -> account.credit(unspent));
    long position =
        feed.append(
            new FeedEvent.EscrowReleased(
                clock.getTimeMillis(), terms.wallet(), unspent, terms.allowanceId()));
    rows.put(
        Table.RELEASED_ALLOWANCE.createKey(terms.wallet().value(), terms.getLastSerial()),
        Cbor.encode(new ReleasedAllowance(issued, usage, position)));
    queueRetirement(terms);
  }

  /** An allowance that waits for an older one is queued again when that one retires. */
  private void retireIfOldest(WalletId wallet, long lastSerial) {
    byte[] key = Table.RELEASED_ALLOWANCE.createKey(wallet.value(), lastSerial);
    ReleasedAllowance released = Rows.read(rows, key, ReleasedAllowance.class);
    if (released == null
        || released.issued().terms().firstSerial()
            != restore.skipGap(wallet, wallets.getAccount(wallet).retiredSerial())) {
      return;
    }
    Account previous =
        wallets.updateAccount(
            wallet, account -> account.retireSerials(lastSerial + 1 - account.retiredSerial()));
    rows.delete(key);
    feed.unpin(released.issued().issuePosition(), released.releasePosition());
    long nextSerial = restore.skipGap(wallet, lastSerial + 1);
    if (nextSerial < previous.nextSerial() && live.find(wallet.value(), nextSerial) == null) {
      listReleased(wallet.value(), nextSerial, 1)
          .forEach(next -> queueRetirement(next.issued().terms()));
    }
  }

  private void queueRetirement(AllowanceTerms terms) {
    retirementQueue.add(
        Table.RETIREMENT.createKey(
            terms.retireAtMillis(), terms.wallet().value(), terms.getLastSerial()),
        Table.NO_VALUE);
  }

  private AllowanceState describe(AllowanceRow row) {
    AllowanceTerms terms = getTerms(row);
    return new AllowanceState(
        terms, terms.ceiling() - row.getUnspent(), row.getDecidedCount(), row.released);
  }

  private Stream<AllowanceRow> listLive(WalletId wallet) {
    return live.list(wallet.value()).stream();
  }

  private Stream<ReleasedAllowance> listReleased(long wallet, long fromSerial, int limit) {
    Table table = Table.RELEASED_ALLOWANCE;
    return Rows.list(
        rows,
        table.createKey(wallet, fromSerial),
        table.createKey(wallet, Long.MAX_VALUE),
        limit,
        (key, value) -> Cbor.decode(value, ReleasedAllowance.class))
        .stream();
  }

  private <T> T readRequired(byte[] key, Class<T> type) {
    T value = Rows.read(rows, key, type);
    if (value == null) {
      throw new IllegalStateException(
          "the store lacks allowance row " + HexFormat.of().formatHex(key));
    }
    return value;
  }

  private static byte[] createLiveKey(AllowanceRow row) {
    return Table.LIVE_ALLOWANCE.createKey(
        row.uploadDeadlineMillis, row.wallet, row.getLastSerial());
  }
}
