package org.offpay.gateway.routes;

import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.offpay.api.ApiException;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.Parameter;
import org.offpay.api.Problem;
import org.offpay.transport.Futures;

/**
 * Admits and answers the requests of one endpoint. Each endpoint has its own memory budget, so
 * requests that wait for an unreachable shard do not displace those of other endpoints.
 */
final class EndpointHandler<Q> {
  private static final int BUDGET_KIB = 16 << 10;
  private static final int REQUEST_COST_KIB = 2;
  private static final int PAGE_COST_KIB = 512;

  private final Endpoint<Q, ?> endpoint;
  private final Function<ApiRequest<Q>, CompletableFuture<ApiResponse>> operation;
  private final Semaphore budgetKib = new Semaphore(BUDGET_KIB);
  private final int baseCostKib;

  EndpointHandler(
      Endpoint<Q, ?> endpoint, Function<ApiRequest<Q>, CompletableFuture<ApiResponse>> operation) {
    this.endpoint = endpoint;
    this.operation = operation;
    baseCostKib =
        endpoint.parameters().contains(Parameter.LIMIT) ? PAGE_COST_KIB : REQUEST_COST_KIB;
  }

  Endpoint<Q, ?> getEndpoint() {
    return endpoint;
  }

  /** Runs on the event loop, after the whole body has arrived. */
  void handleRequest(RoutingContext context) {
    ApiRequest<Q> request = ApiRequest.read(endpoint, context);
    int costKib = baseCostKib + (request.call().body().length >> 10);
    if (!budgetKib.tryAcquire(costKib)) {
      throw new ApiException(
          ErrorCode.OVERLOADED, "too many requests to " + endpoint + " are in progress");
    }
    Context eventLoop = context.vertx().getOrCreateContext();
    Futures.captureError(() -> operation.apply(request))
        .exceptionally(error -> ApiResponse.ofProblem(ErrorMapping.toProblem(error)))
        .thenAccept(
            response -> {
              budgetKib.release(costKib);
              eventLoop.runOnContext(unused -> response.writeTo(context.response()));
            });
  }

  /** Answers a request that failed before its operation started. */
  void handleFailure(RoutingContext context) {
    ApiResponse.ofProblem(describeFailure(context)).writeTo(context.response());
  }

  private Problem describeFailure(RoutingContext context) {
    if (context.statusCode() == ErrorCode.REQUEST_TOO_LARGE.getHttpStatus()) {
      return Problem.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "the body of " + endpoint + " is limited to " + endpoint.getMaxBodyBytes() + " bytes");
    }
    return context.statusCode() == ErrorCode.INTERNAL_ERROR.getHttpStatus()
        ? ErrorMapping.toProblem(context.failure())
        : Problem.of(
            ErrorCode.INVALID_REQUEST,
            "the query's percent-encoding is invalid, or the body is incomplete");
  }
}
