package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.Outcome.EXPIRED;
import static org.offpay.protocol.Outcome.FORGED;
import static org.offpay.protocol.Outcome.OVERSPEND;
import static org.offpay.protocol.Outcome.RETIRED;
import static org.offpay.protocol.Outcome.SERIAL_CONFLICT;
import static org.offpay.protocol.Outcome.SETTLED;
import static org.offpay.protocol.Outcome.UNKNOWN_PAYEE;
import static org.offpay.protocol.PaymentLayout.ALLOWANCE_ID_OFFSET;
import static org.offpay.protocol.PaymentLayout.AMOUNT_OFFSET;
import static org.offpay.protocol.PaymentLayout.BODY_LENGTH;
import static org.offpay.protocol.PaymentLayout.CREATED_AT_OFFSET;
import static org.offpay.protocol.PaymentLayout.NONCE_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYEE_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYER_KEY_OFFSET;
import static org.offpay.protocol.PaymentLayout.PAYER_OFFSET;
import static org.offpay.protocol.PaymentLayout.SERIAL_OFFSET;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/** Starts with an allowance of 100 over serials 0 to 199, whose serial 0 has paid 60. */
class SettlementTest {
  private static final long NOW = TestShard.START_MILLIS;
  private static final long EXPIRY = NOW + TestShard.LIFETIME_MILLIS;
  private static final long DEADLINE = EXPIRY + TestShard.GRACE_MILLIS;
  private static final long RETIREMENT = DEADLINE + TestShard.RETENTION_MILLIS;

  private final TestShard shard = new TestShard(0, 1);
  private final WalletId payer = shard.createWallet(150);
  private final WalletId payee = shard.createWallet(0);
  private final AllowanceTerms allowance = shard.issueAllowance(payer, 100);
  private final TestPayment first = TestPayment.create(allowance, 0, payee, 60);
  private final Decision firstDecision = shard.settle(first);

  /** Uploads at {@code timeMillis} what {@code change} makes of the first payment. */
  record Row(
      String name,
      long timeMillis,
      UnaryOperator<TestPayment> change,
      Outcome expected,
      long expectedCredit) {
    @Override
    public String toString() {
      return name;
    }
  }

  @Test
  void readPaymentCounts_copiesAndAnUnload_countsEachPaymentOnceAndNoUnload() {
    TestPayment unload = TestPayment.create(allowance, 1, payer, 10);
    TestPayment conflict = createNext(first, 0, 1);
    TestPayment overspend = createNext(first, 2, 99);

    for (int copy = 0; copy < 3; copy++) {
      List.of(first, unload, conflict, overspend).forEach(shard::settle);
    }

    assertThat(shard.call(new ReadPaymentCounts()))
        .isEqualTo(new ReadPaymentCounts.Result(1, 1, 1));
  }

  private static TestPayment createNext(TestPayment first, long serial, long amount) {
    return first.withField(SERIAL_OFFSET, serial).withField(AMOUNT_OFFSET, amount);
  }

  static List<Row> listRows() {
    return List.of(
        new Row(
            "payee on a missing shard",
            NOW,
            p -> createNext(p, 1, 1).withField(PAYEE_OFFSET, WalletId.of(1, 5).value()),
            UNKNOWN_PAYEE,
            0),
        new Row("copy after retention", RETIREMENT + 1, p -> p, RETIRED, 0),
        new Row(
            "unused serial after retention",
            RETIREMENT + 1,
            p -> createNext(p, 199, 1),
            RETIRED,
            0),
        new Row(
            "serial above the retired range",
            RETIREMENT + 1,
            p -> createNext(p, 200, 1),
            FORGED,
            0),
        new Row("serial above the range", NOW, p -> createNext(p, 200, 1), FORGED, 0),
        new Row("negative serial", NOW, p -> createNext(p, -1, 1), FORGED, 0),
        new Row("highest serial", NOW, p -> createNext(p, Long.MAX_VALUE, 1), FORGED, 0),
        new Row("unknown payer", NOW, p -> p.withField(PAYER_OFFSET, 5), FORGED, 0),
        new Row(
            "other allowance id", NOW, p -> p.withFlippedBit(ALLOWANCE_ID_OFFSET + 15), FORGED, 0),
        new Row("other key", NOW, p -> p.withFlippedBit(PAYER_KEY_OFFSET + 32), FORGED, 0),
        new Row("negated key", NOW, p -> p.withFlippedBit(PAYER_KEY_OFFSET + 64), FORGED, 0),
        new Row("zero amount", NOW, p -> createNext(p, 1, 0), FORGED, 0),
        new Row("negative amount", NOW, p -> createNext(p, 1, -5), FORGED, 0),
        new Row(
            "created after expiry",
            NOW,
            p -> createNext(p, 1, 1).withField(CREATED_AT_OFFSET, EXPIRY + 1),
            EXPIRED,
            0),
        new Row(
            "conflict created after expiry",
            NOW,
            p -> p.withField(CREATED_AT_OFFSET, EXPIRY + 1),
            EXPIRED,
            0),
        new Row("copy", NOW, p -> p, SETTLED, 0),
        new Row("copy with another signature", NOW, p -> p.withFlippedBit(BODY_LENGTH), SETTLED, 0),
        new Row("copy at the end of retention", RETIREMENT, p -> p, SETTLED, 0),
        new Row("conflict", NOW, p -> p.withFlippedBit(NONCE_OFFSET), SERIAL_CONFLICT, 0),
        new Row(
            "conflict after the deadline",
            DEADLINE + 1,
            p -> p.withFlippedBit(NONCE_OFFSET),
            SERIAL_CONFLICT,
            0),
        new Row("new after the deadline", DEADLINE + 1, p -> createNext(p, 1, 1), EXPIRED, 0),
        new Row(
            "overspend after the deadline", DEADLINE + 1, p -> createNext(p, 1, 41), EXPIRED, 0),
        new Row("one above the ceiling", NOW, p -> createNext(p, 1, 41), OVERSPEND, 0),
        new Row("overflowing amount", NOW, p -> createNext(p, 1, Long.MAX_VALUE), OVERSPEND, 0),
        new Row("exactly the ceiling", NOW, p -> createNext(p, 199, 40), SETTLED, 40),
        new Row("new at the deadline", DEADLINE, p -> createNext(p, 1, 1), SETTLED, 1));
  }

