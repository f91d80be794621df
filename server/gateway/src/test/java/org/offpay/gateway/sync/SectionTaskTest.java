package org.offpay.gateway.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.StatementPage;
import org.offpay.banking.SectionReader;
import org.offpay.banking.SectionReader.StatementPlan;
import org.offpay.banking.SectionReader.StatusRead;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncStatus;
import org.offpay.protocol.sync.WalletVersions;

class SectionTaskTest {
  /** Its share for reads admits one full page. */
  private final ByteBudget budget = new ByteBudget(6 << 20, () -> 0);

  private final List<String> reads = new ArrayList<>();
  private final CompletableFuture<StatementPlan> plan = new CompletableFuture<>();
  private boolean isAbandoned;

  @Test
  void readPage_otherPageHoldsBudget_isRefusedUntilThatEnds() {
    CompletableFuture<String> firstRead = new CompletableFuture<>();
    assertThat(SectionTask.readPage(budget, 1_000, () -> firstRead)).isNotDone();

    assertThatThrownBy(this::readFullPage).hasMessageContaining("too many statement reads");

    firstRead.completeExceptionally(new IllegalStateException("the shard is down"));
    assertThat(readFullPage()).isEqualTo("page");
  }

  @Test
  void run_abandonedDuringTheUpload_readsNothingMore() {
    CompletableFuture<Void> upload = new CompletableFuture<>();
    CompletableFuture<SectionAnswer> answer = startSeller(upload);

    isAbandoned = true;
    upload.complete(null);

    assertThat(answer.join()).isEqualTo(SectionAnswer.TIMEOUT);
    assertThat(reads).containsExactly("status");
  }

  @Test
  void run_abandonedWhileAShardIsDown_scansNoShard() {
    CompletableFuture<SectionAnswer> answer = startSeller(completedFuture(null));

    isAbandoned = true;
    plan.complete(new StatementPlan(0, 3, null));

    assertThat(answer.join().problem().hasCode(ErrorCode.UNAVAILABLE)).isTrue();
    assertThat(reads).containsExactly("status", "balance", "transit");
  }

  @Test
  void run_statementIsOutdated_scansAfterEveryShardHasAnswered() {
    CompletableFuture<SectionAnswer> answer = startSeller(completedFuture(null));
    assertThat(reads).doesNotContain("statement");

    plan.complete(new StatementPlan(0, 3, null));

    assertThat(answer.join().problem()).isNull();
    assertThat(reads).containsExactly("status", "balance", "transit", "statement");
  }

  private <T> CompletableFuture<T> recordRead(String name, CompletableFuture<T> result) {
    reads.add(name);
    return result;
  }

  private CompletableFuture<SectionAnswer> startSeller(CompletableFuture<Void> upload) {
    WalletVersions versions = new WalletVersions(0, 0, 0, WalletVersions.UNKNOWN);
    SyncSection section =
        new SyncSection(
            new SyncSection.Claims(
                WalletId.of(0, 1), null, 0, true, SyncSection.BalanceRead.STRONG),
            null,
            ParityHint.UNKNOWN);
    SectionReader reader =
        new SectionReader(null, section, completedFuture(true)) {
          @Override
          public CompletableFuture<StatusRead> readStatus() {
            SyncStatus status = new SyncStatus(0, versions, List.of());
            return recordRead("status", completedFuture(new StatusRead(status, null, null)));
          }

          @Override
          public CompletableFuture<SyncBalance> readBalance() {
            return recordRead("balance", completedFuture(null));
          }

          @Override
          public CompletableFuture<StatementPlan> planStatement(
              StatusRead read, SyncHoldings held, boolean isSeller) {
            return recordRead("transit", plan);
          }

          @Override
          public CompletableFuture<StatementPage> readStatementUpdate(
              StatusRead read, SyncHoldings held, StatementPlan planned) {
            return recordRead("statement", completedFuture(null));
          }
        };
    SyncRequest request =
        new SyncRequest(List.of(), 0, new SyncHoldings(0, versions, 10, ""), null);
    return new SectionTask(reader, request, null, true, budget, () -> isAbandoned).run(upload);
  }

  private String readFullPage() {
    return SectionTask.readPage(budget, 1_000, () -> CompletableFuture.completedFuture("page"))
        .join();
  }
}
