package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.transport.Futures;

/** A request whose signature matches the key in {@code claims}. Whose key that is remains open. */
public record SignedRequest(WalletAuthorization claims, HttpCall call) {
  boolean hasPrimaryKey(WalletProfile profile) {
    return Arrays.equals(profile.publicKey(), claims.key().toBytes());
  }

  AuthenticatedWallet authenticate(WalletState state, @Nullable DeviceRecord device) {
    checkSigner(state.profile(), device, state.timeMillis());
    return new AuthenticatedWallet(this, state, device);
  }

  /** Checks the key and the expiry. {@code device} is the wallet's device with that key, if any. */
  void checkSigner(WalletProfile profile, @Nullable DeviceRecord device, long bankTimeMillis) {
    if (device != null && device.revoked()) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED, "device " + device.name() + " has been revoked");
    }
    if (device == null && !hasPrimaryKey(profile)) {
      throw createKeyMismatch();
    }
    long expiresAtMillis = claims.expiresAtMillis();
    if (expiresAtMillis < bankTimeMillis
        || expiresAtMillis > bankTimeMillis + PublicEndpoints.MAX_REQUEST_LIFETIME_MILLIS) {
      String detail =
          "expires_at %d must be within %d ms after the bank's time %d"
              .formatted(
                  expiresAtMillis, PublicEndpoints.MAX_REQUEST_LIFETIME_MILLIS, bankTimeMillis);
      throw new ApiException(
          Problem.of(ErrorCode.REQUEST_EXPIRED, detail).withBankTime(bankTimeMillis));
    }
  }

  /** Makes an unknown wallet fail as a wrong key does, so that nobody can probe for wallet ids. */
  <T> CompletableFuture<T> hideUnknownWallet(CompletableFuture<T> read) {
    return Futures.recoverRefusal(
        read, RefusalCode.UNKNOWN_WALLET, () -> failedFuture(createKeyMismatch()));
  }

  private ApiException createKeyMismatch() {
    return new ApiException(
        ErrorCode.UNAUTHENTICATED,
        "the request's key is not the current key of wallet " + claims.wallet());
  }
}
