package org.offpay.gateway.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.offpay.api.Endpoint;
import org.offpay.api.PublicEndpoints;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.ServerResponse;

/** The endpoints of one listener with their operations. */
final class RouteTable {
  private final List<Route> routes = new ArrayList<>();
  private final Executor workers;
  private final TlsCredentials tls;
  private final long maxHeapBytes;

  RouteTable(Executor workers, TlsCredentials tls, long maxHeapBytes) {
    this.workers = workers;
    this.tls = tls;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Adds a JSON endpoint. {@code operation} starts on a worker thread. */
  <Q, R> void addRoute(
      Endpoint<Q, R> endpoint, Function<ApiRequest<Q>, CompletableFuture<R>> operation) {
    addRoute(endpoint, operation, ServerResponse::ofJson);
  }

  /** Adds an endpoint whose result {@code encoder} turns into a response, on a worker thread. */
  <Q, R> void addRoute(
      Endpoint<Q, ?> endpoint,
      Function<ApiRequest<Q>, CompletableFuture<R>> operation,
      Function<R, ServerResponse> encoder) {
    EndpointHandler<Q> handler =
        new EndpointHandler<>(
            endpoint,
            request ->
                completedFuture(request)
                    .thenComposeAsync(operation, workers)
                    .thenApplyAsync(encoder, workers),
            tls,
            maxHeapBytes);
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
