package org.offpay.gateway.banking;

import static java.util.Objects.requireNonNullElse;
import static org.offpay.ledgerclient.Consistency.AVAILABLE;
import static org.offpay.ledgerclient.Consistency.CONSISTENT;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.ledgerclient.WalletBalance;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;

/** Registers, reads and authenticates wallets. */
public final class Wallets {
  private final BankContext bank;

  Wallets(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<RegisteredWallet> registerWallet(Registration registration) {
    return bank.ledger()
        .registerWallet(
            registration.externalReference(),
            requireNonNullElse(registration.displayName(), ""),
            encodeKey(registration.publicKey()))
        .thenApply(
            result ->
                new RegisteredWallet(
                    result.wallet(), issueAddress(result.wallet()), result.repeated()));
  }

  public CompletableFuture<WalletDetails> findWallet(
      String externalReference, Consistency consistency) {
    return bank.ledger()
        .findRegistration(externalReference)
        .thenCompose(wallet -> readWallet(wallet, consistency));
  }

  public CompletableFuture<WalletDetails> readWallet(WalletId wallet, Consistency consistency) {
    return readBalance(wallet, consistency).thenApply(read -> describeWallet(wallet, read));
  }

  /** Works while other shards are down, because it locks out a stolen phone. */
  @SuppressWarnings("NullAway") // javac 17 drops @Nullable from an array in a compact constructor.
  public CompletableFuture<WalletDetails> replaceKey(WalletId wallet, KeyReplacement replacement) {
    return bank.ledger()
        .callHomeShard(
            wallet,
            new ReplaceKey(
                wallet, replacement.expectedKeyVersion(), encodeKey(replacement.publicKey())))
        .thenCompose(profile -> readWallet(wallet, Consistency.AVAILABLE));
  }

  /** Reads a wallet from its home shard alone. */
  public CompletableFuture<WalletState> readState(WalletId wallet) {
    return bank.ledger().callHomeShard(wallet, new ReadWallet(wallet));
  }

  public CompletableFuture<AuthenticatedWallet> authenticate(SignedRequest request) {
    return request
        .hideUnknownWallet(readState(request.claims().wallet()))
        .thenApply(request::authenticate);
  }

  public CompletableFuture<Balance> readOwnBalance(SignedRequest request, Consistency consistency) {
    return request
        .hideUnknownWallet(readBalance(request.claims().wallet(), consistency))
        .thenApply(read -> describeBalance(request.authenticate(read.state()).getWallet(), read));
  }

  private CompletableFuture<WalletBalance> readBalance(WalletId wallet, Consistency consistency) {
    return bank.ledger()
        .readBalance(wallet, consistency == Consistency.STRONG ? CONSISTENT : AVAILABLE);
  }

  private WalletDetails describeWallet(WalletId wallet, WalletBalance read) {
    WalletProfile profile = read.state().profile();
    byte[] publicKey = profile.publicKey();
    return new WalletDetails(
        wallet,
        profile.externalReference(),
        profile.displayName(),
        issueAddress(wallet),
        AccountStatus.valueOf(profile.status().name()),
        publicKey == null ? null : new WalletKey(publicKey),
        profile.keyVersion(),
        describeBalance(wallet, read));
  }

  private static Balance describeBalance(WalletId wallet, WalletBalance read) {
    WalletState state = read.state();
    return new Balance(
        wallet,
        read.balance(),
        state.escrow(),
        read.isLowerBound(),
        state.requestSequence(),
        state.timeMillis());
  }

  private PayeeAddress issueAddress(WalletId wallet) {
    return bank.getKeys().getAddressKey().issueAddress(wallet);
  }

  private static byte @Nullable [] encodeKey(@Nullable WalletKey key) {
    return key == null ? null : key.toBytes();
  }
}
