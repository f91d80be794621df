package org.offpay.gateway.routes;

import io.netty.handler.codec.http.HttpHeaderNames;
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
import org.offpay.api.BankEndpoints;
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
import org.offpay.ledger.api.Attribution;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes and answers the requests of one endpoint. */
final class EndpointHandler<Q> implements RequestHandler {
  private static final Logger logger = LoggerFactory.getLogger(EndpointHandler.class);

  /** The bank's writes that can have no event to hold their actor and reason. */
  private static final Set<Endpoint<?, ?>> LOGGED_WRITES =
      Set.of(
          BankEndpoints.CREATE_ENROLMENT_CODE,
          BankEndpoints.CREATE_ENROLMENT_CODES,
          BankEndpoints.UPDATE_POLICY,
          BankEndpoints.SET_FEED_SETTINGS,
          BankEndpoints.REMOVE_CONSUMER,
          BankEndpoints.DECIDE_OPEN_WRITE,
          BankEndpoints.DECIDE_APPROVALS,
          BankEndpoints.CONFIRM_REPEATED_PAYOUTS,
          BankEndpoints.CLOSE_DAY);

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

  /** Returns whether a client certificate with {@code role} gives {@code access}. */
  static boolean isPermitted(Role role, Access access) {
    return switch (access) {
      case PUBLIC, WALLET -> false;
      case AUDITOR -> role.isClient();
      case SUPPORT -> role == Role.OPERATOR || role == Role.SUPPORT;
      case FUNDING -> role == Role.OPERATOR || role == Role.FUNDING;
      case FRAUD -> role == Role.OPERATOR || role == Role.FRAUD;
      case OPERATOR -> role == Role.OPERATOR;
    };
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
    // A browser sends its client certificate with any page's POST, without a preflight request.
    if (request.getHeader(HttpHeaderNames.ORIGIN) != null) {
      throw new ApiException(
          ErrorCode.FORBIDDEN, "the bank API refuses requests that have an Origin header");
    }
    Identity caller;
    try {
      caller = tls.authenticatePeer(request.getTlsSession());
    } catch (SSLException e) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, "client certificate: " + e.getMessage());
    }
    if (!isPermitted(caller.role(), endpoint.access())) {
      throw new ApiException(ErrorCode.FORBIDDEN, caller + " may not call " + endpoint);
    }
  }

  @Override
  public void handleRequest(ServerRequest serverRequest) {
    Caller caller = identifyCaller(serverRequest);
    ApiRequest<Q> request = ApiRequest.read(endpoint, caller.name(), serverRequest);
    if (endpoint.access().isBankWrite()) {
      Attribution attribution = request.getAttribution();
      if (LOGGED_WRITES.contains(endpoint)) {
        logger.info(
            "{} requests {} {} with reason '{}'",
            attribution.actor(),
            request.call().method(),
            request.call().target().split("\\?", 2)[0],
            attribution.reason());
      }
    }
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
