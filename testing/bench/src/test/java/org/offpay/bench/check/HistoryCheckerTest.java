package org.offpay.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.offpay.bench.SimulatedRun.END_MICROS;
import static org.offpay.bench.SimulatedRun.START_MICROS;
import static org.offpay.bench.TestWorkloads.createWorkload;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.bench.SimulatedRun;
import org.offpay.bench.check.RunConditions.GatewayFault;
import org.offpay.bench.check.RunConditions.Outage;
import org.offpay.bench.check.RunConditions.ReplicaFault;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.SnapshotRead;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.workload.Fault.Action;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.bench.workload.Workload;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Signature;
import org.offpay.protocol.Verdict;

/** Each test gives a correct bank one defect, and expects the check that covers it to fail. */
class HistoryCheckerTest {
  private static final Workload WORKLOAD =
      createWorkload(
          """
          'copies': {'min': 2, 'max': 4}, 'expiring_allowances': {'fraction': 0.2, 'at_s': 2},
          'invalid_fractions': {'forged': 0.02, 'tampered': 0.02, 'expired': 0.02,
                                'overspend': 0.02, 'serial_conflict': 0.02, 'garbage': 0.02}
          """);
  private static final Workload HANGUPS = createWorkload("'uplink': {'hangup_fraction': 1}");

  @Test
  void checkHistory_correctBank_findsNothing() {
    assertExempted(new SimulatedRun(WORKLOAD).checkHistory(), "none");
  }

  @ParameterizedTest
  @CsvSource({
    "VALID, SETTLED, FORGED, 1, got FORGED",
    "VALID, SETTLED, EXPIRED, 1, got EXPIRED",
    "VALID, EXPIRED, SETTLED, 1, got SETTLED",
    "VALID, EXPIRED, RETIRED, 1, got RETIRED",
    "FORGED, FORGED, TAMPERED, 3, got TAMPERED",
    "GARBAGE, TAMPERED, FORGED, 3, got FORGED",
    "EXPIRED, EXPIRED, SETTLED, 3, got SETTLED",
    "SERIAL_CONFLICT, SERIAL_CONFLICT, SETTLED, 3, as did another payment with its serial",
    "SERIAL_CONFLICT, SETTLED, SERIAL_CONFLICT, 3, no payment with its serial settled",
    "OVERSPEND, SETTLED, OVERSPEND, 3, the unspent escrow covers it",
    "OVERSPEND, OVERSPEND, SETTLED, 4, exceed its ceiling",
  })
  void checkHistory_wrongOutcome_failsItsCheck(
      PaymentKind kind, Outcome correct, Outcome wrong, int check, String expectedText) {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected Outcome decide(int payment) {
            Outcome outcome = super.decide(payment);
            return payments.getKind(payment) == kind && outcome == correct ? wrong : outcome;
          }
        };

