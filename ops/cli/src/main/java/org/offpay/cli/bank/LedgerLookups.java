package org.offpay.cli.bank;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.Transaction.TransactionType;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/**
 * Reads what the ledger holds for an import's rows. The API has no batch reads, so many overlap.
 */
final class LedgerLookups implements AutoCloseable {
  private static final int MAX_CONCURRENT_READS = 48;

  private final BankSession bank;
  private final ExecutorService threads = Executors.newFixedThreadPool(MAX_CONCURRENT_READS);

  /** Derives a row's outcome from reads. */
  interface Prediction {
    RowOutcome predictOutcome() throws IOException;
  }

  LedgerLookups(BankSession bank) {
    this.bank = bank;
  }

  CompletableFuture<RowOutcome> submitPrediction(Prediction prediction) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return prediction.predictOutcome();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        threads);
  }

  static List<RowOutcome> awaitOutcomes(List<CompletableFuture<RowOutcome>> outcomes) {
    return outcomes.stream().map(CompletableFuture::join).toList();
  }

  Optional<WalletDetails> findWallet(String externalReference) throws IOException {
    return findResource(BankCalls.findWallet(externalReference, Consistency.AVAILABLE));
  }

  RowOutcome predictDeposit(WalletId wallet, long amount, String reference) throws IOException {
    Transaction stored = findResource(BankCalls.findTransaction(wallet, reference)).orElse(null);
    if (stored == null) {
      return RowOutcome.ofNewDeposit(amount);
    }
    if (stored.type() == TransactionType.DEPOSIT && stored.amount() == amount) {
      return RowOutcome.UNCHANGED;
    }
    return RowOutcome.ofRefusal(
        ErrorCode.REFERENCE_CONFLICT,
        "the reference '%s' was already used for a %s of %s"
            .formatted(
                reference, ApiJson.formatEnum(stored.type()), bank.formatAmount(stored.amount())));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private <R> Optional<R> findResource(ApiCall<R> call) throws IOException {
    try {
      return Optional.of(bank.executeBatch(call));
    } catch (ApiException e) {
      if (e.hasCode(ErrorCode.NOT_FOUND) || e.hasCode(ErrorCode.UNKNOWN_WALLET)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
