package org.offpay.bench.load;

import org.offpay.bench.check.Check;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.history.History;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.transport.Futures;

/** What the stages of one run share. */
record RunContext(
    ClusterFixture fixture,
    GeneratorWallets wallets,
    History history,
    ViolationCollector violations) {
  interface Step {
    void run() throws InterruptedException;
  }

  /** Returns whether no other generator moves money in this wallet. */
  boolean isExclusiveWallet(int wallet) {
    return !history.plan().isSharedPayee(wallet);
  }

  /** Turns a step's failure into a violation, so that the run still yields its history. */
  void runStep(Check check, Step step) throws InterruptedException {
    try {
      step.run();
    } catch (RuntimeException exception) {
      violations.add(check, "not completed: " + Futures.unwrapError(exception));
    }
  }

  void reportStep(String message) {
    fixture.getProgress().reportStep(message);
  }
}