    assertViolation(run, check, expectedText);
  }

  @Test
  void checkHistory_receiptAfter31Seconds_failsCheck1UnlessInAnOutage() {
    class SlowBank extends SimulatedRun {
      SlowBank() {
        super(WORKLOAD);
      }

      @Override
      protected long getLatencyMicros() {
        return 31_000_000;
      }
    }

    assertViolation(new SlowBank(), 1, "31.0 s after delivery");
    assertExempted(new SlowBank().checkHistory(new Outage(0, START_MICROS, END_MICROS)), "outage");
    assertThat(new SlowBank().findViolations(new Outage(1, START_MICROS, END_MICROS))).isNotEmpty();
    assertThat(new SlowBank().findViolations(new Outage(0, START_MICROS, START_MICROS + 500_000)))
        .isNotEmpty();
  }

  /** An overload run tolerates late arrivals, so they must hide no other violation of check 1. */
  @Test
  void checkHistory_lateReceiptsOfLateDecisions_areReportedAndCountedSeparately() {
    SimulatedRun run =
        new SimulatedRun(createWorkload("'copies': {'min': 2, 'max': 4}")) {
          @Override
          protected long getLatencyMicros() {
            return 31_000_000;
          }

          @Override
          protected Verdict answerUpload(int payment, int upload) {
            Verdict verdict = super.answerUpload(payment, upload);
            long decisionMillis = END_MICROS / 1000 + 31_000;
            return new Verdict(
                verdict.subject(), verdict.outcome(), decisionMillis, 1, VALID_SIGNATURE);
          }
        };

    assertThat(run.findViolations())
        .anyMatch(text -> text.contains("got its receipt"))
        .anyMatch(text -> text.matches("check 1: \\d+ late receipts in total"))
        .anyMatch(text -> text.contains("was decided"))
        .anyMatch(text -> text.matches("check 1: \\d+ violations in total"));
  }

  /** A hang-up reaches gateway 0 at second 0, and its payment is decided at second 50. */
  @ParameterizedTest
  @CsvSource({
    "0, KILL, 2, 4, gateway_loss",
    "0, KILL, 4, 6,",
    "0, KILL, 4, 30,",
    "0, PARTITION, 2, 30, gateway_down",
    "0, PAUSE, 1, 6,",
    "0, PARTITION, 1, 6,",
    "0, WIPE, 2, 4, gateway_loss",
    "0, WIPE, 4, 6,",
    "0, WIPE, -5, -1,",
    "1, WIPE, 1, 40,",
  })
  void checkHistory_hangupDecidedLate_failsCheck1UnlessItsGatewayWasDownOrLostIt(
      int gateway, Action action, long startSecond, long endSecond, @Nullable String exemption) {
    long acceptanceMicros = START_MICROS - 50_000_000;
    SimulatedRun run =
        new SimulatedRun(createWorkload("'invalid_fractions': {}")) {
          @Override
          public SimulatedRun simulate() {
            int payment = plan.timedUploads().getPayment(0);
            UploadLog log = history.addUploadLog(UploadSchedule.createUntimed(new int[] {payment}));
            log.recordStart(0, acceptanceMicros);
            log.recordAcceptance(0, 0, acceptanceMicros);
            super.simulate();
            log.recordEnd(0, 0, END_MICROS, history.verdicts().findFirstVerdict(payment));
            return this;
          }

          @Override
          protected Verdict answerUpload(int payment, int upload) {
            Verdict verdict = super.answerUpload(payment, upload);
            return new Verdict(
                verdict.subject(), verdict.outcome(), START_MICROS / 1000, 1, VALID_SIGNATURE);
          }
        };
    long endMicros = acceptanceMicros + endSecond * 1_000_000;

    ViolationCollector violations =
        run.checkHistory(
            new GatewayFault(
                gateway, action, acceptanceMicros + startSecond * 1_000_000, endMicros, endMicros));

    if (exemption == null) {
      assertThat(violations.listMessages())
          .singleElement(STRING)
          .endsWith("was decided 50.0 s after delivery");
    } else {
      assertExempted(violations, exemption);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, -1, 0, unseen_refusal",
    "0, -1, 2, unseen_refusal",
    "0, -1, 3,",
    "0, -1, -2,",
    "1, -1, 0,",
    "0, 0, 0, unseen_refusal",
    "0, 1, 0,"
  })
  void checkHistory_hangupDecidedLate_failsCheck1UnlessItsGatewayWasRefusing(
      int refusingGateway, int refusedShard, long offsetSeconds, @Nullable String exemption) {
    long sentMicros = START_MICROS - 50_000_000;
    long refusalMicros = sentMicros + offsetSeconds * 1_000_000;
    SimulatedRun run =
        new SimulatedRun(createWorkload("'invalid_fractions': {}")) {
          @Override
          public SimulatedRun simulate() {
            int payment = plan.timedUploads().getPayment(0);
            UploadLog log = history.addUploadLog(UploadSchedule.createUntimed(new int[] {payment}));
            log.recordStart(0, sentMicros);
            log.recordUnansweredAttempt(0, 0, sentMicros);
            log.recordRefusal(refusingGateway, refusedShard, refusalMicros, refusalMicros);
            super.simulate();
            log.recordEnd(0, 0, END_MICROS, history.verdicts().findFirstVerdict(payment));
            return this;
          }

          @Override
          protected Verdict answerUpload(int payment, int upload) {
            Verdict verdict = super.answerUpload(payment, upload);
            return new Verdict(
                verdict.subject(), verdict.outcome(), START_MICROS / 1000, 1, VALID_SIGNATURE);
          }
        };

    ViolationCollector violations = run.checkHistory();

    if (exemption == null) {
      assertThat(violations.listMessages())
          .anyMatch(message -> message.endsWith("was decided 50.0 s after delivery"));
    } else {
      assertExempted(violations, exemption);
    }
  }

  /** A payment that expires was also written to gateway 0 at second -10, which was then killed. */
  @ParameterizedTest
  @CsvSource({
    "lost, gateway_loss",
    "kept,",
    "repeated,",
    "repeated in one datagram,",
    "pending,",
    "cut off, margin_exceeded",
    "cut off briefly,",
    "cut off after pending,"
  })
  void checkHistory_timelyAttemptOfExpiredPayment_failsCheck1UnlessEachWasLost(
      String scenario, @Nullable String exemption) {
    long sentMicros = START_MICROS - 10_000_000;
    SimulatedRun run =
        new SimulatedRun(createWorkload("'expiring_allowances': {'fraction': 0.2, 'at_s': 2}")) {
          @Override
          public SimulatedRun simulate() {
            super.simulate();
            int payment =
                IntStream.range(0, payments.size())
                    .filter(index -> payments.getKind(index) == PaymentKind.VALID)
                    .filter(index -> history.verdicts().findFirstVerdict(index) != null)
                    .filter(index -> answerUpload(index, 0).outcome() == Outcome.EXPIRED)
                    .findFirst()
                    .orElseThrow();
            UploadLog log = history.addUploadLog(UploadSchedule.createUntimed(new int[] {payment}));
            log.recordStart(0, sentMicros);
            log.recordDelivery(0, sentMicros);
            log.recordAcceptance(0, scenario.equals("kept") ? 1 : 0, sentMicros);
            if (scenario.equals("repeated")) {
              log.recordAcceptance(0, 1, sentMicros + 1);
            } else if (scenario.equals("repeated in one datagram")) {
              log.recordUploadAcceptance(0, new UploadLog.Acceptance(1, sentMicros + 1));
            } else if (scenario.endsWith("pending")) {
              log.recordPending(0, sentMicros);
            }
            log.recordEnd(0, 1, END_MICROS, history.verdicts().findFirstVerdict(payment));
            return this;
          }
        };

    ViolationCollector violations =
        run.checkHistory(
            scenario.startsWith("cut off")
                ? new GatewayFault(
                    0,
                    Action.PARTITION,
                    sentMicros,
                    START_MICROS,
                    scenario.equals("cut off briefly")
                        ? START_MICROS - 1
                        : START_MICROS + 5_000_000)
                : new GatewayFault(0, Action.KILL, sentMicros, sentMicros + 1, sentMicros + 1));

    if (exemption == null) {
      assertThat(violations.listMessages()).singleElement(STRING).endsWith("got EXPIRED");
    } else {
      assertExempted(violations, exemption);
    }
  }

  @Test
  void checkHistory_settlement3SecondsAfterTheMargin_failsCheck1DespiteAnOutage() {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected long getExpiryDelayMicros() {
            return 3_000_000;
          }
        };

    assertThat(run.findViolations(new Outage(0, START_MICROS, END_MICROS)))
        .anyMatch(text -> text.startsWith("check 1: ") && text.endsWith("got SETTLED"));
  }

  /** The margin ends at second 5, and payments settle until second 9.5. */
  @ParameterizedTest
  @CsvSource({
    "0, 1000, 2000, true",
    "0, 1000, 1100, false",
    "1, 1000, 2000, false",
    "0, 9000, 20000, false"
  })
  void checkHistory_settlementAfterTheMargin_passesOnlyWithinTheLagOfEarlierFaults(
      int shard, long startMillis, long endMillis, boolean isExempted) {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected long getExpiryDelayMicros() {
            return 4_500_000;
          }
        };

    ViolationCollector violations =
        run.checkHistory(
            new ReplicaFault(
                shard, START_MICROS + startMillis * 1000, START_MICROS + endMillis * 1000));

    if (isExempted) {
      assertExempted(violations, "expiry_lag");
    } else {
      assertThat(violations.listMessages()).anyMatch(text -> text.endsWith("got SETTLED"));
    }
  }

  @Test
  void checkHistory_expiryAtTheDeadlineWithoutTheMargin_failsCheck1() {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected long getExpiryDelayMicros() {
            return -3_000_000;
          }
        };

    assertThat(run.findViolations())
        .anyMatch(text -> text.startsWith("check 1: ") && text.endsWith("got EXPIRED"));
  }

  @Test
  void checkHistory_unansweredCopy_failsCheck1() {
    assertViolation(changeSomeReceipts(receipt -> null), 1, "has a copy with no verdict");
  }

  @Test
  void checkHistory_differentReceipts_failCheck2() {
    assertViolation(
        changeSomeReceipts(
            receipt -> new Verdict(receipt.subject(), Outcome.SETTLED, 7, 1, receipt.signature())),
        2,
        "receipts that differ");
  }

  @Test
  void checkHistory_invalidSignature_failsCheck2() {
    byte[] signature = new byte[Signature.LENGTH];
    signature[0] = 1;
    assertViolation(
        changeSomeReceipts(
            receipt ->
                new Verdict(receipt.subject(), Outcome.SETTLED, 0, 1, new Signature(signature))),
        2,
        "signature does not verify");
  }

  @Test
  void checkHistory_receiptOfAnotherSubject_failsCheck2() {
    PacketDigest subject = PacketDigest.compute(new byte[0]);
    assertViolation(
        changeSomeReceipts(
            receipt -> new Verdict(subject, Outcome.SETTLED, 0, 1, receipt.signature())),
        2,
        "got a verdict on " + subject);
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPIRED", "RETIRED"})
  void checkHistory_receiptAndOtherOutcome_failCheck3(Outcome outcome) {
    assertViolation(
        changeSomeReceipts(
            receipt -> new Verdict(receipt.subject(), outcome, 0, 1, receipt.signature())),
        3,
        "got both SETTLED and " + outcome);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void checkHistory_escrowNotReturnedOnce_failsCheck7(int releaseCount) {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected void releaseEscrow(int wallet, long amount) {
            super.releaseEscrow(wallet, releaseCount * amount);
          }
        };

    assertViolation(run, 7, "ends with balance");
  }

  /** A positive shift makes a read stale; a negative one shows money before it was sent. */
  @ParameterizedTest
  @CsvSource({"true, 50000", "false, 50000", "true, -50000", "false, -50000"})
  void checkHistory_readOfAnotherInstant_failsOnlyCheck5(boolean isPayer, long shiftMicros) {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected BalanceRead readWallet(int wallet, long micros) {
            boolean isShifted = (wallet < WORKLOAD.payerCount()) == isPayer;
            return super.readWallet(wallet, micros + (isShifted ? shiftMicros : 0));
          }
        };

    assertThat(run.findViolations()).isNotEmpty().allMatch(text -> text.startsWith("check 5: "));
  }

  @Test
  void checkHistory_snapshotOffByOne_failsCheck6() {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected SnapshotRead takeSnapshot() {
            balances[0]--;
            return super.takeSnapshot();
          }
        };

    assertViolation(run, 6, "a snapshot has");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void checkHistory_onePaymentNotAppliedOnce_failsCheck7(int applyCount) {
    SimulatedRun run =
        new SimulatedRun(WORKLOAD) {
          @Override
          protected void moveMoney(int payment) {
            for (int count = payment == 0 ? applyCount : 1; count > 0; count--) {
              super.moveMoney(payment);
            }
          }
        };

    assertViolation(run, 7, "ends with balance");
  }

  @Test
  void checkUnansweredPayments_hangupCancelsOnePayment_failsCheck7() {
    SimulatedRun cancelling =
        new SimulatedRun(HANGUPS) {
          @Override
          protected Verdict answerUpload(int payment, int upload) {
            return upload == 0 ? null : super.answerUpload(payment, upload);
          }
        };

    assertThat(checkUnansweredPayments(new SimulatedRun(HANGUPS))).isEmpty();
    assertThat(checkUnansweredPayments(cancelling))
        .isNotEmpty()
        .allMatch(text -> text.startsWith("check 7: "));
  }

  @ParameterizedTest
  @CsvSource({"true, was not in the ledger", "false, in a read"})
  void reportMissingPayments_lostPayment_isExcusableOnlyIfItsReceiptIsLater(
      boolean isReceiptLater, String expectedText) {
    SimulatedRun run =
        new SimulatedRun(HANGUPS) {
          @Override
          protected Verdict answerUpload(int payment, int upload) {
            return upload == 0 ? null : super.answerUpload(payment, upload);
          }
        }.simulate();
    HistoryChecker checker = new HistoryChecker(run.createModel(), wallet -> true);
    int[] payments = IntStream.range(0, run.history.plan().payments().size()).toArray();
    UploadLog log = run.history.addUploadLog(UploadSchedule.createUntimed(payments));
    for (int payment : payments) {
      long millis = payment == 0 && isReceiptLater ? SimulatedRun.END_MICROS / 1000 : 0;
      Verdict receipt =
          new Verdict(
              run.history.packets().getSubject(payment),
              Outcome.SETTLED,
              millis,
              1,
              SimulatedRun.VALID_SIGNATURE);
      log.recordEnd(payment, 0, SimulatedRun.END_MICROS, receipt.encode());
    }
    ViolationCollector violations = new ViolationCollector();

    checker.reportMissingPayments(
        run.history.finalReads().listReads(), SimulatedRun.END_MICROS, violations);

    assertThat(violations.listMessages())
        .isNotEmpty()
        .allMatch(text -> text.startsWith("check 7: ") && text.contains(expectedText));
    assertThat(violations.listDelays()).hasSize(isReceiptLater ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 2", "3, 0"})
  void reportMissingPayments_threeRefusedHangupsAreLost_excusesOnlyTheCountedDiscards(
      int discardedCount, int expectedViolationCount) {
    ViolationCollector violations = reportLostRefusals(discardedCount);

    assertThat(violations.listMessages())
        .hasSize(expectedViolationCount)
        .allMatch(text -> text.contains("was not in the ledger"));
    assertThat(violations.listExemptionCounts()).containsEntry("discard", (long) discardedCount);
  }

  /** The merge of several generators' results learns of the fault only after this check. */
  @ParameterizedTest
  @CsvSource({
    "0, POWER_LOSS, 1, true",
    "0, POWER_LOSS, 4, false",
    "1, POWER_LOSS, 1, false",
    "0, PARTITION, 1, false"
  })
  void reportMissingPayments_refusedHangupIsLost_isExcusedOnlyByTimelyCrashOfItsGateway(
      int gateway, Action action, long delaySeconds, boolean isExcused) {
    long faultMicros = START_MICROS + delaySeconds * 1_000_000;
    GatewayFault fault =
        new GatewayFault(gateway, action, faultMicros, faultMicros + 1, faultMicros + 2);
    RunConditions conditions = new RunConditions(0, 0, 0, List.of(fault));

    assertThat(reportLostRefusals(0).listDelays())
        .hasSize(3)
        .allMatch(delay -> delay.findExemption(conditions).isPresent() == isExcused);
  }

  /** Payments 0 to 2 hang up at gateway 0 while it refuses, and settle only at their repetition. */
  private static ViolationCollector reportLostRefusals(int discardedCount) {
    SimulatedRun run =
        new SimulatedRun(createWorkload("'invalid_fractions': {}")) {
          @Override
          protected void serveRequest(UploadLog log, int request, long micros) {}
        }.simulate();
    UploadSchedule schedule = UploadSchedule.createUntimed(new int[] {0, 1, 2});
    UploadLog hangups = run.history.addUploadLog(schedule);
    hangups.recordStart(0, START_MICROS);
    hangups.recordUnansweredAttempt(0, 0, START_MICROS);
    hangups.recordRefusal(0, UploadLog.ANY_SHARD, START_MICROS, START_MICROS);
    HistoryChecker checker = new HistoryChecker(run.createModel(), wallet -> true);
    UploadLog repetitions = run.history.addUploadLog(schedule);
    for (int payment = 0; payment < schedule.getUploadCount(); payment++) {
      Verdict receipt =
          new Verdict(
              run.history.packets().getSubject(payment),
              Outcome.SETTLED,
              END_MICROS / 1000,
              1,
              SimulatedRun.VALID_SIGNATURE);
      repetitions.recordEnd(payment, 0, END_MICROS, receipt.encode());
    }
    ViolationCollector violations = new ViolationCollector();
    violations.allowDiscards(discardedCount);
    checker.reportMissingPayments(run.history.finalReads().listReads(), END_MICROS, violations);
    return violations;
  }

  private static List<String> checkUnansweredPayments(SimulatedRun run) {
    ViolationCollector violations = new ViolationCollector();
    new HistoryChecker(run.simulate().createModel(), wallet -> true)
        .checkUnansweredPayments(run.history.finalReads().listReads(), violations);
    return violations.listMessages();
  }

  private static SimulatedRun changeSomeReceipts(UnaryOperator<Verdict> change) {
    return new SimulatedRun(WORKLOAD) {
      @Override
      protected Verdict answerUpload(int payment, int upload) {
        Verdict verdict = super.answerUpload(payment, upload);
        return verdict.isReceipt() && upload % 2000 == 1999 ? change.apply(verdict) : verdict;
      }
    };
  }

  private static void assertExempted(ViolationCollector violations, String expectedExemption) {
    assertThat(violations.listMessages()).isEmpty();
    assertThat(violations.listExemptionCounts())
        .allSatisfy(
            (name, count) ->
                assertThat(count > 0).as(name).isEqualTo(name.equals(expectedExemption)));
  }

  private static void assertViolation(SimulatedRun run, int check, String expectedText) {
    assertThat(run.findViolations())
        .anyMatch(text -> text.startsWith("check " + check + ": ") && text.contains(expectedText));
  }
}
