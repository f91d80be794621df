package org.offpay.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Evidence;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

class FraudProofsTest {
  @ParameterizedTest
  @CsvSource({"200, 10", "1000, 2", "4096, 1"})
  void limitPayments_tenOverspentAllowances_endsAfterAWholeAllowance(
      int serialCount, int expectedAllowanceCount) {
    List<Evidence> evidence = new ArrayList<>();
    for (byte id = 0; id < 10; id++) {
      AllowanceTerms terms =
          new AllowanceTerms(
              new WalletId(1),
              new byte[] {id},
              new byte[0],
              1,
              1,
              (long) id * serialCount,
              serialCount,
              0,
              0,
              0,
              1);
      evidence.addAll(
          Collections.nCopies(8, new Evidence(Outcome.OVERSPEND, 0, terms, new byte[0], null)));
    }

    assertThat(FraudProofs.limitPayments(evidence)).hasSize(8 * expectedAllowanceCount);
  }

  @Test
  void createOtherPaymentsFilter_manyProofsOfOneAllowance_passesEightOverspendsAndEveryConflict() {
    AllowanceTerms terms =
        new AllowanceTerms(new WalletId(1), new byte[1], new byte[0], 1, 1, 0, 4_096, 0, 0, 0, 1);
    List<Evidence> evidence =
        new ArrayList<>(
            Collections.nCopies(100, new Evidence(Outcome.OVERSPEND, 0, terms, new byte[0], null)));
    evidence.addAll(
        Collections.nCopies(
            20, new Evidence(Outcome.SERIAL_CONFLICT, 0, terms, new byte[0], new byte[0])));

    assertThat(evidence.stream().filter(FraudProofs.createOtherPaymentsFilter()).count())
        .isEqualTo(28);
  }
}
