package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

class FreshCreditTest {
  private static final int SHARD_COUNT = 2;

  /** The periodic transfer can deliver one credit in time by chance, but not all. */
  private static final int PAYMENT_COUNT = 10;

  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(SHARD_COUNT, 1));

  @Test
  void withdraw_creditThatJustSettledOnAnyShard_succeeds() throws IOException {
    SampleWallet payee = test.createWallet(0);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      SamplePayer payer = test.createPayer(shard);
      for (int index = 0; index < PAYMENT_COUNT; index++) {
        test.settlePayment(payer.createPayment(index, payee, 100));
        TransactionRequest withdrawal = TransactionRequest.of(payee.id(), 100, shard + "-" + index);

        test.getBank().getBankApi().execute(BankCalls.withdrawFunds(withdrawal));

        assertThat(test.getBank().readBalance(payee).balance()).isZero();
      }
    }
  }
}
