package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.node.TestNodes.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.IssueCappedAllowance;
import org.offpay.node.replica.MemoryBudget;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.Outcome;

@Timeout(300)
class AllowanceLimitTest {
  private static final long GIB = 1L << 30;

  /** Node 2 follows, and has no memory for any allowance or account. */
  @Test
  void issueAllowance_followerOverItsLimit_isRefusedUntilItHasMemoryAndPaymentsSettle(
      @TempDir Path directory) throws IOException {
    try (TestNodes nodes = new TestNodes(directory, 3, 1)) {
      nodes.launchNodes(0, 1, 2);
      nodes.foundShard(0);
      nodes.waitUntilReady(0, 1, 2);
      SyntheticPayer payer = nodes.createPayer(0, Limits.MAX_DURATION_MILLIS);
      nodes.stopNodes(2);
      nodes.memoryBudgets.put(2, new MemoryBudget(1, 0, 1 << 20, 16 << 20));
      nodes.startNodes(2);
      waitUntil(() -> isRefused(nodes, createIssue(createFundedPayer(nodes))));
      IssueAllowance issue = createIssue(createFundedPayer(nodes));

      assertThatThrownBy(() -> nodes.callShard(0, new IssueCappedAllowance(issue, 1L << 30)))
          .hasMessageContaining("has no memory");
      assertThat(nodes.callShard(0, createIssue(payer)).firstSerial()).as("a retry").isZero();
      long[] decisions = nodes.submitPayments(payer, issue.wallet(), 0, 1).join();
      assertThat(Decision.unpack(decisions[0]).outcome()).isEqualTo(Outcome.SETTLED);
      waitUntil(() -> nodes.getStatus(2).findReplica(0).orElseThrow().paymentCount() == 1);
      assertThat(nodes.fetchMonitoringPage(2, "/metrics"))
          .contains("offpay_node_table_limit_bytes{table=\"allowances\"} 1.0");

      nodes.stopNodes(2);
      assertThat(isRefused(nodes, issue)).as("while the full member is down").isTrue();

      nodes.memoryBudgets.clear();
      nodes.startNodes(2);
      waitUntil(() -> !isRefused(nodes, issue));
      AllowanceTerms terms = nodes.callShard(0, issue);
      assertThat(terms.ceiling()).isEqualTo(SyntheticPayer.CEILING);
    }
  }

  @Test
  void divideMemory_16GibAndDefaultHeap_holds20MillionAllowancesBelowTheAlert() {
    MemoryBudget budget = MemoryBudget.divideMemory(16 * GIB, 5 * GIB / 2);

    assertThat(20_000_000L * 184).isLessThan(budget.allowanceBytes() * 8 / 10);
    assertThat(MemoryBudget.divideMemory(GIB, 2 * GIB).allowanceBytes()).isPositive();
  }

  private static SyntheticPayer createFundedPayer(TestNodes nodes) {
    SyntheticPayer payer = new SyntheticPayer(nodes.registerWallet(0));
    nodes.callShard(0, payer.createDeposit());
    return payer;
  }

  private static IssueAllowance createIssue(SyntheticPayer payer) {
    return payer.createAllowanceRequest(200, Limits.MAX_DURATION_MILLIS, 0);
  }

  private static boolean isRefused(TestNodes nodes, IssueAllowance issue) {
    try {
      nodes.callShard(0, issue);
      return false;
    } catch (CompletionException e) {
      assertThat(((RefusalException) e.getCause()).getCode())
          .isEqualTo(RefusalCode.CAPACITY_EXCEEDED);
      return true;
    }
  }
}