  @ParameterizedTest
  @MethodSource("listRows")
  void decide_tableRow_givesStableOutcomeAndConservesMoney(Row row) {
    shard.advanceTo(row.timeMillis());
    TestPayment payment = row.change().apply(first);

    Decision decision = shard.settle(payment);
    shard.restart();

    assertThat(decision.outcome()).isEqualTo(row.expected());
    assertThat(shard.settle(payment)).isEqualTo(decision);
    assertThat(shard.readWallet(payee).homeBalance()).isEqualTo(60 + row.expectedCredit());
    WalletState payerState = shard.readWallet(payer);
    assertThat(payerState.homeBalance() + payerState.escrow()).isEqualTo(90 - row.expectedCredit());
  }

  @Test
  void decide_laterCopyUnderAnotherSigningKey_returnsStoredKeyAndTime() {
    shard.advanceTo(NOW + 500);

    assertThat(firstDecision).isEqualTo(new Decision(SETTLED, TestPayment.SIGNING_KEY_ID, NOW));
    assertThat(shard.settle(first.withSigningKeyId(8))).isEqualTo(firstDecision);
  }

  @Test
  void decide_amountAboveMaxPaymentAmount_isOverspend() {
    AllowanceTerms limited = shard.call(shard.createIssue(payer, 50, 10, 5, 0));

    assertThat(shard.settle(TestPayment.create(limited, 0, payee, 11)).outcome())
        .isEqualTo(OVERSPEND);
    assertThat(shard.settle(TestPayment.create(limited, 1, payee, 10)).outcome())
        .isEqualTo(SETTLED);
  }

  @Test
  void findStoredDecisions_copyConflictAndNewPayment_answersOnlyTheCopy() {
    byte[] batch =
        ByteBuffer.allocate(3 * Decision.PAYMENT_LENGTH)
            .put(first.bytes())
            .put(first.withFlippedBit(NONCE_OFFSET).bytes())
            .put(createNext(first, 1, 1).bytes())
            .array();

    assertThat(
            shard.ledger.findStoredDecisions(
                batch, shard.ledger.screenPayments(batch), () -> false))
        .containsExactly(
            Decision.pack(SETTLED, TestPayment.SIGNING_KEY_ID, NOW), Decision.NONE, Decision.NONE);
    assertThat(
            shard.ledger.findStoredDecisions(batch, shard.ledger.screenPayments(batch), () -> true))
        .as("when overdue")
        .containsExactly(Decision.DEFERRED, Decision.DEFERRED, Decision.NONE);
  }

  @Test
  void findStoredDecisions_recordIsNotFetchedYet_defersItsCopyAndItsConflict() {
    shard.settle(first);
    shard.store.fetchedPosition = Long.MAX_VALUE;

    for (TestPayment payment : List.of(first, createNext(first, 0, 2))) {
      assertThat(
              shard.ledger.findStoredDecisions(
                  payment.bytes(), shard.ledger.screenAllowances(payment.bytes()), () -> false))
          .containsExactly(Decision.DEFERRED);
    }
  }

  @Test
  void findStoredDecisions_overdueWithSerialThatIsNotIssued_leavesItToTheLog() {
    byte[] batch = createNext(first, 100_000, 1).bytes();

    assertThat(
            shard.ledger.findStoredDecisions(batch, shard.ledger.screenPayments(batch), () -> true))
        .containsExactly(Decision.NONE);
  }

