package org.offpay.ledger;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.protocol.WalletId;

/**
 * The unacknowledged credits for one destination: sealed batches, then the open one. Only the
 * oldest sealed batch can have been sent, so the amounts in the others may still grow.
 */
final class Outbox {
  private final int destinationShard;
  private final ArrayDeque<TimedBatch> sealed;
  private final Long2LongOpenHashMap openCredits;

  /** By payee, the newest batch that holds it among the sealed ones after the oldest. */
  private final Long2ObjectOpenHashMap<TransferBatch> unsentBatches =
      new Long2ObjectOpenHashMap<>();

  private long openSequence;
  private long openedAtMillis;

  /** A batch with the shard's time of its first credit. */
  record TimedBatch(TransferBatch batch, long openedAtMillis) {}

  record State(List<TimedBatch> sealed, TimedBatch open) {
    static State createEmpty(int destinationShard) {
      return new State(
          List.of(),
          new TimedBatch(new TransferBatch(destinationShard, 1, new long[0], new long[0]), 0));
    }

    /** Returns the batches that hold credits, the open one under its future sequence. */
    Stream<TransferBatch> listBatches() {
      return Stream.concat(sealed.stream(), Stream.of(open))
          .map(TimedBatch::batch)
          .filter(batch -> batch.payees().length > 0);
    }
  }

  Outbox(State state) {
    TransferBatch open = state.open().batch();
    destinationShard = open.destinationShard();
    sealed = new ArrayDeque<>(state.sealed());
    openCredits = new Long2LongOpenHashMap(open.payees(), open.amounts());
    openSequence = open.sequence();
    openedAtMillis = state.open().openedAtMillis();
    sealed.stream().skip(1).forEach(timed -> indexUnsentBatch(timed.batch()));
  }

  State getState() {
    return new State(List.copyOf(sealed), copyOpenBatch());
  }

  OutboxStatus getStatus() {
    return new OutboxStatus(
        destinationShard,
        !openCredits.isEmpty(),
        openSequence - 1,
        openSequence - 1 - sealed.size());
  }

  int getOpenPayeeCount() {
    return openCredits.size();
  }

  /**
   * Adds the credit to an unsent sealed batch that holds {@code payee}, and returns whether there
   * is one. The outbox then grows with the destination's wallets, not with the length of its
   * outage.
   */
  boolean mergeIntoUnsentBatch(long payee, long amount) {
    TransferBatch batch = unsentBatches.isEmpty() ? null : unsentBatches.get(payee);
    if (batch != null) {
      batch.amounts()[Arrays.binarySearch(batch.payees(), payee)] += amount;
    }
    return batch != null;
  }

  void addCredit(long payee, long amount, long timeMillis) {
    if (openCredits.isEmpty()) {
      openedAtMillis = timeMillis;
    }
    // The sum cannot overflow: it is part of the cluster's capped deposits.
    openCredits.addTo(payee, amount);
  }

  void seal() {
    if (!openCredits.isEmpty()) {
      sealed.add(copyOpenBatch());
      if (sealed.size() > 1) {
        indexUnsentBatch(sealed.getLast().batch());
      }
      openCredits.clear();
      openSequence++;
    }
  }

  @Nullable TransferBatch getOldestSealed() {
    return sealed.isEmpty() ? null : sealed.getFirst().batch();
  }

  void acknowledge(long appliedSequence) {
    while (!sealed.isEmpty() && sealed.getFirst().batch().sequence() <= appliedSequence) {
      sealed.removeFirst();
      TransferBatch oldest = getOldestSealed();
      if (oldest != null) {
        for (long payee : oldest.payees()) {
          unsentBatches.remove(payee, oldest);
        }
      }
    }
  }

  boolean hasCredits(long wallet) {
    TransferBatch oldest = getOldestSealed();
    return openCredits.containsKey(wallet)
        || (oldest != null
            && (Arrays.binarySearch(oldest.payees(), wallet) >= 0
                || unsentBatches.containsKey(wallet)));
  }

  List<PendingCredits.Credit> listCredits(WalletId wallet) {
    List<PendingCredits.Credit> credits = new ArrayList<>();
    for (TimedBatch timed : sealed) {
      credits.add(
          new PendingCredits.Credit(timed.batch().sequence(), timed.batch().getAmount(wallet)));
    }
    credits.add(new PendingCredits.Credit(openSequence, openCredits.get(wallet.value())));
    credits.removeIf(credit -> credit.amount() == 0);
    return credits;
  }

  long getAgeMillis(long timeMillis) {
    if (!sealed.isEmpty()) {
      return timeMillis - sealed.getFirst().openedAtMillis();
    }
    return openCredits.isEmpty() ? 0 : timeMillis - openedAtMillis;
  }

  private void indexUnsentBatch(TransferBatch batch) {
    for (long payee : batch.payees()) {
      unsentBatches.put(payee, batch);
    }
  }

  private TimedBatch copyOpenBatch() {
    long[] payees = openCredits.keySet().toLongArray();
    Arrays.sort(payees);
    long[] amounts = Arrays.stream(payees).map(openCredits).toArray();
    return new TimedBatch(
        new TransferBatch(destinationShard, openSequence, payees, amounts), openedAtMillis);
  }
}
