package org.offpay.node.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.OutboxStatus;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.TransferBatch;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's outboxes to their destinations. Every step is an idempotent command in one of
 * the two shards' logs, so the sender has no state that a crash could lose.
 *
 * <p>Each destination has at most one round at a time: deliver the sealed batches, seal the open
 * one, deliver that. While a destination is down, its credits therefore stay netted in the outbox,
 * and any number of concurrent flushes share one batch.
 */
final class TransferSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferSender.class);

  /**
   * A round costs a call and three commands, so all pairs of many shards cannot have one a second.
   */
  private static final int DESTINATIONS_PER_TURN = 12;

  /** Keeps a credit's time in transit well below the 30 s at which an alert fires. */
  private static final int MAX_TURN_COUNT = 16;

  /** Commits a command on a shard, which may be the sender's own. */
  interface CommandExecutor {
    <R> CompletableFuture<R> executeCommand(int shard, Command<R> command);
  }

  /** A round that runs when {@code start} is completed. */
  private record QueuedRound(CompletableFuture<Void> start, CompletableFuture<Done> result) {}

  /** The current round of one destination, and the callers that wait for the one after it. */
  private static final class Rounds {
    boolean isRunning;
    @Nullable QueuedRound next;
    long consecutiveFailureCount;
  }

  private final int shard;
  private final Supplier<Ledger> ledger;
  private final CommandExecutor commands;
  private final Executor executor;
  private final Map<Integer, Rounds> roundsByDestination = new HashMap<>();
  private long failureCount;
  private long turn;

  /** {@code executor} runs the steps that take the ledger's lock. */
  TransferSender(int shard, Supplier<Ledger> ledger, CommandExecutor commands, Executor executor) {
    this.shard = shard;
    this.ledger = ledger;
    this.commands = commands;
    this.executor = executor;
  }

  /**
   * Requests a round for each destination that has a sealed batch, and for those with open credits
   * whose turn it is. Called once a second on one thread.
   */
  void flushPendingOutboxes() {
    List<OutboxStatus> outboxes = ledger.get().listOutboxes();
    int turnCount =
        Math.min(
            MAX_TURN_COUNT, (outboxes.size() + DESTINATIONS_PER_TURN - 1) / DESTINATIONS_PER_TURN);
    turn++;
    for (OutboxStatus outbox : outboxes) {
      // Shifted by the source, so that each destination gets as many batches in every turn.
      boolean isDue = Math.floorMod(outbox.destinationShard() + shard + turn, turnCount) == 0;
      if ((isDue && outbox.hasOpenCredits()) || needsDelivery(outbox)) {
        flushOutbox(outbox.destinationShard());
      }
    }
  }

  /** A running round delivers what it has sealed, and another would seal again out of turn. */
  private synchronized boolean needsDelivery(OutboxStatus outbox) {
    Rounds rounds = roundsByDestination.get(outbox.destinationShard());
    return outbox.acknowledgedSequence() < outbox.sealedSequence()
        && (rounds == null || !rounds.isRunning);
  }

  /**
   * Completes when the destination has committed every credit that was settled before this call.
   */
  synchronized CompletableFuture<Done> flushOutbox(int destination) {
    Rounds rounds = roundsByDestination.computeIfAbsent(destination, unused -> new Rounds());
    QueuedRound round = rounds.next;
    if (round == null) {
      CompletableFuture<Void> start = new CompletableFuture<>();
      round = new QueuedRound(start, start.thenCompose(unused -> runRound(destination)));
      rounds.next = round;
    }
    if (!rounds.isRunning) {
      startNextRound(destination, rounds);
    }
    return round.result();
  }

  synchronized long getFailureCount() {
    return failureCount;
  }

  private synchronized void finishRound(int destination, Rounds rounds, @Nullable Throwable error) {
    if (error != null) {
      failureCount++;
      // Logs at powers of two, because every waiting flush starts another round.
      if (Long.bitCount(++rounds.consecutiveFailureCount) == 1) {
        LOGGER.warn(
            "Shard {} cannot deliver its credits to shard {} (attempt {}): {}",
            shard,
            destination,
            rounds.consecutiveFailureCount,
            Futures.unwrapError(error).toString());
      }
    } else if (rounds.consecutiveFailureCount > 0) {
      rounds.consecutiveFailureCount = 0;
      LOGGER.info("Shard {} delivers its credits to shard {} again", shard, destination);
    }
    startNextRound(destination, rounds);
  }

  private synchronized void startNextRound(int destination, Rounds rounds) {
    QueuedRound round = rounds.next;
    rounds.next = null;
    rounds.isRunning = round != null;
    if (round != null) {
      round.result().whenComplete((done, error) -> finishRound(destination, rounds, error));
      round.start().complete(null);
    }
  }

  /**
   * The seal goes through the log even if the outbox seems empty, since this leader may be stale.
   */
  private CompletableFuture<Done> runRound(int destination) {
    return readLedger(current -> getSealedSequence(current, destination))
        .thenCompose(sequence -> deliverThrough(destination, sequence))
        .thenCompose(done -> commands.executeCommand(shard, new SealOutbox(destination)))
        .thenCompose(seal -> deliverThrough(destination, seal.sealedSequence()));
  }

  private CompletableFuture<Done> deliverThrough(int destination, long lastSequence) {
    return readLedger(current -> Optional.ofNullable(current.getNextTransfer(destination)))
        .thenCompose(
            transfer ->
                transfer.isEmpty() || transfer.get().batch().sequence() > lastSequence
                    ? CompletableFuture.completedFuture(new Done())
                    : deliverBatch(transfer.get())
                        .thenCompose(done -> deliverThrough(destination, lastSequence)));
  }

  private CompletableFuture<Done> deliverBatch(ApplyTransfer transfer) {
    TransferBatch batch = transfer.batch();
    return commands
        .executeCommand(batch.destinationShard(), transfer)
        .thenCompose(
            acknowledgement -> {
              if (acknowledgement.appliedSequence() < batch.sequence()) {
                throw new IllegalStateException(
                    "shard %d is at sequence %d from shard %d and cannot apply sequence %d"
                        .formatted(
                            batch.destinationShard(),
                            acknowledgement.appliedSequence(),
                            shard,
                            batch.sequence()));
              }
              return commands.executeCommand(shard, acknowledgement);
            });
  }

  private <T> CompletableFuture<T> readLedger(Function<Ledger, T> reader) {
    return CompletableFuture.supplyAsync(() -> reader.apply(ledger.get()), executor);
  }

  private static long getSealedSequence(Ledger ledger, int destination) {
    List<OutboxStatus> outboxes = ledger.listOutboxes();
    Limits.requireRange("destination_shard", destination, 0, outboxes.size() - 1);
    return outboxes.get(destination).sealedSequence();
  }
}
