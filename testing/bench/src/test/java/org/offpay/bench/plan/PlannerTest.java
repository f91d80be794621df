package org.offpay.bench.plan;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.offpay.bench.TestWorkloads.createWorkload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.offpay.bench.workload.PaymentKind;

class PlannerTest {
  private static final String INVALID_TENTHS =
      "'invalid_fractions': {'forged': 0.1, 'tampered': 0.1, 'expired': 0.1, 'overspend': 0.1,"
          + " 'serial_conflict': 0.1, 'garbage': 0.1}";

  @Property(seed = "1", tries = 150)
  void createPlan_anyRatesAndCopies_schedulesEachSecondExactly(
      @ForAll @IntRange(max = 2000) int firstRate,
      @ForAll @IntRange(max = 2000) int secondRate,
      @ForAll @IntRange(min = 1, max = 60) int maxCopies,
      @ForAll @DoubleRange(max = 1) double burstFraction,
      @ForAll @DoubleRange(max = 1) double replayFraction) {
    Plan plan =
        createPlan(
            """
            'phases': [{'duration_s': 2, 'uploads_per_s': %d}, {'duration_s': 2, 'uploads_per_s': %d}],
            'copies': {'min': 1, 'max': %d}, 'copy_spread_ms': {'burst_fraction': %s, 'tail': 3000},
            'history': {'settled_payments': 10, 'replay_fraction': %s}
            """
                .formatted(firstRate, secondRate, maxCopies, burstFraction, replayFraction));

    int[] counts = new int[4];
    groupSendMicros(plan).values().stream()
        .flatMap(List::stream)
        .forEach(micros -> counts[(int) (micros / 1_000_000)]++);
    assertThat(counts).containsExactly(firstRate, firstRate, secondRate, secondRate);
    UploadSchedule schedule = plan.timedUploads();
    assertThat(IntStream.range(0, schedule.getRequestCount()).mapToLong(schedule::getSendMicros))
        .isSorted();
  }

  @Property(seed = "1", tries = 150)
  void createPlan_fractionalPhases_schedulesTheirProduct(
      @ForAll @DoubleRange(min = 0.01, max = 3) double seconds,
      @ForAll @DoubleRange(max = 300) double rate) {
    String phase = "{'duration_s': %s, 'uploads_per_s': %s}".formatted(seconds, rate);
    Plan plan =
        createPlan(
            "'copies': {}, 'phases': [%s, {'duration_s': 1.3, 'uploads_per_s': 0}, %s]"
                .formatted(phase, phase));

    assertThat((double) plan.timedUploads().getUploadCount())
        .isCloseTo(2 * seconds * rate, within(1.0));
  }

  @Test
  void createPlan_copies_followTheirCountAndSpread() {
    Plan plan =
        createPlan(
            "'copies': {'min': 5, 'max': 40}, 'copy_spread_ms': {'tail': 2000},"
                + " 'packets_per_request': {'min': 1, 'max': 1}");

    List<List<Long>> uncutPayments =
        groupSendMicros(plan).values().stream().filter(times -> times.get(0) < 8_000_000).toList();
    long[] delays =
        uncutPayments.stream()
            .flatMapToLong(times -> times.stream().skip(1).mapToLong(time -> time - times.get(0)))
            .toArray();
    assertThat(uncutPayments).allSatisfy(times -> assertThat(times).hasSizeBetween(5, 40));
    assertThat(computeShare(delays.length, index -> delays[index] <= 2_000_000)).isEqualTo(1);
    assertShare(delays.length, index -> delays[index] <= 5_000, 0.5);
  }

  @Test
  void createPlan_requestSizes_stayInRange() {
    UploadSchedule schedule =
        createPlan("'packets_per_request': {'min': 300, 'max': 700}").timedUploads();

    assertThat(IntStream.range(0, schedule.getRequestCount() - 1))
        .map(request -> schedule.getEndUpload(request) - schedule.getFirstUpload(request))
        .allSatisfy(size -> assertThat(size).isBetween(300, 700));
  }

  @Test
  void createPlan_fractions_takeEffect() {
    Plan plan =
        createPlan(
            """
            'resealed_fraction': 0.3, 'hot_payee_shares': [0.5, 0.2], 'hot_payee_read_fraction': 0.25,
            'history': {'settled_payments': 100, 'replay_fraction': 0.4},
            'expiring_allowances': {'fraction': 0.15}, 'packets_per_request': {'max': 2},
            'uplink': {'slow_fraction': 0.1, 'slow_bytes_per_s': 1, 'hangup_fraction': 0.2}
            """);
    UploadSchedule schedule = plan.timedUploads();
    PaymentTable payments = plan.payments();

    assertShare(20_000, upload -> schedule.getSealIndex(upload) > 0, 0.3);
    assertShare(20_000, upload -> plan.isHistoryPayment(schedule.getPayment(upload)), 0.4);
    assertShare(payments.size(), payment -> payments.getPayee(payment) == 1000, 0.5);
    assertShare(payments.size(), payment -> payments.getPayee(payment) == 1001, 0.2);
    assertShare(schedule.getRequestCount(), schedule::isSlow, 0.1);
    assertShare(schedule.getRequestCount(), schedule::isHangup, 0.2);
    assertShare(1000, plan.allowances()::isExpiring, 0.15);
    assertShare(5000, read -> plan.readWallets()[read] == 1000, 0.25);
    assertThat(plan.allowances().size() - plan.setupAllowanceCount()).isEqualTo(500);
  }

