package org.offpay.banking;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.Transaction.TransactionType;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.ExternalTransaction.Kind;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ResolveWalletReference;
import org.offpay.ledger.api.command.SetOrderedStatus;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.api.query.ReadNoEarlyWritesMark;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.transport.Futures;

/** The bank's operations on a wallet, each decided once per external reference. */
public final class Transactions {
  private final BankContext bank;
  private final LedgerClient ledger;

  Transactions(BankContext bank) {
    this.bank = bank;
    ledger = bank.ledger();
  }

  /** Creates the command that stores a write's refusal on the shard of {@code wallet}. */
  interface RefusalFactory {
    RecordRefusal<ExternalTransaction> createCommand(WalletId wallet, Reply.Refusal refusal);
  }

  public CompletableFuture<Transaction> depositFunds(
      TransactionRequest request, Attribution attribution) {
    return decideRequest(
        request,
        Kind.DEPOSIT,
        wallet ->
            ledger.callHomeShard(
                wallet,
                Attributed.wrap(
                    new Deposit(wallet, request.amount(), request.externalReference()),
                    attribution)));
  }

  public CompletableFuture<Transaction> withdrawFunds(
      TransactionRequest request, Attribution attribution) {
    return decideRequest(
        request,
        Kind.WITHDRAWAL,
        wallet ->
            ledger.executeDebit(
                new Withdraw(wallet, request.amount(), request.externalReference()), attribution));
  }

  public CompletableFuture<Transaction> changeStatus(
      WalletId wallet, StatusChange change, Attribution attribution) {
    String reference = change.externalReference();
    SetWalletStatus command =
        new SetWalletStatus(wallet, WalletStatus.valueOf(change.status().name()), reference);
    Long appliedAtMillis = change.appliedAtMillis();

    Command<ExternalTransaction> request =
        appliedAtMillis != null && bank.isRestored()
            ? new SetOrderedStatus(command, appliedAtMillis)
            : command;
    return decideTransaction(
        wallet,
        reference,
        () -> ledger.callHomeShard(wallet, Attributed.wrap(request, attribution)),
        createRefusalFactory(reference, command.getKind(), 0));
  }

  public CompletableFuture<Transaction> findTransaction(WalletId wallet, String reference) {
    return ledger
        .callHomeShard(wallet, new FindExternalTransaction(wallet, reference))
        .thenApply(applied -> describeTransaction(wallet, reference, applied));
  }

  public CompletableFuture<LookupResult> lookUpWallet(Lookup lookup) {
    Registration registration = lookup.registration();
    CompletableFuture<?> check =
        registration == null
            ? completedFuture(null)
            : ledger.checkRegistration(
                registration.externalReference(),
                requireNonNullElse(registration.displayName(), ""),
                WalletService.encodeKey(registration.publicKey()),
                registration.formerWallet());
    return check
        .thenCompose(unused -> ledger.findRegistration(lookup.walletReference()))
        .thenCompose(wallet -> lookUpWallet(wallet, lookup.transactionReference()));
  }

  private CompletableFuture<LookupResult> lookUpWallet(WalletId wallet, String reference) {
    CompletableFuture<Optional<Transaction>> transaction =
        Futures.recoverRefusal(
            findTransaction(wallet, reference).thenApply(Optional::of),
            RefusalCode.NOT_FOUND,
            () -> completedFuture(Optional.empty()));
    return ledger
        .callHomeShard(wallet, new ReadWallet(wallet))
        .thenCombine(
            transaction,
            (state, found) -> {
              WalletProfile profile = state.profile();
              byte[] publicKey = profile.publicKey();
              return new LookupResult(
                  wallet,
                  DisplayNames.sanitize(profile.displayName()),
                  publicKey == null ? null : new WalletKey(publicKey),
                  profile.keyVersion(),
                  state.homeBalance() != 0 || state.escrow() != 0,
                  AccountStatus.valueOf(profile.status().name()),
                  state.homeBalance(),
                  found.orElse(null));
            });
  }

  private CompletableFuture<Transaction> decideRequest(
      TransactionRequest request,
      Kind kind,
      Function<WalletId, CompletableFuture<ExternalTransaction>> attempt) {
    String reference = request.externalReference();
    return decideWrite(
        OpenWrite.ofTransaction(
            kind, request.wallet(), request.walletReference(), reference, request.amount()),
        attempt,
        createRefusalFactory(reference, kind, request.amount()));
  }

