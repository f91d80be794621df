package org.offpay.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.ClosureRequest;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletClosure;
import org.offpay.api.bank.WalletSettings;
import org.offpay.api.policy.Guarantee;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.AmendWallet;
import org.offpay.ledger.api.command.Amendment;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.EraseRegistration;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadWalletSettings;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.ReadConsistency;
import org.offpay.ledgerclient.WalletBalance;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.transport.Futures;

/**
 * Amends, closes and erases wallets. A closure's sweep is an ordinary withdrawal, so it is
 * approved, audited and repeated after a restore like any other.
 */
public record AccountService(LedgerClient ledger, Policies policies, Transactions transactions) {
  public CompletableFuture<Transaction> amendWallet(
      AmendmentRequest request, Attribution attribution) {
    return applyAmendment(
        request.wallet(),
        request.walletReference(),
        new Amendment(
            request.externalReference(),
            request.displayName(),
            request.limitProfile(),
            null,
            false,
            requireNonNullElse(request.appliedAtMillis(), 0L)),
        attribution);
  }

  public CompletableFuture<Transaction> changeSalesBlock(
      WalletId wallet, SalesBlockChange change, Attribution attribution) {
    return applyAmendment(
        wallet,
        null,
        new Amendment(
            change.externalReference(),
            null,
            null,
            change.blocked(),
            false,
            requireNonNullElse(change.appliedAtMillis(), 0L)),
        attribution);
  }

  public CompletableFuture<WalletSettings> readSettings(WalletId wallet) {
    return ledger
        .callHomeShard(wallet, new ReadWalletSettings(wallet))
        .thenApply(
            stored -> {
              boolean isErased = stored.erasedAtMillis() != 0;
              return new WalletSettings(
                  wallet,
                  stored.limitProfile(),
                  stored.blocksSales(),
                  stored.closedAtMillis() == 0 ? null : stored.closedAtMillis(),
                  isErased ? stored.erasedAtMillis() : null,
                  isErased ? stored.retainsErasedEvents() : null);
            });
  }

  public CompletableFuture<WalletClosure> closeWallet(
      WalletId wallet, ClosureRequest request, Attribution attribution) {
    Guarantee guarantee = policies.getCachedPolicy().guarantee();
    if (guarantee != null && guarantee.wallet().equals(wallet)) {
      throw new ApiException(
          ErrorCode.POLICY_VIOLATION,
          "wallet " + wallet + " is the guarantee wallet, which cannot be replaced");
    }
    // The sweep has the request's own reference.
    String reference =
        "closure:"
            + HexFormat.of()
                .formatHex(
                    Sha256.computeDigest(request.externalReference().getBytes(UTF_8)),
                    0,
                    Long.BYTES);
    return applyAmendment(
            wallet, null, new Amendment(reference, null, null, null, true, 0), attribution)
        .thenCompose(closed -> selectSweepAmount(wallet, request))
        .thenCompose(
            amount ->
                amount == 0
                    ? completedFuture(Optional.<Transaction>empty())
                    : transactions
                        .withdrawFunds(
                            TransactionRequest.of(wallet, amount, request.externalReference()),
                            attribution)
                        .thenApply(Optional::of))
        .thenCompose(
            sweep ->
                readFunds(wallet)
                    .thenApply(
                        funds ->
                            new WalletClosure(
                                wallet,
                                funds.balance(),
                                funds.state().escrow(),
                                sweep.orElse(null))));
  }

  /**
   * A repetition completes an interrupted erasure. The profile goes last, since it names the
   * registration.
   */
  public CompletableFuture<WalletSettings> eraseWallet(WalletId wallet, Attribution attribution) {
    return readSettings(wallet)
        .thenCombine(readFunds(wallet), AccountService::requireErasable)
        .thenCompose(reference -> eraseRegistration(wallet, reference))
        .thenCompose(done -> eraseRows(wallet, 0, attribution))
        .thenCompose(done -> readSettings(wallet));
  }

