package org.offpay.bench.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.bench.TestWorkloads.createWorkload;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.bench.SimulatedRun;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.FinalLedgerCheck;
import org.offpay.bench.check.ReadCheck;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.workload.Workload;

/** Generator 0 of 2, whose history the merge checks as if it were the only one. */
class PayeeHistoryTest {
  private static final Workload WORKLOAD =
      createWorkload("'payee_count': 400, 'hot_payee_read_fraction': 0.5");

  @ParameterizedTest
  @CsvSource({"0, false", "-50000, true", "50000, true"})
  void extract_readsOfSharedPayees_failOnlyIfTheyAreOfAnotherInstant(
      long shiftMicros, boolean fails) {
    GeneratorId generator = new GeneratorId("run", 0, 2);
    Plan plan =
        Planner.createPlan(generator.computeShare(WORKLOAD), generator.computePayeeShare(WORKLOAD));
    SimulatedRun run =
        new SimulatedRun(plan) {
          @Override
          protected BalanceRead readWallet(int wallet, long micros) {
            return super.readWallet(wallet, micros + shiftMicros);
          }
        }.simulate();

    PayeeHistory payees =
        PayeeHistory.extract(run.history, run.createModel(), SimulatedRun.START_MICROS + 5_000_000);

    ReadCheck readCheck = new ReadCheck(payees.widenReads(0));
    FinalLedgerCheck finalCheck = new FinalLedgerCheck(payees.finalReads(), payee -> true);
    payees.forEachDeposit(readCheck.andThen(finalCheck));
    payees.forEachCredit(readCheck.andThen(finalCheck));
    ViolationCollector violations = new ViolationCollector();
    readCheck.reportViolations(Check.READ, payees.walletIds(), violations);
    assertThat(payees.walletIds().length).isBetween(2, 40);
    assertThat(finalCheck.findMismatchedWallets()).isEmpty();
    assertThat(violations.isEmpty()).isEqualTo(!fails);
  }
}