  @Test
  void findStoredDecisions_overdueAndScreenedBeforeItsAllowanceWasApplied_leavesItToTheLog() {
    byte[] batch = createNext(first, 1, 1).bytes();
    PaymentScreening screening = shard.ledger.screenPayments(batch);
    screening.possibleCopyIndexes().set(0);

    assertThat(shard.ledger.findStoredDecisions(batch, screening, () -> true))
        .containsExactly(Decision.NONE);
  }

  @Test
  void screenPayments_copyAndConflictOfRecentPayment_needNoLookupInFiles() {
    TestPayment recent = createNext(first, 1, 1);
    shard.settle(recent);
    byte[] batch =
        ByteBuffer.allocate(2 * Decision.PAYMENT_LENGTH)
            .put(recent.bytes())
            .put(recent.withFlippedBit(NONCE_OFFSET).bytes())
            .array();

    PaymentScreening screening = shard.ledger.screenPayments(batch);

    assertThat(screening.possibleCopyIndexes().stream()).isEmpty();
    assertThat(screening.decisions())
        .containsExactly(Decision.pack(SETTLED, TestPayment.SIGNING_KEY_ID, NOW), Decision.NONE);
  }

  @Test
  void screenPayments_copyNewAndForgedPayments_matchesOnlyTheNewOne() {
    TestPayment next = createNext(first, 1, 1);
    byte[] batch =
        ByteBuffer.allocate(4 * Decision.PAYMENT_LENGTH)
            .put(first.bytes())
            .put(next.bytes())
            .put(next.withFlippedBit(PaymentLayout.ALLOWANCE_ID_OFFSET).bytes())
            .put(next.withFlippedBit(PaymentLayout.PAYEE_OFFSET - 1).bytes())
            .array();

    PaymentScreening screening = shard.ledger.tryScreenPayments(batch);

    assertThat(screening.possibleCopyIndexes().stream()).containsExactly(0);
    assertThat(screening.matchingIndexes().stream()).containsExactly(1);
  }

  @Test
  void decide_manyConflicts_keepsEachProofOnceAndBlocksTheWallet() {
    for (int nonce = 1; nonce <= 20; nonce++) {
      shard.settle(first.withField(NONCE_OFFSET, nonce));
      shard.settle(first.withField(NONCE_OFFSET, nonce));
    }

    List<Evidence> evidence = shard.call(new ListEvidence(payer, 0, 10)).evidence();
    assertThat(evidence).hasSize(20);
    assertThat(first.bytes()).startsWith(evidence.get(19).recordedPayment());
    assertThat(first.bytes()).startsWith(evidence.get(0).recordedPayment());
    shard.assertRefused(shard.createIssue(payer, 1), RefusalCode.WALLET_BLOCKED);
    assertThat(shard.settle(createNext(first, 1, 1)).outcome()).isEqualTo(SETTLED);
  }

  @Test
  void listEvidence_endlessConflicts_isBoundedAndEndsThePageAfterThatAllowance() {
    AllowanceTerms later = shard.issueAllowance(payer, 1);
    shard.settle(TestPayment.create(later, 0, payee, 2));
    for (int nonce = 1; nonce <= 4_200; nonce++) {
      shard.settle(first.withField(NONCE_OFFSET, nonce));
    }

    assertThat(shard.call(new ListEvidence(payer, 0, 10)).evidence()).hasSize(4_104);
    assertThat(shard.call(new ListEvidence(payer, later.firstSerial(), 10)).evidence()).hasSize(1);
  }

  @Test
  void decide_copyOfConflictAfterReactivation_leavesTheWalletActive() {
    TestPayment conflict = first.withFlippedBit(NONCE_OFFSET);
    shard.settle(conflict);
    shard.call(new SetWalletStatus(payer, WalletStatus.ACTIVE, "case-1"));

    shard.settle(conflict);

    assertThat(shard.readWallet(payer).profile().status()).isEqualTo(WalletStatus.ACTIVE);
  }

  @Test
  void decide_fraudBeyondTheProofLimitAfterActivation_blocksUnlessItIsACopy() {
    for (int amount = 1; amount <= FraudEvidence.MAX_PROOFS_PER_ALLOWANCE + 1; amount++) {
      shard.settle(TestPayment.create(allowance, 0, payee, amount));
    }
    shard.call(new SetWalletStatus(payer, WalletStatus.ACTIVE, "case-1"));

    shard.settle(
        TestPayment.create(allowance, 0, payee, FraudEvidence.MAX_PROOFS_PER_ALLOWANCE + 1));
    assertThat(shard.readWallet(payer).profile().status()).isEqualTo(WalletStatus.ACTIVE);
    shard.settle(TestPayment.create(allowance, 0, payee, 50));
    assertThat(shard.readWallet(payer).profile().status()).isEqualTo(WalletStatus.BLOCKED);
  }
}
