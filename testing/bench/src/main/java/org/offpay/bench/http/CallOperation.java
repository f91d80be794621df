package org.offpay.bench.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.bench.BenchmarkException;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.bench.http.GatewayClient.Reply;
import org.offpay.client.ApiCall;

/** A JSON API call that ends with its result or with a definitive refusal. */
final class CallOperation<R> implements RetriedRequest {
  final CompletableFuture<Reply<R>> reply = new CompletableFuture<>();
  private final Supplier<ApiCall<R>> callFactory;
  private @Nullable ApiCall<R> call;

  CallOperation(Supplier<ApiCall<R>> callFactory) {
    this.callFactory = callFactory;
  }

  @Override
  public ApiCall<R> createCall() {
    call = callFactory.get();
    return call;
  }

  @Override
  public boolean handleAttempt(Attempt attempt) {
    Response response = attempt.response();
    if (response == null || call == null) {
      return false;
    }
    try {
      reply.complete(new Reply<>(call.parseResponse(response.status(), response.body()), attempt));
    } catch (IOException | ApiException exception) {
      if (exception instanceof ApiException refusal && refusal.isRetryable()) {
        return false;
      }
      reply.completeExceptionally(new BenchmarkException(call + " failed", exception));
    }
    return true;
  }

  @Override
  public void abandon(Attempt lastAttempt) {
    reply.completeExceptionally(
        new BenchmarkException(callFactory.get() + " failed on " + lastAttempt.describeResult()));
  }
}
