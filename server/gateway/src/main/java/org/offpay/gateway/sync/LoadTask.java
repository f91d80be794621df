package org.offpay.gateway.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.banking.AuthenticatedWallet;
import org.offpay.banking.BankOperations;
import org.offpay.banking.SignedRequest;
import org.offpay.gateway.packets.RequestVerifier;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.sync.SyncLoad;
import org.offpay.protocol.sync.SyncRequest;

/**
 * The load of one sync request. Any failure only leaves it unanswered: the phone then repeats it as
 * a separate call, which names the cause.
 *
 * @param caller is null if the load's signature or key is not the wallet's
 */
record LoadTask(
    BankOperations bank, SyncLoad load, CompletableFuture<@Nullable AuthenticatedWallet> caller) {
  /** Returns null unless {@code request} has a well-formed load. */
  static @Nullable LoadTask tryStart(
      BankOperations bank, RequestVerifier verifier, SyncRequest request) {
    SyncLoad load;
    try {
      load = request.findLoad();
    } catch (IllegalArgumentException e) {
      return null;
    }
    return load == null ? null : start(bank, verifier, load);
  }

  /** Starts to authenticate {@code load}, so that this shares a dispatch with the packets. */
  private static LoadTask start(BankOperations bank, RequestVerifier verifier, SyncLoad load) {
    WalletAuthorization claims = load.authorization();
    HttpCall call =
        new HttpCall(
            PublicEndpoints.ISSUE_ALLOWANCE.method(),
            PublicEndpoints.ISSUE_ALLOWANCE.path().replace("{wallet}", claims.wallet().toString()),
            load.body());
    CompletableFuture<@Nullable AuthenticatedWallet> none = completedFuture(null);
    return new LoadTask(
        bank,
        load,
        verifier
            .queueSignature(
                claims.key().toBytes(),
                claims.encodeSignedMessage(bank.context().getKeys().getBankId(), call),
                new SignatureWithHint(claims.signature().toBytes(), load.hint()))
            .thenCompose(
                isValid ->
                    isValid ? bank.wallets().authenticate(new SignedRequest(claims, call)) : none));
  }

  /** The result is null if the allowance was refused, or its outcome is unknown. */
  CompletableFuture<@Nullable IssuedAllowance> issueAllowance() {
    return caller
        .thenComposeAsync(
            wallet ->
                wallet == null
                    ? CompletableFuture.<@Nullable IssuedAllowance>completedFuture(null)
                    : bank.allowances()
                        .issueAllowance(
                            wallet, ApiJson.readRequest(load.body(), AllowanceRequest.class)),
            bank.context().workers())
        .handle((issued, error) -> issued);
  }

  long getSequence() {
    return load.authorization().requestSequence();
  }
}
