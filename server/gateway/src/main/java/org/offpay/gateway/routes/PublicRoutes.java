package org.offpay.gateway.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.offpay.api.Parameter;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.banking.AuthenticatedWallet;
import org.offpay.banking.BankOperations;
import org.offpay.banking.SignedRequest;
import org.offpay.gateway.packets.RequestVerifier;

/** Binds {@link PublicEndpoints} to their operations. */
final class PublicRoutes {

  private PublicRoutes() {}

  static void addRoutes(RouteTable routes, BankOperations bank, RequestVerifier verifier) {
    routes.addRoute(
        PublicEndpoints.GET_KEYS, request -> completedFuture(bank.policies().getBankInfo()));
    routes.addRoute(
        PublicEndpoints.GET_DENY_LIST,
        request -> bank.denyLists().readUpdate(request.findParameter(Parameter.KNOWN_CHECKSUM)));
    routes.addRoute(
        PublicEndpoints.ENROL, request -> bank.enrolments().enrolWallet(request.parseBody()));
    routes.addRoute(
        PublicEndpoints.FILE_CLAIM, request -> bank.claims().fileClaim(request.parseBody()));
    // The balance read also returns the wallet's key, which saves this route a round trip.
    routes.addRoute(
        PublicEndpoints.GET_BALANCE,
        request ->
            request
                .verifySignature(bank.context(), verifier)
                .thenCompose(
                    signed -> bank.wallets().readOwnBalance(signed, request.getConsistency())));
    routes.addRoute(
        PublicEndpoints.ISSUE_ALLOWANCE,
        authenticate(
            bank,
            verifier,
            (request, caller) -> bank.allowances().issueAllowance(caller, request.parseBody())));
    routes.addRoute(
        PublicEndpoints.LIST_ALLOWANCES,
        authenticate(
            bank,
            verifier,
            (request, caller) ->
                caller.device() != null
                    ? completedFuture(new AllowancePage(List.of(), null))
                    : bank.allowances()
                        .listAllowances(caller.getWallet(), request.getFromSerial())));
    routes.addRoute(
        PublicEndpoints.GET_ALLOWANCE,
        authenticate(
            bank,
            verifier,
            (request, caller) ->
                bank.allowances()
                    .reissueAllowance(caller, request.requireParameter(Parameter.FIRST_SERIAL))));
    routes.addRoute(
        PublicEndpoints.GET_PAYEE_CERTIFICATE,
        authenticate(
            bank,
            verifier,
            (request, caller) ->
                completedFuture(
                    bank.enrolments()
                        .certifyPayee(
                            caller.getWallet(), caller.state().profile(), caller.device()))));
    routes.addRoute(
        PublicEndpoints.REFUND,
        request ->
            request
                .verifySignature(bank.context(), verifier)
                .thenCompose(signed -> refundPayment(bank, request, signed)));
    routes.addRoute(
        PublicEndpoints.REPORT_DECLINE,
        authenticate(
            bank,
            verifier,
            (request, caller) -> bank.refunds().reportDecline(caller, request.parseBody())));
    routes.addRoute(
        PublicEndpoints.LIST_DECLINES,
        authenticate(bank, verifier, (request, caller) -> bank.refunds().listDeclines(caller)));

    Function<ApiRequest<Void>, CompletableFuture<StatementPage>> readStatement =
        authenticate(
            bank,
            verifier,
            (request, caller) ->
                bank.statements().readOwnStatement(caller, request.getStatementQuery()));
    routes.addRoute(PublicEndpoints.GET_STATEMENT, readStatement);
    routes.addRoute(
        PublicEndpoints.GET_STATEMENT_CSV,
        readStatement,
        page -> CsvResponses.encodePage(page, bank.policies().getCachedPolicy().currency()));
  }

  private static CompletableFuture<RefundResult> refundPayment(
      BankOperations bank, ApiRequest<RefundRequest> request, SignedRequest signed) {
    Executor workers = bank.context().workers();
    return bank.wallets()
        .authenticate(signed)
        .thenComposeAsync(
            caller -> bank.refunds().refundPayment(caller, request.parseBody()), workers)
        .exceptionallyComposeAsync(
            error -> bank.refunds().holdIfRevoked(signed, request::parseBody, error), workers);
  }

  /** Runs {@code operation} on a worker once the request's key is known to be the wallet's. */
  private static <Q, R> Function<ApiRequest<Q>, CompletableFuture<R>> authenticate(
      BankOperations bank,
      RequestVerifier verifier,
      BiFunction<ApiRequest<Q>, AuthenticatedWallet, CompletableFuture<R>> operation) {
    return request ->
        request
            .verifySignature(bank.context(), verifier)
            .thenCompose(bank.wallets()::authenticate)
            .thenComposeAsync(caller -> operation.apply(request, caller), bank.context().workers());
  }
}
