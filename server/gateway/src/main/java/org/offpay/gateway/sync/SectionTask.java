package org.offpay.gateway.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.banking.SectionReader;
import org.offpay.banking.SectionReader.StatusRead;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.routes.ErrorMapping;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.transport.Futures;

/** Orders the reads of one section: the status beside the packets, and the rest after them. */
record SectionTask(
    SectionReader reader,
    @Nullable SyncHoldings holdings,
    boolean mayReadStatement,
    ByteBudget budget) {
  /** The result never fails. */
  CompletableFuture<SectionAnswer> run(CompletableFuture<?> upload) {
    CompletableFuture<@Nullable StatusRead> status = Futures.captureError(reader::readStatus);
    return upload.thenCompose(
        unused -> {
          CompletableFuture<@Nullable SyncBalance> balance =
              Futures.captureError(reader::readBalance);
          return status
              .thenCompose(read -> balance.thenCompose(funds -> readUpdates(read, funds)))
              .exceptionally(error -> SectionAnswer.refuse(ErrorMapping.toProblem(error)));
        });
  }

  /** Charges a page to {@code budget} while {@code read} runs, or fails without starting it. */
  static <T extends @Nullable Object> CompletableFuture<T> readPage(
      ByteBudget budget, int entryLimit, Supplier<CompletableFuture<T>> read) {
    ByteBudget.Lease lease =
        budget.tryReserve(WorkClass.READ, ByteBudget.estimatePageBytes(entryLimit));
    if (lease == null) {
      return CompletableFuture.failedFuture(
          new ApiException(ErrorCode.OVERLOADED, "too many statement reads are in progress"));
    }
    return Futures.captureError(read).whenComplete((page, error) -> lease.release());
  }

  private CompletableFuture<SectionAnswer> readUpdates(
      @Nullable StatusRead read, @Nullable SyncBalance balance) {
    if (read == null || holdings == null) {
      return completedFuture(
          read == null
              ? new SectionAnswer(null, balance, null, null, null, null, null, null)
              : new SectionAnswer(
                  read.status(), balance, null, read.findDenyListDate(), null, null, null, null));
    }
    SyncHoldings held = holdings;
    CompletableFuture<@Nullable StatementPage> statement =
        mayReadStatement && held.versions().lacksStatement(read.status().versions())
            ? readPage(budget, held.statementLimit(), () -> reader.readStatementUpdate(read, held))
            : completedFuture(null);
    CompletableFuture<@Nullable AllowancePage> allowances = reader.readAllowanceUpdate(read, held);
    // The statement needs every shard, and its failure must not withhold the other updates.
    return allowances.thenCompose(
        page ->
            statement.handle(
                (entries, error) ->
                    new SectionAnswer(
                        read.status(),
                        balance,
                        read.findDenyListUpdate(held),
                        read.findDenyListDate(),
                        reader.findIdentityUpdate(read, held),
                        page,
                        entries,
                        error == null ? null : ErrorMapping.toProblem(error))));
  }
}
