package org.offpay.bench.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.http.GatewayClient.Reply;
import org.offpay.client.DatagramExchange;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;

/** A sync message that only reads a balance. */
final class BalanceOperation implements SyncOperation {
  final CompletableFuture<Reply<SyncBalance>> reply = new CompletableFuture<>();
  private final Function<@Nullable DatagramToken, SyncSection> sectionSigner;

  BalanceOperation(Function<@Nullable DatagramToken, SyncSection> sectionSigner) {
    this.sectionSigner = sectionSigner;
  }

  @Override
  public SyncRequest createRequest(@Nullable DatagramToken token, int tokenCount) {
    return new SyncRequest(List.of(), tokenCount, null, sectionSigner.apply(token));
  }

  @Override
  public boolean handleAttempt(Attempt attempt) {
    SyncResponse response = SyncOperation.parseResponse(attempt);
    if (response != null) {
      storeResponse(response, attempt);
    } else if (attempt.response() != null && !attempt.isRefused()) {
      abandon(attempt);
    }
    return reply.isDone();
  }

  @Override
  public int handleAnswer(DatagramExchange.Answer answer, Attempt attempt) {
    storeResponse(answer.response(), attempt);
    return 0;
  }

  @Override
  public boolean finishDatagrams(Attempt attempt) {
    return reply.isDone();
  }

  @Override
  public void abandon(Attempt lastAttempt) {
    reply.completeExceptionally(
        new BenchmarkException("a balance read failed on " + lastAttempt.describeResult()));
  }

  private void storeResponse(SyncResponse response, Attempt attempt) {
    SyncRefusal refusal = response.refusal();
    if (response.balance() != null) {
      reply.complete(new Reply<>(response.balance(), attempt));
    } else if (refusal == null || !isTransient(refusal.reason())) {
      reply.completeExceptionally(
          new BenchmarkException("a balance read got no balance, and the refusal " + refusal));
    }
  }

  private static boolean isTransient(SyncRefusal.Reason reason) {
    return switch (reason) {
      case OVERLOADED, UNAVAILABLE, REQUEST_EXPIRED -> true;
      case UNAUTHENTICATED, REQUEST_TOO_LARGE, INVALID_REQUEST -> false;
    };
  }
}
