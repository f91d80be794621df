package org.offpay.banking;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.bank.EnrolmentCodeRequest;
import org.offpay.api.wallet.EnrolmentRequest;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.EnrolKey;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.transport.Futures;

/** Binds a phone's key to a wallet, and certifies that key to payers. */
public final class Enrolments {
  private final BankContext bank;
  private final WalletService wallets;
  private final WalletDevices devices;

  Enrolments(BankContext bank, WalletService wallets, WalletDevices devices) {
    this.bank = bank;
    this.wallets = wallets;
    this.devices = devices;
  }

  public CompletableFuture<EnrolmentCode> createCode(
      String walletReference, EnrolmentCodeRequest request) {
    return bank.ledger()
        .findRegistration(walletReference)
        .thenCompose(wallet -> createCode(wallet, request));
  }

  public CompletableFuture<EnrolmentCode> createCode(
      WalletId wallet, EnrolmentCodeRequest request) {
    long lifetimeMillis =
        requireNonNullElse(request.lifetimeMillis(), EnrolmentCodeRequest.DEFAULT_LIFETIME_MILLIS);
    return wallets
        .readState(wallet)
        .thenCompose(state -> requireKeyless(wallet, state, request.deviceName()))
        .thenApply(
            state -> {
              EnrolmentGrant grant =
                  new EnrolmentGrant(
                      wallet,
                      state.profile().keyVersion(),
                      state.timeMillis() + lifetimeMillis,
                      request.deviceName());
              return new EnrolmentCode(
                  wallet,
                  grant.formatCode(bank.getKeys().getEnrolmentKey()),
                  grant.expiresAtMillis());
            });
  }

  public CompletableFuture<PayeeIdentity> enrolWallet(EnrolmentRequest request) {
    Supplier<EnrolmentGrant> parser =
        () -> EnrolmentGrant.parseCode(request.code(), bank.getKeys().getAcceptedEnrolmentKeys());
    // The code may be under a key that this gateway has missed.
    return Futures.captureError(() -> completedFuture(parser.get()))
        .exceptionallyCompose(
            error -> bank.getKeyWatcher().refresh().thenApply(latest -> parser.get()))
        .thenCompose(grant -> redeemGrant(grant, request));
  }

  private CompletableFuture<PayeeIdentity> redeemGrant(
      EnrolmentGrant grant, EnrolmentRequest request) {
    WalletId wallet = grant.wallet();
    EnrolKey command =
        new EnrolKey(
            wallet,
            grant.keyVersion(),
            grant.deviceName(),
            request.publicKey().toBytes(),
            grant.expiresAtMillis());
    return bank.ledger()
        .callHomeShard(wallet, command)
        .thenApplyAsync(
            enrolled -> certifyPayee(wallet, enrolled.profile(), enrolled.device()),
            bank.workers());
  }

  /** Signs a certificate for the key of {@code device}, or for the primary key if that is null. */
  public PayeeIdentity certifyPayee(
      WalletId wallet, WalletProfile profile, @Nullable DeviceRecord device) {
    String name = DisplayNames.sanitize(profile.displayName());
    OnlineKeys keys = bank.getKeys();
    PayeeCertificate certificate =
        keys.getSigner()
            .signPayeeCertificate(
                keys.getAddressKey().issueAddress(wallet),
                new WalletKey(
                    requireNonNull(device == null ? profile.publicKey() : device.publicKey())),
                name);
    return new PayeeIdentity(
        wallet, name, certificate, device == null ? null : WalletDevices.describeDevice(device));
  }

  /**
   * Returns the version of the certificate that {@link #certifyPayee} would sign for {@code key}.
   */
  long computeIdentityVersion(WalletId wallet, WalletProfile profile, WalletKey key) {
    OnlineKeys keys = bank.getKeys();
    return WalletVersions.computeDigest(
        PayeeCertificate.encodeBody(
            keys.getAddressKey().issueAddress(wallet),
            key,
            DisplayNames.sanitize(profile.displayName()),
            keys.getSigner().keyId()));
  }

  /** Redeeming a code for a wallet that has a key would lock out that key without notice. */
  private CompletableFuture<WalletState> requireKeyless(
      WalletId wallet, WalletState state, @Nullable String deviceName) {
    if (deviceName != null) {
      return devices
          .readDevice(wallet, deviceName)
          .thenApply(
              device -> {
                if (device.revoked() || device.publicKey() != null) {
                  throw new ApiException(
                      ErrorCode.ALREADY_ENROLLED,
                      "device "
                          + deviceName
                          + " has a key or is revoked; add a device with another name");
                }
                return state;
              });
    }
    if (state.profile().publicKey() != null) {
      throw new ApiException(
          ErrorCode.ALREADY_ENROLLED,
          "wallet "
              + wallet
              + " has a phone; add a device for a second phone, or replace the key to lock out the first");
    }
    return completedFuture(state);
  }
}
