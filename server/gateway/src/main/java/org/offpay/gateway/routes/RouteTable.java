package org.offpay.gateway.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.offpay.api.Endpoint;
import org.offpay.api.PublicEndpoints;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.ServerResponse;

/** The endpoints of one listener with their operations. */
final class RouteTable {
  private final List<Route> routes = new ArrayList<>();
  private final UnaryOperator<Executor> executorSelector;
  private final TlsCredentials tls;
  private final Function<Set<BigInteger>, CompletableFuture<?>> callerCheck;

  /** {@code executorSelector} maps a request's event loop to the executor of its work. */
  RouteTable(
      UnaryOperator<Executor> executorSelector,
      TlsCredentials tls,
      Function<Set<BigInteger>, CompletableFuture<?>> callerCheck) {
    this.callerCheck = callerCheck;
    this.executorSelector = executorSelector;
    this.tls = tls;
  }

  /** Adds a JSON endpoint. {@code operation} starts on the selected executor. */
  <Q, R> void addRoute(
      Endpoint<Q, R> endpoint, Function<ApiRequest<Q>, CompletableFuture<R>> operation) {
    addRoute(endpoint, operation, ServerResponse::ofJson);
  }

  /**
   * Adds an endpoint whose result {@code encoder} turns into a response, on the selected executor.
   */
  <Q, R> void addRoute(
      Endpoint<Q, ?> endpoint,
      Function<ApiRequest<Q>, CompletableFuture<R>> operation,
      Function<R, ServerResponse> encoder) {
    EndpointHandler<Q> handler =
        new EndpointHandler<>(
            endpoint,
            (request, eventLoop) -> {
              Executor executor = executorSelector.apply(eventLoop);
              return completedFuture(request)
                  .thenComposeAsync(operation, executor)
                  .thenApplyAsync(encoder, executor);
            },
            tls,
            callerCheck);
    routes.add(new Route(endpoint.method(), endpoint.path(), endpoint.getMaxBodyBytes(), handler));
  }

  /** Adds the OpenAPI document, which its first request generates on {@code executor}. */
  void addDocumentRoute(Executor executor) {
    routes.add(
        new Route(
            "GET",
            PublicEndpoints.OPENAPI_PATH,
            /* maxBodyBytes= */ 0,
            request -> executor.execute(() -> request.sendResponse(OpenApiDocument.RESPONSE))));
  }

  List<Route> listRoutes() {
    return List.copyOf(routes);
  }
}
