package org.offpay.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.ConfirmTime;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.query.ExpiryState;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.transport.Futures;

/** Reads, stops, resumes and advances the expiry of all shards. Each change is idempotent. */
public final class ExpiryOperations {
  /** A shorter lag closes by itself within 10 hours. */
  private static final Duration MAX_UNREPORTED_LAG = Duration.ofHours(1);

  private static final long NOTICE_TIMEOUT_MILLIS = 1_000;

  /** A shard's answer, which is either {@code state} or {@code error}. */
  public record ShardExpiry(int shard, @Nullable ExpiryState state, @Nullable String error) {}

  private final ClusterAdmin admin;
  private final LedgerClient ledger;

  public ExpiryOperations(ClusterAdmin admin) {
    this.admin = admin;
    ledger = admin.getLedger();
  }

  public List<ShardExpiry> readStates() {
    return callShards(shard -> ledger.callShard(shard, new ReadExpiry()));
  }

  public List<ShardExpiry> stopExpiry() {
    return callShards(shard -> sendControl(shard, ControlExpiry.Action.STOP));
  }

  public List<ShardExpiry> resumeExpiry() {
    return callShards(shard -> sendControl(shard, ControlExpiry.Action.RESUME));
  }

  /**
   * Confirms the leaders' clocks if they match {@code approximateTime}, and closes the lag of each
   * shard whose expiry is running.
   */
  public List<ShardExpiry> advanceExpiry(Instant approximateTime) {
    return callShards(
        shard ->
            ledger
                .callShard(shard, new ConfirmTime(approximateTime.toEpochMilli()))
                .thenCompose(confirmed -> sendControl(shard, ControlExpiry.Action.ADVANCE)));
  }

  /**
   * Returns a line for each server that may hold packets which an advance would expire. A node has
   * the only copy of a {@code pending} packet if its gateway has lost its spool.
   */
  public List<String> listServerProblems() {
    return admin.readStatus().servers().stream()
        .filter(server -> server.problem() != null)
        .map(server -> server.name() + ": " + server.problem())
        .toList();
  }

  /**
   * Returns a line for each reason for which escrow returns much later than the margin says. It
   * asks only the shards that have a leader in {@code status}.
   */
  public List<String> listNotices(ClusterStatus status) {
    Map<Integer, CompletableFuture<ExpiryState>> calls = new TreeMap<>();
    status.shards().stream()
        .filter(shard -> shard.leaderId() != null)
        .map(shard -> shard.placement().id())
        .forEach(
            shard ->
                calls.put(
                    shard,
                    ledger.getShardClient().call(shard, new ReadExpiry(), NOTICE_TIMEOUT_MILLIS)));
    List<ShardExpiry> answers = collectAnswers(calls);
    List<String> notices = new ArrayList<>();
    addNotice(notices, answers, ExpiryState::isStopped, "is stopped until 'offpay expiry resume'");
    addNotice(
        notices,
        answers,
        state -> state.graceEndMillis() != 0,
        "is stopped for the grace period of a restore");
    addNotice(
        notices,
        answers,
        state -> state.isRunning() && state.lagMillis() > MAX_UNREPORTED_LAG.toMillis(),
        "lags by over an hour; 'offpay expiry advance' closes that");
    return notices;
  }

  private static void addNotice(
      List<String> notices,
      List<ShardExpiry> answers,
      Predicate<ExpiryState> condition,
      String description) {
    List<Integer> shards =
        answers.stream()
            .filter(answer -> answer.state() != null && condition.test(answer.state()))
            .map(ShardExpiry::shard)
            .toList();
    if (!shards.isEmpty()) {
      notices.add("the expiry of shards " + shards + " " + description);
    }
  }

  private CompletableFuture<ExpiryState> sendControl(int shard, ControlExpiry.Action action) {
    return ledger.callShard(shard, new ControlExpiry(action));
  }

  /**
   * A shard that is down does not keep the others from answering. Shard 0 goes first, because a
   * shard that is added later inherits its stop, and the topology is read afterwards.
   */
  private List<ShardExpiry> callShards(IntFunction<CompletableFuture<ExpiryState>> call) {
    Map<Integer, CompletableFuture<ExpiryState>> calls = new TreeMap<>();
    CompletableFuture<ExpiryState> first = call.apply(0);
    calls.put(0, first);
    first
        .thenCompose(state -> ledger.getTopologyWatcher().refresh())
        .exceptionally(error -> null)
        .join();
    IntStream.range(1, ledger.getTopology().shards().size())
        .forEach(shard -> calls.put(shard, call.apply(shard)));
    return collectAnswers(calls);
  }

  private static List<ShardExpiry> collectAnswers(
      Map<Integer, CompletableFuture<ExpiryState>> calls) {
    List<ShardExpiry> answers = new ArrayList<>();
    calls.forEach(
        (shard, call) -> {
          try {
            answers.add(new ShardExpiry(shard, call.join(), null));
          } catch (CompletionException e) {
            answers.add(new ShardExpiry(shard, null, Futures.unwrapError(e).getMessage()));
          }
        });
    return answers;
  }
}
