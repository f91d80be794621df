package org.offpay.gateway.banking;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.bank.EnrolmentCodeRequest;
import org.offpay.api.wallet.EnrolmentRequest;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.transport.Futures;

/** Binds a phone's key to a wallet, and certifies that key to payers. */
public final class Enrolments {
  private final BankContext bank;
  private final Wallets wallets;

  Enrolments(BankContext bank, Wallets wallets) {
    this.bank = bank;
    this.wallets = wallets;
  }

  public CompletableFuture<EnrolmentCode> createCode(
      WalletId wallet, EnrolmentCodeRequest request) {
    long lifetimeMillis =
        requireNonNullElse(request.lifetimeMillis(), EnrolmentCodeRequest.DEFAULT_LIFETIME_MILLIS);
    return wallets
        .readState(wallet)
        .thenApply(
            state -> {
              EnrolmentGrant grant =
                  new EnrolmentGrant(
                      wallet, state.profile().keyVersion(), state.timeMillis() + lifetimeMillis);
              return new EnrolmentCode(
                  wallet,
                  grant.formatCode(bank.getKeys().getEnrolmentKey()),
                  grant.expiresAtMillis());
            });
  }

  public CompletableFuture<PayeeIdentity> enrolWallet(EnrolmentRequest request) {
    EnrolmentGrant grant =
        EnrolmentGrant.parseCode(request.code(), bank.getKeys().getAcceptedEnrolmentKeys());
    return wallets
        .readState(grant.wallet())
        .thenCompose(state -> redeemGrant(grant, request.publicKey().toBytes(), state))
        .thenApplyAsync(profile -> certifyPayee(grant.wallet(), profile), bank.workers());
  }

  /** Signs a certificate for a wallet that has a key. */
  public PayeeIdentity certifyPayee(WalletId wallet, WalletProfile profile) {
    OnlineKeys keys = bank.getKeys();
    PayeeCertificate certificate =
        keys.getSigner()
            .signPayeeCertificate(
                keys.getAddressKey().issueAddress(wallet),
                new WalletKey(requireNonNull(profile.publicKey())),
                profile.displayName());
    return new PayeeIdentity(wallet, profile.displayName(), certificate);
  }

  private CompletableFuture<WalletProfile> redeemGrant(
      EnrolmentGrant grant, byte[] publicKey, WalletState state) {
    WalletProfile profile = state.profile();
    boolean isRetry =
        profile.keyVersion() == grant.keyVersion() + 1
            && Arrays.equals(profile.publicKey(), publicKey);
    if (isRetry) {
      return completedFuture(profile);
    }
    if (state.timeMillis() > grant.expiresAtMillis()) {
      return refuseCode("expired at " + Instant.ofEpochMilli(grant.expiresAtMillis()));
    }
    return Futures.recoverRefusal(
        bank.ledger()
            .callHomeShard(
                grant.wallet(), new ReplaceKey(grant.wallet(), grant.keyVersion(), publicKey)),
        RefusalCode.STALE_KEY_VERSION,
        () -> refuseCode("has been used, or the wallet's key has changed since it was issued"));
  }

  private static CompletableFuture<WalletProfile> refuseCode(String reason) {
    return failedFuture(
        new ApiException(ErrorCode.INVALID_ENROLMENT_CODE, "the enrolment code " + reason));
  }
}
