package org.offpay.bench.setup;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.bench.history.AllowanceLog.Issue;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.http.ClosedLoop;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.http.PhoneSession;
import org.offpay.bench.plan.AllowanceTable;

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
    int wallet = allowances.getWallet(allowance);
    CompletableFuture<Void> ended = new CompletableFuture<>();
    CompletableFuture<Void> previous = lastRequestByWallet.put(wallet, ended);
    CompletableFuture<IssuedAllowance> result =
        previous == null
            ? sendRequest(allowance, phone)
            : previous.thenCompose(unused -> sendRequest(allowance, phone));
    return result.whenComplete(
        (unused, error) -> {
          lastRequestByWallet.remove(wallet, ended);
          ended.complete(null);
        });
  }

  private CompletableFuture<IssuedAllowance> sendRequest(int allowance, PhoneSession phone) {
    int wallet = allowances.getWallet(allowance);
    long startMicros = HistoryClock.getMicros();
    AllowanceRequest request = createRequest(allowance, startMicros);
    long sequence = wallets.takeRequestSequence(wallet);
    return phone
        .sendCall(() -> wallets.createCalls(wallet).issueAllowance(request, sequence))
        .thenApply(
            reply -> {
              IssuedAllowance issued = reply.value();
              Issue issue =
                  new Issue(
                      issued.allowanceId(),
                      issued.firstSerial(),
                      issued.expiresAtMillis(),
                      issued.uploadDeadlineMillis(),
                      startMicros,
                      reply.attempt().endMicros());
              history.allowances().recordIssue(allowance, issue);
              return issued;
            });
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