  /** Exactly one of {@code wallet} and {@code walletReference} names the wallet. */
  CompletableFuture<Transaction> applyAmendment(
      @Nullable WalletId wallet,
      @Nullable String walletReference,
      Amendment amendment,
      Attribution attribution) {
    return transactions.decideWrite(
        amendment.describeWrite(wallet, walletReference),
        resolved ->
            ledger.callHomeShard(
                resolved, Attributed.wrap(new AmendWallet(resolved, amendment), attribution)),
        (resolved, refusal) ->
            new RecordRefusal.OfAmendment(new AmendWallet(resolved, amendment), refusal));
  }

  /** Returns 0 if nothing is to be swept now. */
  private CompletableFuture<Long> selectSweepAmount(WalletId wallet, ClosureRequest request) {
    if (request.amount() != null) {
      return completedFuture(request.amount());
    }
    // In this order, a concurrent attempt's sweep is found, or is still in the balance.
    return readFunds(wallet)
        .thenCompose(
            funds ->
                Futures.recoverRefusal(
                    transactions
                        .findTransaction(wallet, request.externalReference())
                        .thenApply(earlier -> Math.max(1, earlier.amount())),
                    RefusalCode.NOT_FOUND,
                    () ->
                        ledger
                            .callHomeShard(wallet, new ReadRestoreStatus())
                            .thenApply(
                                restore -> computeSweepAmount(funds, restore.isRecovering()))));
  }

  private static long computeSweepAmount(WalletBalance funds, boolean isRecovering) {
    if (funds.state().escrow() > 0 || funds.balance() == 0) {
      return 0;
    }
    if (isRecovering) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the wallet is closed, but its balance may include debits that the restore lost: name the amount to sweep");
    }
    if (funds.state().profile().status() == WalletStatus.FROZEN) {
      // The withdrawal's refusal would be final for the reference.
      throw new ApiException(
          ErrorCode.WALLET_FROZEN,
          "the wallet is closed, but frozen: activate it, then repeat this request");
    }
    return funds.balance();
  }

  /** Returns the wallet's external reference. */
  private static String requireErasable(WalletSettings settings, WalletBalance funds) {
    if (settings.closedAtMillis() == null || funds.balance() != 0 || funds.state().escrow() != 0) {
      throw new ApiException(
          ErrorCode.POLICY_VIOLATION,
          "wallet "
              + settings.wallet()
              + (settings.closedAtMillis() == null
                  ? " is not closed"
                  : " still holds money: repeat its closure"));
    }
    return funds.state().profile().externalReference();
  }

  private CompletableFuture<?> eraseRegistration(WalletId wallet, String reference) {
    int directoryShard = RegisterWallet.getDirectoryShard(wallet);
    if (!reference.equals(WalletProfile.formatErasedReference(wallet))) {
      return ledger.callShard(directoryShard, new EraseRegistration(wallet, reference));
    }
    // A restore can keep the erasure of the profile, and lose that on another shard.
    return directoryShard == wallet.shard()
        ? completedFuture(new Done())
        : searchAndEraseRegistration(wallet, "");
  }

  private CompletableFuture<Done> searchAndEraseRegistration(
      WalletId wallet, String fromReference) {
    return ledger
        .callShard(
            RegisterWallet.getDirectoryShard(wallet), new EraseRegistration(wallet, fromReference))
        .thenCompose(
            result ->
                result.nextReference() == null
                    ? completedFuture(new Done())
                    : searchAndEraseRegistration(wallet, result.nextReference()));
  }

  private CompletableFuture<Done> eraseRows(
      WalletId wallet, long fromIndex, Attribution attribution) {
    return ledger
        .callHomeShard(wallet, Attributed.wrap(new EraseWallet(wallet, fromIndex), attribution))
        .thenCompose(
            nextIndex ->
                nextIndex == EraseWallet.COMPLETE
                    ? completedFuture(new Done())
                    : eraseRows(wallet, nextIndex, attribution));
  }

  private CompletableFuture<WalletBalance> readFunds(WalletId wallet) {
    return ledger.readBalance(wallet, ReadConsistency.CONSISTENT);
  }
}
