package org.offpay.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.offpay.bench.TestWorkloads.createWorkload;
import static org.offpay.bench.plan.PhoneTable.NONE;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.bench.workload.Workload;

class PhonePlanTest {
  private static final String PHONES =
"""
'packets_per_request': {'min': 1, 'max': 9}, 'copies': {'min': 5, 'max': 9}, 'uplink': {'hangup_fraction': 0.1},
'synchronization': {'balance_fraction': 0.8, 'top_up_fraction': 0.3, 'seller_fraction': 0.1, 'seller_packets': 12}
""";

  @Test
  void createPlan_synchronization_givesEachItemToItsShareOfThePhonesThatWait() {
    Plan plan = Planner.createPlan(createWorkload(PHONES));

    PhoneTable phones = plan.phones();
    assertThat(computeShare(plan, phones.balanceReads())).isCloseTo(0.8, within(0.03));
    assertThat(computeShare(plan, phones.allowances())).isCloseTo(0.3, within(0.03));
    assertThat(computeShare(plan, phones.statementReads())).isCloseTo(0.1, within(0.03));
    assertThat(plan.timedUploads().getUploadCount()).isEqualTo(20_000);
    assertThat(streamRequests(plan).filter(plan.timedUploads()::isHangup))
        .isNotEmpty()
        .allMatch(request -> phones.wallets()[request] == NONE);
  }

  @Test
  void createPlan_seller_carriesHerOwnDistinctSales() {
    Plan plan = Planner.createPlan(createWorkload(PHONES));

    UploadSchedule uploads = plan.timedUploads();
    assertThat(
            streamRequests(plan)
                .limit(uploads.getRequestCount() - 1L)
                .filter(request -> plan.phones().statementReads()[request] != NONE))
        .isNotEmpty()
        .allSatisfy(
            request ->
                assertThat(
                        IntStream.range(
                                uploads.getFirstUpload(request), uploads.getEndUpload(request))
                            .map(uploads::getPayment)
                            .distinct()
                            .map(plan.payments()::getPayee))
                    .hasSize(12)
                    .containsOnly(plan.phones().wallets()[request]));
  }

  @Test
  void createPlan_liveAllowances_addsWalletsThatOnlyHoldOne() {
    Plan plan =
        Planner.createPlan(createWorkload(PHONES + ", 'history': {'live_allowances': 700}"));

    IntPredicate isIdle = wallet -> wallet >= 1050 && wallet < 1750;
    assertThat(plan.getWalletCount()).isEqualTo(2700);
    assertThat(
            IntStream.range(0, plan.allowances().size())
                .filter(allowance -> isIdle.test(plan.allowances().getWallet(allowance))))
        .hasSize(700)
        .allMatch(allowance -> allowance < plan.setupAllowanceCount());
    assertThat(IntStream.of(plan.readWallets()).filter(isIdle)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.6, 100000, 12, 20", "1, 5000, 12, 110", "0, 1000, 7, 2", "1, 20, 2, 20"})
  void ofGenerator_allGenerators_dealEachPayeeOnceAndKeepTheSkew(
      double exponent, int payeeCount, int generatorCount, int maxSharedCount) {
    Workload workload =
        createWorkload(
            "'wallet_count': 200000, 'hot_payee_shares': [0.2, 0.04], 'payee_count': %d, 'payee_zipf_exponent': %s"
                .formatted(payeeCount, exponent));
    double[] expected = PayeeShare.ofAll(workload).weights();

    double[] actual = new double[payeeCount];
    for (int generator = 0; generator < generatorCount; generator++) {
      PayeeShare share = PayeeShare.ofGenerator(workload, generator, generatorCount);
      int sharedCount = share.sharedCount();
      assertThat(sharedCount).isBetween(2, maxSharedCount);
      for (int index = 0; index < share.weights().length; index++) {
        int rank =
            index < sharedCount
                ? index
                : sharedCount + generator + (index - sharedCount) * generatorCount;
        actual[rank] += share.weights()[index] / generatorCount;
      }
    }

    assertThat(IntStream.range(0, payeeCount))
        .allMatch(rank -> Math.abs(actual[rank] / expected[rank] - 1) < 0.02);
  }

  private static IntStream streamRequests(Plan plan) {
    return IntStream.range(0, plan.timedUploads().getRequestCount());
  }

  private static double computeShare(Plan plan, int[] items) {
    return streamRequests(plan)
        .filter(request -> !plan.timedUploads().isHangup(request))
        .map(request -> items[request] == NONE ? 0 : 1)
        .average()
        .orElseThrow();
  }
}
