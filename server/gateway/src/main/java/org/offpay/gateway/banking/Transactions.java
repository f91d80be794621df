package org.offpay.gateway.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.Transaction.TransactionType;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.WalletId;

/** The bank's operations on a wallet, each applied once per external reference. */
public final class Transactions {
  private final LedgerClient ledger;

  Transactions(LedgerClient ledger) {
    this.ledger = ledger;
  }

  public CompletableFuture<Transaction> depositFunds(TransactionRequest request) {
    String reference = request.externalReference();
    return resolveWallet(request)
        .thenCompose(
            wallet ->
                callHomeShard(wallet, reference, new Deposit(wallet, request.amount(), reference)));
  }

  public CompletableFuture<Transaction> withdrawFunds(TransactionRequest request) {
    String reference = request.externalReference();
    return resolveWallet(request)
        .thenCompose(
            wallet ->
                ledger
                    .executeDebit(new Withdraw(wallet, request.amount(), reference))
                    .thenApply(applied -> describeTransaction(wallet, reference, applied)));
  }

  public CompletableFuture<Transaction> changeStatus(WalletId wallet, StatusChange change) {
    String reference = change.externalReference();
    return callHomeShard(
        wallet,
        reference,
        new SetWalletStatus(wallet, WalletStatus.valueOf(change.status().name()), reference));
  }

  public CompletableFuture<Transaction> findTransaction(WalletId wallet, String reference) {
    return callHomeShard(wallet, reference, new FindExternalTransaction(wallet, reference));
  }

  private CompletableFuture<WalletId> resolveWallet(TransactionRequest request) {
    String walletReference = request.walletReference();
    return walletReference == null
        ? completedFuture(request.wallet())
        : ledger.findRegistration(walletReference);
  }

  private CompletableFuture<Transaction> callHomeShard(
      WalletId wallet, String reference, ShardRequest<ExternalTransaction> request) {
    return ledger
        .callHomeShard(wallet, request)
        .thenApply(applied -> describeTransaction(wallet, reference, applied));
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