  @Test
  void createPlan_invalidFractions_areSharesOfPayments() {
    PaymentTable payments = createPlan(INVALID_TENTHS).payments();

    for (PaymentKind kind : PaymentKind.values()) {
      double expected = kind == PaymentKind.VALID ? 0.4 : 0.1;
      assertShare(payments.size(), payment -> payments.getKind(payment) == kind, expected);
    }
    List<Integer> forged = selectPayments(payments, PaymentKind.FORGED);
    assertShare(
        forged.size(), index -> payments.getOriginal(forged.get(index)) > forged.get(index), 0.5);
  }

  @Test
  void createPlan_overspend_fitsEachPaymentButNotTheirSum() {
    Plan plan = createPlan(INVALID_TENTHS);
    PaymentTable payments = plan.payments();

    assertThat(
            selectPayments(payments, PaymentKind.OVERSPEND).stream()
                .collect(groupingBy(payments::getAllowance)))
        .isNotEmpty()
        .allSatisfy(
            (allowance, group) -> {
              var amounts = group.stream().mapToInt(payments::getAmount).summaryStatistics();
              assertThat(plan.allowances().getCeiling(allowance))
                  .isBetween(amounts.getMax(), (int) amounts.getSum() - 1);
            });
  }

  @Test
  void createPlan_serials_repeatOnlyInConflictingPairs() {
    PaymentTable payments = createPlan(INVALID_TENTHS).payments();

    Map<List<Integer>, List<Integer>> bySerial =
        IntStream.range(0, payments.size())
            .filter(payment -> payments.getKind(payment).isIntact())
            .boxed()
            .collect(
                groupingBy(
                    payment ->
                        List.of(
                            payments.getAllowance(payment), payments.getSerialOffset(payment))));
    for (List<Integer> group : bySerial.values()) {
      for (int payment : group) {
        assertThat(group).hasSize(payments.getKind(payment) == PaymentKind.SERIAL_CONFLICT ? 2 : 1);
      }
    }
  }

  @Test
  void createPlan_serialOrderAndGaps_takeEffect() {
    assertThat(listBusiestPayerSerials("ascending", 0)).hasSize(200).isSorted();
    assertThat(listBusiestPayerSerials("descending", 0.5))
        .hasSizeBetween(75, 125)
        .isSortedAccordingTo(Comparator.reverseOrder());
    List<Integer> shuffled = listBusiestPayerSerials("shuffled", 0);
    assertThat(shuffled).hasSameElementsAs(IntStream.range(0, 200).boxed().toList());
    assertThat(computeShare(199, index -> shuffled.get(index) < shuffled.get(index + 1)))
        .isBetween(0.35, 0.65);
  }

  @Test
  void createPlan_tooFewSerials_isRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan("'serials_per_allowance': 10, 'payer_zipf_exponent': 30"))
        .withMessageContaining("the serials run out");
  }

  @Test
  void createPlan_everyPayerCommitsFraud_payeesRequestTheAllowances() {
    Plan plan =
        createPlan(
            "'wallet_count': 8, 'payer_count': 6, 'payee_count': 2, 'serials_per_allowance': 4096, "
                + INVALID_TENTHS);

    assertThat(IntStream.range(plan.setupAllowanceCount(), plan.allowances().size()))
        .map(plan.allowances()::getWallet)
        .containsOnly(6, 7);
  }

  @Test
  void createPlan_seed_determinesTheSchedule() {
    assertThat(groupSendMicros(createPlan("'copies': {}")))
        .isEqualTo(groupSendMicros(createPlan("'copies': {}")))
        .isNotEqualTo(groupSendMicros(createPlan("'copies': {}, 'seed': 2")));
  }

  private static Plan createPlan(String members) {
    return Planner.createPlan(createWorkload(members));
  }

  private static List<Integer> listBusiestPayerSerials(String order, double gapFraction) {
    PaymentTable payments =
        createPlan("'serial_order': '%s', 'serial_gap_fraction': %s".formatted(order, gapFraction))
            .payments();
    return IntStream.range(0, payments.size())
        .filter(index -> payments.getKind(index).isIntact() && payments.getAllowance(index) == 0)
        .mapToObj(payments::getSerialOffset)
        .distinct()
        .toList();
  }

  private static List<Integer> selectPayments(PaymentTable payments, PaymentKind kind) {
    return IntStream.range(0, payments.size())
        .filter(payment -> payments.getKind(payment) == kind)
        .boxed()
        .toList();
  }

  private static Map<Integer, List<Long>> groupSendMicros(Plan plan) {
    UploadSchedule schedule = plan.timedUploads();
    Map<Integer, List<Long>> timesByPayment = new TreeMap<>();
    for (int request = 0; request < schedule.getRequestCount(); request++) {
      int endUpload = schedule.getEndUpload(request);
      for (int upload = schedule.getFirstUpload(request); upload < endUpload; upload++) {
        timesByPayment
            .computeIfAbsent(schedule.getPayment(upload), payment -> new ArrayList<>())
            .add(schedule.getSendMicros(request));
      }
    }
    return timesByPayment;
  }

  private static double computeShare(int count, IntPredicate predicate) {
    return (double) IntStream.range(0, count).filter(predicate).count() / count;
  }

  private static void assertShare(int count, IntPredicate predicate, double expected) {
    assertThat(computeShare(count, predicate)).isCloseTo(expected, within(0.03));
  }
}
