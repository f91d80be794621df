package org.offpay.bench.load;

import org.offpay.bench.check.Violations;
import org.offpay.bench.history.History;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.setup.Wallets;

/** What the stages of one run share. */
record RunContext(ClusterFixture fixture, Wallets wallets, History history, Violations violations) {

  /** Returns whether no other generator moves money in this wallet. */
  boolean isExclusiveWallet(int wallet) {
    return fixture.getGenerator().count() == 1 || !wallets.isPayee(wallet);
  }

  void reportStep(String message) {
    fixture.getProgress().reportStep(message);
  }
}
