package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.offpay.wallet.WalletSummary.Totals;

class CrashRecoveryTest {
  private static final int ORDER_COUNT = 20;
  private static final long PRICE = 100;
  private static final long CEILING = 5_000;

  private int crashCount;

  @Property(seed = "1", tries = 40)
  void exchange_crashAtRandomStoreOperations_settlesEachOrderOnce(@ForAll long seed)
      throws Exception {
    Random random = new Random(seed);
    CrashingStore payerStore = new CrashingStore(random);
    CrashingStore payeeStore = new CrashingStore(random);
    crashCount = 0;
    try (TestBank bank = new TestBank()) {
      TestPhone payer = new TestPhone(bank, "Payer", payerStore);
      TestPhone payee = new TestPhone(bank, "Payee", payeeStore);
      payerStore.crashProbability = payeeStore.crashProbability = 0.05;

      retryAfterCrash(
          () ->
              payer.wallet.getSummary().allowances().isEmpty() ? payer.loadAmount(CEILING) : null);
      for (int order = 0; order < ORDER_COUNT; order++) {
        runSale(payer, payee, "order-" + order);
        retryAfterCrash((random.nextBoolean() ? payer : payee).online::uploadPayments);
      }
      payerStore.crashProbability = payeeStore.crashProbability = 0;
      payer.online.synchronize();
      payee.online.synchronize();

      long total = ORDER_COUNT * PRICE;
      assertThat(crashCount).isGreaterThan(ORDER_COUNT / 2);
      assertThat(bank.getBalanceChange(payer.wallet.getId())).isEqualTo(-CEILING);
      assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(total);
      assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(CEILING - total);
      assertThat(List.of(payer.wallet.getSummary().sent(), payee.wallet.getSummary().received()))
          .containsOnly(new Totals(0, total, 0));
    }
  }

  private void runSale(TestPhone payer, TestPhone payee, String order) throws Exception {
    // A crash of either phone loses the messages in transit, so the sale restarts from its order.
    Acceptance acceptance =
        retryAfterCrash(
            () ->
                payee.wallet.acceptPayment(
                    payer.wallet.payRequest(
                        payee
                            .wallet
                            .findOrderRequest(order)
                            .orElseGet(() -> payee.wallet.requestPayment(PRICE, order)))));
    assertThat(
            retryAfterCrash(() -> payer.wallet.confirmPayment(acceptance.acknowledgement()))
                .state())
        .isEqualTo(PaymentState.ACCEPTED);
  }

  private <T> T retryAfterCrash(Callable<T> step) throws Exception {
    while (true) {
      try {
        return step.call();
      } catch (CrashingStore.CrashException e) {
        crashCount++;
      }
    }
  }
}
