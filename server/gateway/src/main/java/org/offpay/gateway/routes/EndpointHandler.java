package org.offpay.gateway.routes;

import java.math.BigInteger;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.offpay.api.Access;
import org.offpay.api.ApiException;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.Parameter;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.http.RequestHandler;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.http.ServerResponse;

/** Authorizes and answers the requests of one endpoint. */
final class EndpointHandler<Q> implements RequestHandler {
  private final Endpoint<Q, ?> endpoint;
  private final BiFunction<ApiRequest<Q>, Executor, CompletableFuture<ServerResponse>> operation;
  private final TlsCredentials tls;
  private final Function<Set<BigInteger>, CompletableFuture<?>> callerCheck;
  private final boolean isPaged;

  private record Caller(String name, Set<BigInteger> revocationNumbers) {
    static final Caller ANONYMOUS = new Caller("", Set.of());
  }

  EndpointHandler(
      Endpoint<Q, ?> endpoint,
      BiFunction<ApiRequest<Q>, Executor, CompletableFuture<ServerResponse>> operation,
      TlsCredentials tls,
      Function<Set<BigInteger>, CompletableFuture<?>> callerCheck) {
    this.callerCheck = callerCheck;
    this.endpoint = endpoint;
    this.operation = operation;
    this.tls = tls;
    isPaged = endpoint.parameters().contains(Parameter.LIMIT);
  }

  @Override
  public WorkClass getWorkClass() {
    return endpoint.access().isBankListener() ? WorkClass.BANK : WorkClass.READ;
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
    Caller caller = identifyCaller(serverRequest);
    ApiRequest<Q> request = ApiRequest.read(endpoint, caller.name(), serverRequest);
    if (isPaged) {
      serverRequest.reserveBytes(ByteBudget.estimatePageBytes(request.getLimit()));
    }
    callerCheck
        .apply(caller.revocationNumbers())
        .thenCompose(unused -> operation.apply(request, serverRequest.getEventLoop()))
        .exceptionally(error -> ServerResponse.ofProblem(ErrorMapping.toProblem(error)))
        .thenAccept(serverRequest::sendResponse);
  }

  private Caller identifyCaller(ServerRequest request) {
    if (!endpoint.access().isBankListener()) {
      return Caller.ANONYMOUS;
    }
    try {
      X509Certificate certificate =
          (X509Certificate) request.getTlsSession().getPeerCertificates()[0];
      Identity identity = Identity.fromCertificate(certificate);
      return new Caller(
          identity.name(),
          TlsCredentials.getRevocationNumbers(certificate.getSerialNumber(), identity));
    } catch (SSLException | CertificateException e) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "client certificate: " + e.getMessage());
    }
  }
}
