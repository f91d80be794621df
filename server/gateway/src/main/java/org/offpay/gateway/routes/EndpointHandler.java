package org.offpay.gateway.routes;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import javax.net.ssl.SSLException;
import org.offpay.api.Access;
import org.offpay.api.ApiException;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.Parameter;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.gateway.http.RequestHandler;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.transport.Futures;

/**
 * Admits and answers the requests of one endpoint. Each endpoint has its own memory budget, so
 * requests that wait for an unreachable shard do not displace those of other endpoints.
 */
final class EndpointHandler<Q> implements RequestHandler {
  private static final int BUDGET_KIB = 16 << 10;

  /**
   * A page is charged for its {@code limit} but is usually far shorter, so its budget is larger.
   */
  private static final int PAGED_BUDGETS_PER_HEAP = 32;

  private static final int REQUEST_COST_KIB = 2;
  private static final int PAGE_ITEMS_PER_KIB = 2;
  private static final int MAX_PAGE_COST_KIB = 512;

  private final Endpoint<Q, ?> endpoint;
  private final BiFunction<ApiRequest<Q>, Executor, CompletableFuture<ServerResponse>> operation;
  private final TlsCredentials tls;
  private final boolean isPaged;
  private final Semaphore budgetKib;

  EndpointHandler(
      Endpoint<Q, ?> endpoint,
      BiFunction<ApiRequest<Q>, Executor, CompletableFuture<ServerResponse>> operation,
      TlsCredentials tls,
      long maxHeapBytes) {
    this.endpoint = endpoint;
    this.operation = operation;
    this.tls = tls;
    isPaged = endpoint.parameters().contains(Parameter.LIMIT);
    int pagedBudgetKib = (int) ((maxHeapBytes / PAGED_BUDGETS_PER_HEAP) >> 10);
    budgetKib = new Semaphore(Math.max(BUDGET_KIB, isPaged ? pagedBudgetKib : 0));
  }

  /** Runs for every request, so that a revocation also applies to open connections. */
  @Override
  public void checkAccess(ServerRequest request) {
    if (!endpoint.access().isBankListener()) {
      return;
    }
    Identity caller;
    try {
      caller = tls.authenticatePeer(request.getTlsSession());
    } catch (SSLException e) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "client certificate: " + e.getMessage());
    }
    boolean isPermitted =
        caller.role() == Role.OPERATOR
            || (caller.role() == Role.AUDITOR && endpoint.access() == Access.AUDITOR);
    if (!isPermitted) {
      throw new ApiException(ErrorCode.FORBIDDEN, caller + " may not call " + endpoint);
    }
  }

  @Override
  public void handleRequest(ServerRequest serverRequest) {
    ApiRequest<Q> request = ApiRequest.read(endpoint, serverRequest);
    int costKib = estimateCostKib(request);
    if (!budgetKib.tryAcquire(costKib)) {
      throw new ApiException(
          ErrorCode.OVERLOADED, "too many requests to " + endpoint + " are in progress");
    }
    Futures.captureError(() -> operation.apply(request, serverRequest.getEventLoop()))
        .exceptionally(error -> ServerResponse.ofProblem(ErrorMapping.toProblem(error)))
        .thenAccept(
            response -> {
              budgetKib.release(costKib);
              serverRequest.sendResponse(response);
            });
  }

  private int estimateCostKib(ApiRequest<Q> request) {
    int pageKib =
        isPaged ? Math.min(MAX_PAGE_COST_KIB, request.getLimit() / PAGE_ITEMS_PER_KIB) : 0;
    return REQUEST_COST_KIB + (request.call().body().length >> 10) + pageKib;
  }
}
