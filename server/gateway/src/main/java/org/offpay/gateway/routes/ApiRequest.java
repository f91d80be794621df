package org.offpay.gateway.routes;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.Endpoint;
import org.offpay.api.ErrorCode;
import org.offpay.api.Parameter;
import org.offpay.api.Validation;
import org.offpay.api.history.StatementOrder;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.Consistency;
import org.offpay.banking.BankContext;
import org.offpay.banking.PageRange;
import org.offpay.banking.SignedRequest;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.packets.RequestVerifier;
import org.offpay.ledger.api.Attribution;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;

/**
 * A request to one endpoint, with its declared parameters.
 *
 * @param actor the name in the client's certificate; empty on the public listener
 */
record ApiRequest<Q>(
    Endpoint<Q, ?> endpoint,
    String actor,
    HttpCall call,
    Map<String, String> parameters,
    @Nullable String authorization,
    ParityHint signatureHint) {
  private static final long DEFAULT_LIMIT = 100;

  static <Q> ApiRequest<Q> read(Endpoint<Q, ?> endpoint, String actor, ServerRequest request) {
    Map<String, String> parameters = new HashMap<>(request.getPathParameters());
    for (Map.Entry<String, List<String>> entry : request.parseQuery().entrySet()) {
      String name = entry.getKey();
      boolean isDeclared =
          endpoint.parameters().stream().anyMatch(declared -> declared.name().equals(name));
      if (!isDeclared
          || entry.getValue().size() > 1
          || parameters.put(name, entry.getValue().get(0)) != null) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST,
            "parameter '"
                + Validation.abbreviate(name)
                + (isDeclared ? "' is repeated" : "' is unknown"));
      }
    }
    HttpCall call = new HttpCall(request.getMethod(), request.getTarget(), request.takeBody());
    return new ApiRequest<>(
        endpoint,
        actor,
        call,
        parameters,
        request.getHeader(HttpHeaderNames.AUTHORIZATION),
        WalletAuthorization.parseHint(request.getHeader(WalletAuthorization.HINT_HEADER)));
  }

  Q parseBody() {
    return ApiJson.readRequest(call.body(), endpoint.requestType());
  }

  <T> Optional<T> findParameter(Parameter<T> parameter) {
    return Optional.ofNullable(parameters.get(parameter.name())).map(parameter::parseValue);
  }

  <T> T requireParameter(Parameter<T> parameter) {
    return findParameter(parameter)
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.INVALID_REQUEST, "parameter " + parameter.name() + " is required"));
  }

  Attribution getAttribution() {
    return new Attribution(actor, findParameter(Parameter.REASON).orElse(""));
  }

  WalletId getWallet() {
    return requireParameter(Parameter.WALLET);
  }

  Consistency getConsistency() {
    return findParameter(Parameter.CONSISTENCY).orElse(Consistency.STRONG);
  }

  WalletId getFromWallet() {
    return findParameter(Parameter.FROM_WALLET).orElse(new WalletId(0));
  }

  long getFromSerial() {
    return findParameter(Parameter.FROM_SERIAL).orElse(0L);
  }

  int getLimit() {
    return findParameter(Parameter.LIMIT).orElse(DEFAULT_LIMIT).intValue();
  }

  PageRange getPageRange() {
    return new PageRange(
        findParameter(Parameter.CURSOR).orElse(null),
        findParameter(Parameter.UNTIL).orElse(null),
        getLimit());
  }

  StatementQuery getStatementQuery() {
    Long fromMillis = findParameter(Parameter.FROM_MILLIS).orElse(null);
    Long toMillis = findParameter(Parameter.TO_MILLIS).orElse(null);
    if (fromMillis != null && toMillis != null && fromMillis > toMillis) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "from_millis " + fromMillis + " is after to_millis " + toMillis);
    }
    PageRange range = getPageRange();
    return new StatementQuery(
        range.cursor(),
        range.until(),
        range.limit(),
        fromMillis,
        toMillis,
        findParameter(Parameter.ORDER).orElse(StatementOrder.OLDEST_FIRST),
        findParameter(Parameter.DEVICE_ID).orElse(null),
        findParameter(Parameter.SIGNED_PAYMENTS).orElse(false),
        findParameter(Parameter.PAYMENT_ID).orElse(null),
        getConsistency());
  }

  /** Verifies that the key in the header signed this request for the wallet in the path. */
  CompletableFuture<SignedRequest> verifySignature(BankContext bank, RequestVerifier verifier) {
    WalletAuthorization claims;
    try {
      claims =
          WalletAuthorization.parseHeader(
              Validation.require("the Authorization header", authorization));
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.UNAUTHENTICATED, String.valueOf(e.getMessage()));
    }
    if (!claims.wallet().equals(getWallet())) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "wallet " + claims.wallet() + " has no access to wallet " + getWallet());
    }
    return verifier
        .verifySignature(
            claims.key().toBytes(),
            claims.encodeSignedMessage(bank.getKeys().getBankId(), call),
            new SignatureWithHint(claims.signature().toBytes(), signatureHint))
        .thenApply(isValid -> requireValidSignature(claims, isValid));
  }

  private SignedRequest requireValidSignature(WalletAuthorization claims, boolean isValid) {
    if (!isValid) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED,
          "the signature does not match the bank id, method, target and body");
    }
    return new SignedRequest(claims, call);
  }
}
