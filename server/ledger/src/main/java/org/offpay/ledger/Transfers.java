package org.offpay.ledger;

import static org.offpay.ledger.RecordTable.PREFETCH_COUNT;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.protocol.WalletId;

/**
 * Both ends of the transfer protocol. A source nets credits in an outbox per destination, and a
 * destination applies each source's batches in order, once. Credits for the shard's own wallets are
 * netted the same way, so a hot payee costs one row update per batch on every shard.
 */
final class Transfers {
  /** Bounds the time that applying one batch takes on its destination. */
  static final int MAX_BATCH_PAYEES = 4096;

  final CreditSources creditSources = new CreditSources();

  private final int shard;
  private final ShardFormat format;
  private final ShardClock clock;
  private final Wallets wallets;
  private final List<Outbox> outboxes = new ArrayList<>();
  private long[] appliedSequences;
  private long creditCount;

  /** Both the array and the list are indexed by shard. */
  record State(long[] appliedSequences, long creditCount, List<Outbox.State> outboxes) {}

  Transfers(int shard, ShardFormat format, ShardClock clock, Wallets wallets, State state) {
    this.shard = shard;
    this.format = format;
    this.clock = clock;
    this.wallets = wallets;
    this.appliedSequences = state.appliedSequences();
    this.creditCount = state.creditCount();
    state.outboxes().forEach(outbox -> outboxes.add(new Outbox(outbox)));
    raiseShardCount(appliedSequences.length);
  }

  State getState() {
    return new State(
        getAppliedSequences(), creditCount, outboxes.stream().map(Outbox::getState).toList());
  }

  int getShardCount() {
    return outboxes.size();
  }

  long getCreditCount() {
    return creditCount;
  }

  long[] getAppliedSequences() {
    return appliedSequences.clone();
  }

  long getOutboxAgeMillis() {
    return outboxes.stream()
        .mapToLong(outbox -> outbox.getAgeMillis(clock.getTimeMillis()))
        .max()
        .orElse(0);
  }

  List<OutboxStatus> listOutboxes() {
    return outboxes.stream().map(Outbox::getStatus).toList();
  }

  @Nullable TransferBatch getOldestSealed(int destinationShard) {
    return destinationShard < getShardCount()
        ? outboxes.get(destinationShard).getOldestSealed()
        : null;
  }

  PendingCredits readPendingCredits(WalletId wallet) {
    if (!canReach(wallet.value())) {
      return new PendingCredits(shard, List.of(), 1);
    }
    Outbox outbox = outboxes.get(wallet.shard());
    return new PendingCredits(
        shard, outbox.listCredits(wallet), outbox.getStatus().acknowledgedSequence() + 1);
  }

  ListPendingCredits.Result listPendingCredits(ListPendingCredits query) {
    LongArrayList walletIndexes = new LongArrayList();
    List<List<PendingCredits.Credit>> credits = new ArrayList<>();
    for (int index = 0; index < query.wallets().length; index++) {
      long wallet = query.wallets()[index];
      if (canReach(wallet) && outboxes.get(WalletId.getShard(wallet)).hasCredits(wallet)) {
        walletIndexes.add(index);
        credits.add(outboxes.get(WalletId.getShard(wallet)).listCredits(new WalletId(wallet)));
      }
    }
    long[] oldestSequences = new long[outboxes.size()];
    Arrays.setAll(
        oldestSequences, index -> outboxes.get(index).getStatus().acknowledgedSequence() + 1);
    return new ListPendingCredits.Result(
        shard, oldestSequences, walletIndexes.toLongArray(), credits);
  }

  Done raiseShardCount(int shardCount) {
    while (outboxes.size() < shardCount) {
      outboxes.add(new Outbox(Outbox.State.createEmpty(outboxes.size())));
    }
    appliedSequences = Arrays.copyOf(appliedSequences, outboxes.size());
    return new Done();
  }

  boolean canReach(long payee) {
    return WalletId.getShard(payee) < getShardCount();
  }

  void addCredit(long payee, long amount) {
    int destinationShard = WalletId.getShard(payee);
    Outbox outbox = outboxes.get(destinationShard);
    if (format.isAtLeast(EntryFormat.V3) && outbox.mergeIntoUnsentBatch(payee, amount)) {
      return;
    }
    outbox.addCredit(payee, amount, clock.getTimeMillis());
    if (outbox.getOpenPayeeCount() == MAX_BATCH_PAYEES) {
      seal(destinationShard);
    }
  }

  /** Adds {@code amount} to a wallet's {@link Account#transferTotal}. */
  void countTransfer(WalletId wallet, long amount) {
    if (format.isAtLeast(EntryFormat.V4)) {
      wallets.updateAccount(wallet, account -> account.countTransfer(amount));
    }
  }

  SealOutbox.Result seal(int destinationShard) {
    Outbox outbox = getOutbox(destinationShard);
    outbox.seal();
    TransferBatch ownBatch = destinationShard == shard ? outbox.getOldestSealed() : null;
    if (ownBatch != null) {
      outbox.acknowledge(applyBatch(shard, ownBatch));
    }
    return new SealOutbox.Result(outbox.getStatus().sealedSequence());
  }

  /** Applies {@code batch} if it is the source's next, and returns the last applied sequence. */
  long applyBatch(int sourceShard, TransferBatch batch) {
    Limits.requireRange("source_shard", sourceShard, 0, getShardCount() - 1);
    Limits.requireRange("destination_shard", batch.destinationShard(), shard, shard);
    if (batch.sequence() == appliedSequences[sourceShard] + 1) {
      for (int index = 0; index < batch.payees().length; index++) {
        if (index % PREFETCH_COUNT == 0) {
          wallets.prefetchAccounts(
              batch.payees(), index, Math.min(index + PREFETCH_COUNT, batch.payees().length));
        }
        creditSources.recordCredit(batch.payees()[index], sourceShard);
        long amount = batch.amounts()[index];
        long countedAmount = format.isAtLeast(EntryFormat.V4) ? amount : 0;
        wallets.updateAccount(
            new WalletId(batch.payees()[index]),
            account -> account.credit(amount).countTransfer(countedAmount));
      }
      creditCount += batch.payees().length;
      appliedSequences[sourceShard] = batch.sequence();
    }
    return appliedSequences[sourceShard];
  }

  Done acknowledge(AcknowledgeTransfer command) {
    getOutbox(command.destinationShard()).acknowledge(command.appliedSequence());
    return new Done();
  }

  private Outbox getOutbox(int destinationShard) {
    Limits.requireRange("destination_shard", destinationShard, 0, getShardCount() - 1);
    return outboxes.get(destinationShard);
  }
}
