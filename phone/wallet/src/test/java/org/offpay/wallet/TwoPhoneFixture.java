package org.offpay.wallet;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.offpay.protocol.Allowance;

/** A payer with an allowance of 100.00 EUR, and a payee. */
abstract class TwoPhoneFixture {
  static final long CEILING = 10_000;

  final TestBank bank = new TestBank();
  final TestPhone payer = new TestPhone(bank, "Payer");
  final TestPhone payee = new TestPhone(bank, "Payee");

  Allowance allowance;

  @BeforeEach
  void loadAllowance() throws IOException {
    allowance = payer.loadAmount(CEILING);
  }

  @AfterEach
  void closeBank() {
    bank.close();
  }
}
