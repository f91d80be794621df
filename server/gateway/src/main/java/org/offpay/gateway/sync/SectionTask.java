package org.offpay.gateway.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.banking.SectionReader;
import org.offpay.banking.SectionReader.StatementPlan;
import org.offpay.banking.SectionReader.StatusRead;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.routes.ErrorMapping;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.transport.Futures;

/**
 * Orders the work of one section: the status beside the packets, then the load and the balance, and
 * the statement last.
 *
 * @param isAbandoned whether the response has left without the section, or will have none. The
 *     phone then asks again, so further work would be done twice.
 */
record SectionTask(
    SectionReader reader,
    SyncRequest request,
    @Nullable LoadTask load,
    boolean mayReadStatement,
    ByteBudget budget,
    BooleanSupplier isAbandoned) {
  /** The statement's version, and the page that was read after it, if any. */
  private record StatementRead(long version, @Nullable StatementPage page) {}

  /** The result never fails. */
  CompletableFuture<SectionAnswer> run(CompletableFuture<?> upload) {
    CompletableFuture<@Nullable StatusRead> status = Futures.captureError(reader::readStatus);
    return upload
        .thenCompose(
            unused ->
                isAbandoned.getAsBoolean()
                    ? status.thenApply(read -> SectionAnswer.TIMEOUT)
                    : readAfterPackets(status))
        .exceptionally(error -> SectionAnswer.refuse(ErrorMapping.toProblem(error)));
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

  private CompletableFuture<SectionAnswer> readAfterPackets(
      CompletableFuture<@Nullable StatusRead> status) {
    CompletableFuture<@Nullable IssuedAllowance> issue =
        load == null ? completedFuture(null) : load.issueAllowance();
    CompletableFuture<@Nullable SyncBalance> balance = Futures.captureError(reader::readBalance);
    return issue.thenCompose(
        issued ->
            status.thenCompose(
                read ->
                    balance
                        .thenCompose(funds -> includeLoad(funds, issued))
                        .thenCompose(funds -> readUpdates(read, funds, issued))));
  }

  /** The two usually share a log entry, which a read follows. */
  private CompletableFuture<@Nullable SyncBalance> includeLoad(
      @Nullable SyncBalance balance, @Nullable IssuedAllowance issued) {
    boolean precedesLoad =
        load != null
            && issued != null
            && balance != null
            && balance.requestSequence() < load.getSequence();
    return precedesLoad ? reader.readBalance() : completedFuture(balance);
  }

  private CompletableFuture<SectionAnswer> readUpdates(
      @Nullable StatusRead read, @Nullable SyncBalance balance, @Nullable IssuedAllowance issued) {
    SyncHoldings held = request.holdings();
    if (read == null || held == null) {
      return completedFuture(
          read == null
              ? new SectionAnswer(null, balance, null, null, null, null, null, issued, null)
              : new SectionAnswer(
                  read.status(),
                  balance,
                  null,
                  read.findDenyListDate(),
                  null,
                  null,
                  null,
                  issued,
                  null));
    }
    CompletableFuture<StatementRead> statement = readStatement(read, held);
    CompletableFuture<@Nullable AllowancePage> allowances = reader.readAllowanceUpdate(read, held);
    // The statement needs every shard, and its failure must not withhold the other updates.
    return allowances.thenCompose(
        page ->
            statement.handle(
                (entries, error) ->
                    new SectionAnswer(
                        error == null
                            ? read.status().withStatementVersion(entries.version())
                            : read.status(),
                        balance,
                        read.findDenyListUpdate(held),
                        read.findDenyListDate(),
                        reader.findIdentityUpdate(read, held),
                        page,
                        error == null ? entries.page() : null,
                        issued,
                        error == null ? null : ErrorMapping.toProblem(error))));
  }

  private CompletableFuture<StatementRead> readStatement(StatusRead read, SyncHoldings held) {
    WalletVersions versions = read.status().versions();
    boolean isSeller = request.hasExtension(SyncExtensions.Tag.CREDITS_IN_TRANSIT);
    if (!mayReadStatement
        || held.statementLimit() == 0
        || !(isSeller || held.versions().lacksStatement(versions))) {
      return completedFuture(new StatementRead(versions.statement(), null));
    }
    return reader
        .planStatement(read, held, isSeller)
        .thenCompose(
            plan ->
                scanStatement(read, held, plan)
                    .thenApply(page -> new StatementRead(plan.version(), page)));
  }

  private CompletableFuture<@Nullable StatementPage> scanStatement(
      StatusRead read, SyncHoldings held, StatementPlan plan) {
    if (plan.isEmpty()) {
      return completedFuture(null);
    }
    return isAbandoned.getAsBoolean()
        ? CompletableFuture.failedFuture(
            new ApiException(ErrorCode.UNAVAILABLE, "a shard did not answer the section in time"))
        : readPage(
            budget, held.statementLimit(), () -> reader.readStatementUpdate(read, held, plan));
  }
}
