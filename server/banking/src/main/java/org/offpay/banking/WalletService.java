package org.offpay.banking;

import static java.util.Objects.requireNonNullElse;
import static org.offpay.ledgerclient.ReadConsistency.AVAILABLE;
import static org.offpay.ledgerclient.ReadConsistency.CONSISTENT;

import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.StatusReason;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.ReplaceKeyByReference;
import org.offpay.ledger.api.query.FindDevice;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledger.api.query.ReadFormerKey;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadStatusCause;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.ledgerclient.ReadConsistency;
import org.offpay.ledgerclient.WalletBalance;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.transport.Futures;

/** Registers, reads and authenticates wallets. */
public final class WalletService {
  private final BankContext bank;
  private final Set<Integer> shardsWithUnloading = ConcurrentHashMap.newKeySet();

  WalletService(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<RegisteredWallet> registerWallet(
      Registration registration, Attribution attribution) {
    return bank.ledger()
        .registerWallet(
            registration.externalReference(),
            requireNonNullElse(registration.displayName(), ""),
            encodeKey(registration.publicKey()),
            registration.formerWallet(),
            attribution)
        .thenCompose(
            result ->
                bank.markNoEarlyWrites(result.wallet(), registration.externalReference())
                    .thenApply(done -> result))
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
    return bank.ledger()
        .readBalance(wallet, toReadConsistency(consistency))
        .thenCompose(
            read ->
                readStatusReason(wallet, read.state().profile().status())
                    .thenCombine(
                        readKeyVersionFloor(wallet),
                        (reason, floor) ->
                            describeWallet(wallet, read, reason.orElse(null), floor)));
  }

  /** A replacement of the version that the bank reads must outrank the repeated lost ones. */
  private CompletableFuture<Integer> readKeyVersionFloor(WalletId wallet) {
    if (!bank.isRestored()) {
      return CompletableFuture.completedFuture(0);
    }
    return bank.ledger()
        .callHomeShard(wallet, new ReadRestoreStatus())
        .thenApply(ReadRestoreStatus.Result::versionFloorMillis)
        .thenApply(millis -> millis == 0 ? 0 : KeyReplacement.computeVersionFloor(millis));
  }

  /** Works while other shards are down, because it locks out a stolen phone. */
  @SuppressWarnings("NullAway") // javac 17 drops @Nullable from an array in a compact constructor.
  public CompletableFuture<WalletDetails> replaceKey(
      WalletId wallet, KeyReplacement replacement, Attribution attribution) {
    ReplaceKey command =
        new ReplaceKey(
            wallet, replacement.expectedKeyVersion(), encodeKey(replacement.publicKey()));
    String reference = replacement.externalReference();
    CompletableFuture<Done> attempt =
        bank.ledger()
            .writeToHomeShard(
                wallet,
                Attributed.wrap(
                    reference == null ? command : new ReplaceKeyByReference(command, reference),
                    attribution))
            .thenApply(profile -> new Done());
    return attempt
        .exceptionallyCompose(
            error -> {
              Reply.Refusal refusal = FinalRefusals.requireRefusal(error);
              return refusal.code() != RefusalCode.STALE_KEY_VERSION
                      || refusal.message().contains(ReplaceKey.FINAL_REFUSAL_INFIX)
                  ? attempt
                  : checkWasApplied(command)
                      .thenCompose(
                          wasApplied ->
                              wasApplied ? CompletableFuture.completedFuture(new Done()) : attempt);
            })
        .thenCompose(done -> readWallet(wallet, Consistency.AVAILABLE));
  }

  /** Recognizes the retry of a replacement after which the key has changed again. */
  private CompletableFuture<Boolean> checkWasApplied(ReplaceKey command) {
    return Futures.recoverRefusal(
        bank.ledger()
            .callHomeShard(
                command.wallet(),
                new ReadFormerKey(command.wallet(), command.expectedKeyVersion() + 1))
            .thenApply(former -> Arrays.equals(former.publicKey(), command.publicKey())),
        RefusalCode.NOT_FOUND,
        () -> CompletableFuture.completedFuture(false));
  }

  /** Reads a wallet from its home shard alone. */
  public CompletableFuture<WalletState> readState(WalletId wallet) {
    return bank.ledger().callHomeShard(wallet, new ReadWallet(wallet));
  }

  public CompletableFuture<AuthenticatedWallet> authenticate(SignedRequest request) {
    return request
        .hideUnknownWallet(readState(request.claims().wallet()))
        .thenCompose(state -> authenticate(request, state));
  }

  private CompletableFuture<AuthenticatedWallet> authenticate(
      SignedRequest request, WalletState state) {
    Supplier<CompletableFuture<AuthenticatedWallet>> withoutDevice =
        () -> CompletableFuture.completedFuture(request.authenticate(state, null));
    if (request.hasPrimaryKey(state.profile())) {
      return withoutDevice.get();
    }
    WalletId wallet = request.claims().wallet();
    return Futures.recoverRefusal(
        bank.ledger()
            .callHomeShard(wallet, new FindDevice(wallet, request.claims().key().toBytes()))
            .thenApply(device -> request.authenticate(state, device)),
        RefusalCode.NOT_FOUND,
        withoutDevice);
  }

  public CompletableFuture<Balance> readOwnBalance(SignedRequest request, Consistency consistency) {
    return readOwnBalance(request, toReadConsistency(consistency));
  }

  CompletableFuture<Balance> readOwnBalance(SignedRequest request, ReadConsistency consistency) {
    return request
        .hideUnknownWallet(bank.ledger().readBalance(request.claims().wallet(), consistency))
        .thenCompose(
            read ->
                authenticate(request, read.state())
                    .thenCompose(caller -> checkUnloading(caller.getWallet().shard()))
                    .thenApply(
                        mayUnload -> describeBalance(request.claims().wallet(), read, mayUnload)));
  }

  /**
   * Before format 3 a shard takes a large unload for an overspend, and its node may lack the query.
   */
  private CompletableFuture<Boolean> checkUnloading(int shard) {
    if (shardsWithUnloading.contains(shard)) {
      return CompletableFuture.completedFuture(true);
    }
    return bank.ledger()
        .callShard(shard, new ReadEntryFormat())
        .handle(
            (format, error) -> {
              if (error == null && format >= EntryFormat.V3) {
                shardsWithUnloading.add(shard);
              }
              return shardsWithUnloading.contains(shard);
            });
  }

  private static ReadConsistency toReadConsistency(Consistency consistency) {
    return consistency == Consistency.STRONG ? CONSISTENT : AVAILABLE;
  }

  private CompletableFuture<Optional<StatusReason>> readStatusReason(
      WalletId wallet, WalletStatus status) {
    CompletableFuture<Optional<StatusReason>> none =
        CompletableFuture.completedFuture(Optional.empty());
    if (status == WalletStatus.ACTIVE) {
      return none;
    }
    return Futures.recoverRefusal(
        bank.ledger()
            .callHomeShard(wallet, new ReadStatusCause(wallet))
            .thenApply(cause -> describeCause(cause, status)),
        RefusalCode.NOT_FOUND,
        () -> none);
  }

  /** Returns nothing if the status changed between the two reads. */
  private static Optional<StatusReason> describeCause(StatusCause cause, WalletStatus status) {
    return cause.status() == status
        ? Optional.of(
            new StatusReason(cause.timeMillis(), cause.fraud(), cause.externalReference()))
        : Optional.empty();
  }

  private WalletDetails describeWallet(
      WalletId wallet, WalletBalance read, @Nullable StatusReason reason, int keyVersionFloor) {
    WalletProfile profile = read.state().profile();
    byte[] publicKey = profile.publicKey();
    return new WalletDetails(
        wallet,
        profile.externalReference(),
        DisplayNames.sanitize(profile.displayName()),
        issueAddress(wallet),
        AccountStatus.valueOf(profile.status().name()),
        publicKey == null ? null : new WalletKey(publicKey),
        Math.max(profile.keyVersion(), keyVersionFloor),
        describeBalance(wallet, read, null),
        reason);
  }

  private static Balance describeBalance(
      WalletId wallet, WalletBalance read, @Nullable Boolean mayUnload) {
    WalletState state = read.state();
    return new Balance(
        wallet,
        read.balance(),
        state.escrow(),
        read.isLowerBound(),
        state.requestSequence(),
        state.timeMillis(),
        mayUnload,
        state.profile().status() == WalletStatus.FROZEN ? Boolean.TRUE : null);
  }

  private PayeeAddress issueAddress(WalletId wallet) {
    return bank.getKeys().getAddressKey().issueAddress(wallet);
  }

  static byte @Nullable [] encodeKey(@Nullable WalletKey key) {
    return key == null ? null : key.toBytes();
  }
}
