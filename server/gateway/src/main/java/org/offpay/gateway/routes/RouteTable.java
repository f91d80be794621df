package org.offpay.gateway.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import io.vertx.ext.web.handler.SecurityPolicyHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.offpay.api.Access;
import org.offpay.api.ApiException;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.Validation;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;

/** The endpoints of one listener with their operations. */
final class RouteTable {
  private static final List<ErrorCode> ROUTING_ERRORS =
      List.of(ErrorCode.INVALID_REQUEST, ErrorCode.NOT_FOUND, ErrorCode.METHOD_NOT_ALLOWED);

  private final List<EndpointHandler<?>> handlers = new ArrayList<>();
  private final Executor workers;
  private final TlsCredentials tls;

  RouteTable(Executor workers, TlsCredentials tls) {
    this.workers = workers;
    this.tls = tls;
  }

  /** Adds a JSON endpoint. {@code operation} starts on a worker thread. */
  <Q, R> void addRoute(
      Endpoint<Q, R> endpoint, Function<ApiRequest<Q>, CompletableFuture<R>> operation) {
    addRoute(endpoint, operation, ApiResponse::ofJson);
  }

  /** Adds an endpoint whose result {@code encoder} turns into a response, on a worker thread. */
  <Q, R> void addRoute(
      Endpoint<Q, ?> endpoint,
      Function<ApiRequest<Q>, CompletableFuture<R>> operation,
      Function<R, ApiResponse> encoder) {
    handlers.add(
        new EndpointHandler<>(
            endpoint,
            request ->
                completedFuture(request)
                    .thenComposeAsync(operation, workers)
                    .thenApplyAsync(encoder, workers)));
  }

  void mountRoutes(Router router) {
    handlers.forEach(handler -> mountRoute(router, handler));
    router
        .get(PublicEndpoints.OPENAPI_PATH)
        .blockingHandler(context -> OpenApiDocument.RESPONSE.writeTo(context.response()), false);
    for (ErrorCode code : ROUTING_ERRORS) {
      router.errorHandler(code.getHttpStatus(), context -> refuseUnrouted(context, code));
    }
  }

  private void mountRoute(Router router, EndpointHandler<?> handler) {
    Endpoint<?, ?> endpoint = handler.getEndpoint();
    Route route =
        router.route(
            HttpMethod.valueOf(endpoint.method()), endpoint.path().replaceAll("\\{(\\w+)}", ":$1"));
    if (endpoint.access().isBankListener()) {
      SecurityPolicyHandler roleCheck =
          context -> {
            requireRole(context.request(), endpoint);
            context.next();
          };
      route.handler(roleCheck);
    }
    // The server has answered Expect, and a body is never a form, whatever curl labels it.
    SecurityPolicyHandler headerFilter =
        context -> {
          context.request().headers().remove(HttpHeaders.EXPECT).remove(HttpHeaders.CONTENT_TYPE);
          context.next();
        };
    route
        .handler(headerFilter)
        .handler(BodyHandler.create(false).setBodyLimit(endpoint.getMaxBodyBytes()))
        .handler(handler::handleRequest)
        .failureHandler(handler::handleFailure);
  }

  /** Runs for every request, so that a revocation also applies to open connections. */
  private void requireRole(HttpServerRequest request, Endpoint<?, ?> endpoint) {
    Identity caller;
    try {
      caller = tls.authenticatePeer(request.sslSession());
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

  private static void refuseUnrouted(RoutingContext context, ErrorCode code) {
    HttpServerRequest request = context.request();
    String detail =
        "this listener does not serve %s %s; see %s"
            .formatted(
                request.method(),
                Validation.abbreviate(request.uri()),
                PublicEndpoints.OPENAPI_PATH);
    ApiResponse.ofProblem(Problem.of(code, detail)).writeTo(context.response());
  }
}