  /** Resolves the wallet that {@code write} names, and gets the one answer to {@code attempt}. */
  CompletableFuture<Transaction> decideWrite(
      OpenWrite write,
      Function<WalletId, CompletableFuture<ExternalTransaction>> attempt,
      RefusalFactory refusals) {
    return resolveWallet(write, refusals)
        .thenCompose(
            wallet ->
                decideTransaction(
                    wallet, write.reference(), () -> attempt.apply(wallet), refusals));
  }

  private CompletableFuture<WalletId> resolveWallet(OpenWrite write, RefusalFactory refusals) {
    String walletReference = write.walletReference();
    if (walletReference != null) {
      return resolveReference(walletReference, write);
    }
    WalletId wallet = requireNonNull(write.wallet());
    if (RegisterWallet.getDirectoryShard(wallet) == wallet.shard()) {
      return completedFuture(wallet);
    }
    CompletableFuture<WalletId> resolution =
        ledger
            .callHomeShard(wallet, new ReadNoEarlyWritesMark(wallet))
            .thenCompose(
                isMarked -> isMarked ? completedFuture(wallet) : resolveOnDirectory(wallet, write));
    return Futures.recoverRefusal(
        resolution,
        RefusalCode.UNKNOWN_WALLET,
        () ->
            decideTransaction(
                    wallet,
                    write.reference(),
                    () ->
                        CompletableFuture.failedFuture(
                            new RefusalException(
                                RefusalCode.UNKNOWN_WALLET,
                                "wallet " + wallet + " is not registered")),
                    refusals)
                .thenApply(Transaction::wallet));
  }

  /** Only the directory shard knows whether the transaction was refused before the registration. */
  private CompletableFuture<WalletId> resolveOnDirectory(WalletId wallet, OpenWrite write) {
    return ledger
        .callHomeShard(wallet, new ReadWallet(wallet))
        .thenApply(state -> state.profile().externalReference())
        .thenCompose(
            walletReference ->
                resolveReference(walletReference, write)
                    .thenCombine(
                        bank.markNoEarlyWrites(wallet, walletReference),
                        (resolved, done) -> resolved));
  }

  private CompletableFuture<WalletId> resolveReference(String walletReference, OpenWrite write) {
    int shard = ledger.getDirectoryShard(walletReference);
    String reference = write.reference();
    CompletableFuture<WalletId> resolution =
        FinalRefusals.listIfOpen(
            ledger.callShard(shard, new ResolveWalletReference(walletReference, reference)),
            ledger,
            shard,
            () ->
                new OpenWrite(
                    write.kind(),
                    null,
                    walletReference,
                    reference,
                    write.amount(),
                    write.details()),
            RefusalCode.NOT_FOUND);
    // Before entry format 5, a request by id could apply a refused transaction. It is then applied.
    Supplier<CompletableFuture<WalletId>> findApplied =
        () ->
            ledger
                .findRegistration(walletReference)
                .thenCompose(wallet -> findTransaction(wallet, reference))
                .thenApply(Transaction::wallet);
    return Futures.recoverRefusal(
        resolution,
        RefusalCode.NOT_FOUND,
        () -> Futures.recoverRefusal(findApplied.get(), RefusalCode.NOT_FOUND, () -> resolution));
  }

  private CompletableFuture<Transaction> decideTransaction(
      WalletId wallet,
      String reference,
      Supplier<CompletableFuture<ExternalTransaction>> attempt,
      RefusalFactory refusals) {
    return FinalRefusals.decideWrite(
            attempt,
            refusal -> ledger.writeToHomeShard(wallet, refusals.createCommand(wallet, refusal)))
        .thenApply(applied -> describeTransaction(wallet, reference, applied));
  }

  private static RefusalFactory createRefusalFactory(String reference, Kind kind, long amount) {
    return (wallet, refusal) ->
        new RecordRefusal.OfTransaction(wallet, reference, kind, amount, refusal);
  }

  private static Transaction describeTransaction(
      WalletId wallet, String reference, ExternalTransaction applied) {
    return new Transaction(
        wallet,
        reference,
        TransactionType.valueOf(applied.kind().name()),
        applied.amount(),
        applied.timeMillis(),
        applied.repeated());
  }
}
