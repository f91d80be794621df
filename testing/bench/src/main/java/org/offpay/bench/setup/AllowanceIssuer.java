package org.offpay.bench.setup;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.bench.history.AllowanceLog.Issue;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.http.ClosedLoop;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.http.PhoneSession;
import org.offpay.bench.plan.AllowanceTable;
import org.offpay.protocol.sync.SyncLoad;

/** Requests the allowances of a plan, one at a time for each wallet. Thread-safe. */
public final class AllowanceIssuer {
  private final GeneratorWallets wallets;
  private final History history;
  private final AllowanceTable allowances;
  private final GatewayClient client;
  private final long expiringDeadlineMicros;
  private final Map<Integer, CompletableFuture<Void>> lastRequestByWallet =
      new ConcurrentHashMap<>();

  /** Creates an issuer that aims the expiring allowances at {@code expiringDeadlineMicros}. */
  public AllowanceIssuer(
      GeneratorWallets wallets,
      History history,
      GatewayClient client,
      long expiringDeadlineMicros) {
    this.wallets = wallets;
    this.history = history;
    this.allowances = history.plan().allowances();
    this.client = client;
    this.expiringDeadlineMicros = expiringDeadlineMicros;
  }

  /** Passes each answer to {@code listener}, with its allowance index. */
  void issueAll(int[] allowanceIndexes, ObjIntConsumer<IssuedAllowance> listener)
      throws InterruptedException {
    ClosedLoop.runTasks(
        allowanceIndexes.length,
        wallets.getMaxCallsInFlight(),
        index ->
            issueAllowance(allowanceIndexes[index])
                .thenAccept(issued -> listener.accept(issued, allowanceIndexes[index])));
  }

  /** Requests an allowance once the wallet's previous request has ended, and records it. */
  public CompletableFuture<IssuedAllowance> issueAllowance(int allowance) {
    return issueAllowance(allowance, client.openSession(null));
  }

  /** The same as the next operation of {@code phone}. */
  public CompletableFuture<IssuedAllowance> issueAllowance(int allowance, PhoneSession phone) {
    return issueAllowance(allowance, phone, load -> CompletableFuture.allOf());
  }

  /**
   * As the shipped wallet does, offers the load to a synchronization, and sends it as a separate
   * call if that leaves it unanswered.
   *
   * @param synchronize is called at once; with null if the wallet has another request in progress
   */
  public CompletableFuture<IssuedAllowance> issueAllowance(
      int allowance,
      PhoneSession phone,
      Function<@Nullable Load, CompletableFuture<Void>> synchronize) {
    int wallet = allowances.getWallet(allowance);
    CompletableFuture<Void> ended = new CompletableFuture<>();
    CompletableFuture<Void> previous = lastRequestByWallet.put(wallet, ended);
    CompletableFuture<IssuedAllowance> result;
    if (previous == null) {
      Load load = new Load(allowance);
      result = synchronize.apply(load).thenCompose(unused -> load.sendIfUnanswered(phone));
    } else {
      result =
          CompletableFuture.allOf(previous, synchronize.apply(null))
              .thenCompose(unused -> new Load(allowance).sendIfUnanswered(phone));
    }
    return result.whenComplete(
        (unused, error) -> {
          lastRequestByWallet.remove(wallet, ended);
          ended.complete(null);
        });
  }

  /** The request for one allowance, from its first attempt to its answer. */
  public final class Load {
    private final int allowance;
    private final int wallet;
    private final long startMicros = HistoryClock.getMicros();
    private final AllowanceRequest request;
    private final long sequence;
    private volatile @Nullable IssuedAllowance answer;

    private Load(int allowance) {
      this.allowance = allowance;
      wallet = allowances.getWallet(allowance);
      request = createRequest(allowance, startMicros);
      sequence = wallets.takeRequestSequence(wallet);
    }

    public boolean isAnswered() {
      return answer != null;
    }

    public SyncLoad signForSynchronization() {
      return wallets.createCalls(wallet).createSyncLoad(request, sequence);
    }

    /** Records {@code issued}, which arrived at {@code endMicros}, and returns it. */
    public IssuedAllowance recordAnswer(IssuedAllowance issued, long endMicros) {
      Issue issue =
          new Issue(
              issued.allowanceId(),
              issued.firstSerial(),
              issued.expiresAtMillis(),
              issued.uploadDeadlineMillis(),
              startMicros,
              endMicros);
      history.allowances().recordIssue(allowance, issue);
      answer = issued;
      return issued;
    }

    private CompletableFuture<IssuedAllowance> sendIfUnanswered(PhoneSession phone) {
      IssuedAllowance issued = answer;
      return issued != null
          ? CompletableFuture.completedFuture(issued)
          : phone
              .sendCall(() -> wallets.createCalls(wallet).issueAllowance(request, sequence))
              .thenApply(reply -> recordAnswer(reply.value(), reply.attempt().endMicros()));
    }
  }

  private AllowanceRequest createRequest(int allowance, long nowMicros) {
    boolean isExpiring = allowances.isExpiring(allowance);
    Long lifetimeMillis = Math.max(1, (expiringDeadlineMicros - nowMicros) / MICROS_PER_MILLI);
    return new AllowanceRequest(
        allowances.getCeiling(allowance),
        allowances.getSerialCount(allowance),
        isExpiring ? lifetimeMillis : null,
        isExpiring ? Long.valueOf(0) : null,
        null);
  }
}
