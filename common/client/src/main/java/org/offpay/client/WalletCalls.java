package org.offpay.client;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Endpoint;
import org.offpay.api.Parameter;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.DeclinePage;
import org.offpay.api.wallet.DeclineRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.protocol.BankId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.sync.SyncLoad;

/**
 * Builds and signs one wallet's calls. {@link WalletClient} adds recovery from a wrong clock.
 *
 * <p>A write takes a {@code requestSequence} above the wallet's previous one, starting at 1 for
 * each key. Repeating the latest sequence with the same arguments repeats its answer, so a wallet
 * stores both before it sends.
 *
 * @param bankTimeMillis the current time, within 5 minutes of the bank's
 */
public record WalletCalls(BankId bankId, WalletId wallet, SigningKey key, long bankTimeMillis) {
  public ApiCall<Balance> getBalance(Consistency consistency) {
    return signCall(
        startCall(PublicEndpoints.GET_BALANCE).with(Parameter.CONSISTENCY, consistency).build(), 0);
  }

  public ApiCall<IssuedAllowance> issueAllowance(AllowanceRequest request, long requestSequence) {
    return signCall(startCall(PublicEndpoints.ISSUE_ALLOWANCE).build(request), requestSequence);
  }

  /** Returns {@link #issueAllowance} in the form that a sync request carries. */
  public SyncLoad createSyncLoad(AllowanceRequest request, long requestSequence) {
    ApiCall<IssuedAllowance> call = issueAllowance(request, requestSequence);
    return new SyncLoad(
        WalletAuthorization.parseHeader(requireNonNull(call.headers().get("Authorization"))),
        WalletAuthorization.parseHint(call.headers().get(WalletAuthorization.HINT_HEADER)),
        call.body());
  }

  /** Lists the unretired allowances whose serial range ends at or after {@code fromSerial}. */
  public ApiCall<AllowancePage> listAllowances(long fromSerial) {
    return signCall(
        startCall(PublicEndpoints.LIST_ALLOWANCES).with(Parameter.FROM_SERIAL, fromSerial).build(),
        0);
  }

  /** Gets an allowance and its sealing tickets under the bank's current keys. */
  public ApiCall<IssuedAllowance> getAllowance(long firstSerial) {
    return signCall(
        startCall(PublicEndpoints.GET_ALLOWANCE).with(Parameter.FIRST_SERIAL, firstSerial).build(),
        0);
  }

  public ApiCall<PayeeIdentity> getPayeeCertificate() {
    return signCall(startCall(PublicEndpoints.GET_PAYEE_CERTIFICATE).build(), 0);
  }

  public ApiCall<StatementPage> getStatement(@Nullable Cursor cursor, int limit) {
    return getStatement(StatementQuery.of(cursor, limit));
  }

  public ApiCall<StatementPage> getStatement(StatementQuery query) {
    return signCall(startCall(PublicEndpoints.GET_STATEMENT).withStatementQuery(query).build(), 0);
  }

  public ApiCall<RefundResult> refundPayment(RefundRequest request, long requestSequence) {
    return signCall(startCall(PublicEndpoints.REFUND).build(request), requestSequence);
  }

  public ApiCall<Decline> reportDecline(DeclineRequest request) {
    return signCall(startCall(PublicEndpoints.REPORT_DECLINE).build(request), 0);
  }

  public ApiCall<DeclinePage> listDeclines() {
    return signCall(startCall(PublicEndpoints.LIST_DECLINES).build(), 0);
  }

  /** Returns {@code call} with this wallet's signature; {@code requestSequence} is 0 for a read. */
  public <R> ApiCall<R> signCall(ApiCall<R> call, long requestSequence) {
    long expiresAtMillis = bankTimeMillis + PublicEndpoints.MAX_REQUEST_LIFETIME_MILLIS / 2;
    HttpCall signedParts = new HttpCall(call.method(), call.target(), call.body());
    Map<String, String> headers =
        WalletAuthorization.createHeaders(
            bankId, wallet, key, signedParts, expiresAtMillis, requestSequence);
    ApiCall<R> signedCall = call;
    for (Map.Entry<String, String> header : headers.entrySet()) {
      signedCall = signedCall.withHeader(header.getKey(), header.getValue());
    }
    return signedCall;
  }

  private <Q, R> CallBuilder<Q, R> startCall(Endpoint<Q, R> endpoint) {
    return CallBuilder.of(endpoint).with(Parameter.WALLET, wallet);
  }
}
