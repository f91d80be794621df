package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.ClaimState.Standing;
import org.offpay.ledger.api.Evidence;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.CloseCompensation;
import org.offpay.ledger.api.command.CloseOpenWrite;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.ExcludePayment;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.PayClaim;
import org.offpay.ledger.api.command.PayCompensatedClaim;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.CheckPayerKey;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

class ClaimsTest {
  private final RestoredShard restored = new RestoredShard();
  private final TestShard shard = restored.shard;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileClaim_twoOnOneSerial_onlyTheReceiptIsPayableAndThePayerIsBlocked(
      boolean isReceiptFirst) {
    TestPayment genuine = restored.createPayment(restored.lost, 0, 60);
    TestPayment doubleSpend = restored.createPayment(restored.lost, 0, 30);
    if (isReceiptFirst) {
      fileClaim(genuine, Outcome.SETTLED);
    }
    fileClaim(doubleSpend, null);
    fileClaim(genuine, Outcome.SETTLED);

    shard.assertRefused(createPayout(doubleSpend, true, true), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    shard.call(createPayout(genuine, false, false));
    assertThat(restored.readBalance(restored.payee)).isEqualTo(60);
    assertFraud(Outcome.SERIAL_CONFLICT);
    shard.assertRefused(createExclusion(genuine), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    assertThat(shard.call(createExclusion(doubleSpend))).isTrue();
  }

  @Test
  void fileClaim_receiptExceedsTheRemainingCeiling_rejectsTheLatestClaimWithout() {
    TestPayment early = restored.createPayment(restored.lost, 2, 30);
    TestPayment late = restored.createPayment(restored.lost, 1, 40);
    fileClaim(early, null);
    shard.advanceTo(shard.timeMillis + 1);
    fileClaim(late, null);

    fileClaim(restored.createPayment(restored.lost, 0, 50), Outcome.SETTLED);

    assertThat(fileClaim(early, null).standing()).isEqualTo(Standing.PAYABLE);
    assertThat(fileClaim(late, null).standing()).isEqualTo(Standing.REJECTED);
    assertFraud(Outcome.OVERSPEND);
  }

  @Test
  void payClaim_withoutReceipt_waitsForTheGracePeriodOrItsReceipt() {
    TestPayment first = restored.createPayment(restored.lost, 0, 10);
    TestPayment second = restored.createPayment(restored.lost, 1, 20);
    fileClaim(first, null);
    fileClaim(second, null);
    shard.assertRefused(createPayout(first, true, false), RefusalCode.PAYMENT_NOT_ELIGIBLE);

    fileClaim(first, Outcome.SETTLED);
    shard.call(createPayout(first, false, false));
    shard.advanceTo(shard.timeMillis + RestoredShard.GRACE_PERIOD.toMillis());
    shard.call(createPayout(second, false, false));

    assertThat(restored.readBalance(restored.payee)).isEqualTo(30);
  }

  @Test
  void payClaim_receiptAfterAnEarlyPayout_takesOnlyTheCeilingFromThePayer() {
    TestPayment doubleSpend = restored.createPayment(restored.lost, 0, 70);
    TestPayment genuine = restored.createPayment(restored.lost, 0, 80);
    fileClaim(doubleSpend, null);
    shard.call(createPayout(doubleSpend, false, true));
    fileClaim(genuine, Outcome.SETTLED);

    shard.assertRefused(createPayout(genuine, false, false), RefusalCode.INSUFFICIENT_FUNDS);
    assertThat(shard.call(createPayout(genuine, true, false)).claim().coveredAmount())
        .isEqualTo(50);
    assertThat(restored.readBalance(restored.payer)).isEqualTo(800);
    assertThat(restored.listOpenWrites()).isEmpty();
    assertFraud(Outcome.SERIAL_CONFLICT);
  }

  @Test
  void payClaim_expiredUnderSurvivingAllowance_countsItsSettledPayments() {
    shard.settle(restored.createPayment(restored.surviving, 1, 90));
    shard.advanceTo(shard.timeMillis + RestoredShard.GRACE_PERIOD.toMillis());
    TestPayment expired = restored.createPayment(restored.surviving, 0, 40);
    fileClaim(expired, Outcome.SETTLED);

    assertThat(shard.call(createPayout(expired, true, false)).claim().coveredAmount())
        .isEqualTo(30);
    assertThat(restored.readBalance(restored.payer)).isEqualTo(900);
  }

  @Test
  void fileClaim_survivingAllowance_settlesThePaymentOnce() {
    TestPayment payment = restored.createPayment(restored.surviving, 0, 40);
    shard.assertRefused(
        new FileClaim(encodePayment(payment), null, restored.surviving, false, 1),
        RefusalCode.WRITE_OPEN);

    assertThat(fileClaim(payment, Outcome.SETTLED).standing()).isEqualTo(Standing.SETTLED);
    assertThat(shard.settle(payment).outcome()).isEqualTo(Outcome.SETTLED);
    assertThat(restored.readBalance(restored.payee)).isEqualTo(40);
  }

  @Test
  void fileClaim_unload_settlesUnderSurvivingAllowanceAndIsNoClaimUnderLostOne() {
    long payer = restored.payer.value();
    fileClaim(
        restored
            .createPayment(restored.surviving, 0, 40)
            .withField(PaymentLayout.PAYEE_OFFSET, payer),
        Outcome.SETTLED);
    TestPayment lost =
        restored.createPayment(restored.lost, 0, 30).withField(PaymentLayout.PAYEE_OFFSET, payer);

    shard.assertRefused(
        new FileClaim(encodePayment(lost), Outcome.SETTLED, null, true, 1), RefusalCode.NOT_FOUND);
    assertThat(restored.readBalance(restored.payer)).isEqualTo(940);
  }

  @Test
  void fileClaim_receiptWhoseSerialWasSpentAgain_isOwedByTheBankAndNotCompensated() {
    TestPayment genuine = restored.createPayment(restored.surviving, 0, 40);
    shard.settle(restored.createPayment(restored.surviving, 0, 5));

    assertThat(fileClaim(genuine, Outcome.SETTLED).standing()).isEqualTo(Standing.DISPLACED);
    shard.assertRefused(createExclusion(genuine), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    assertThat(shard.call(createPayout(genuine, true, false)).claim().coveredAmount())
        .isEqualTo(40);
    assertFraud(Outcome.SERIAL_CONFLICT);
  }

  @Test
  void payClaim_receiptFiledAfterCompensation_isRefused() {
    TestPayment genuine = restored.createPayment(restored.surviving, 0, 40);
    shard.settle(restored.createPayment(restored.surviving, 0, 5));
    shard.call(createExclusion(genuine));

    fileClaim(genuine, Outcome.SETTLED);

    shard.assertRefused(createPayout(genuine, true, true), RefusalCode.PAYMENT_NOT_ELIGIBLE);
  }

  @ParameterizedTest
  @CsvSource({"SERIAL_CONFLICT, 0", "OVERSPEND, 1"})
  void fileClaim_rejectionBeforeThePaymentThatCausedIt_staysOpenAndNeverSettles(
      Outcome outcome, int serialIndex) {
    TestPayment rejected = restored.createPayment(restored.surviving, serialIndex, 70);
    shard.assertRefused(
        new FileClaim(encodePayment(rejected), outcome, null, true, 1), RefusalCode.WRITE_OPEN);
    shard.assertRefused(createExclusion(rejected), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    assertThat(shard.readWallet(restored.payer).profile().status()).isEqualTo(WalletStatus.BLOCKED);

    assertThat(shard.settle(restored.createPayment(restored.surviving, 0, 60)).outcome())
        .isEqualTo(Outcome.SETTLED);
    shard.call(createExclusion(rejected));

    assertThat(restored.listOpenWrites()).isEmpty();
    assertThat(restored.readBalance(restored.payee)).isEqualTo(60);
    assertFraud(outcome);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 15, 40})
  void payCompensatedClaim_displacedReceipt_givesThePayeeItsAmountOnce(long compensated) {
    WalletId guarantee = shard.createWallet(100);
    TestPayment genuine = restored.createPayment(restored.surviving, 0, 40);
    shard.settle(restored.createPayment(restored.surviving, 0, 5));
    shard.call(createExclusion(genuine));
    PayClaim payout = createPayout(genuine, true, false);
    if (compensated > 0) {
      shard.call(createCompensation(guarantee, payout, compensated));
    }

    assertThat(fileClaim(genuine, Outcome.SETTLED).standing()).isEqualTo(Standing.DISPLACED);
    assertThat(shard.call(new CloseCompensation(payout.paymentId()))).isEqualTo(compensated);
    if (compensated == 0) {
      shard.assertRefused(
          createCompensation(guarantee, payout, 40), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    }
    shard.call(new PayCompensatedClaim(payout, guarantee, compensated));
    shard.call(new PayCompensatedClaim(payout, guarantee, compensated));

    assertThat(restored.readBalance(restored.payee)).isEqualTo(45);
    assertThat(restored.readBalance(guarantee)).isEqualTo(100);
    assertThat(restored.readBalance(restored.payer)).isEqualTo(900);
  }

  @Test
  void payCompensatedClaim_lostAllowance_takesPrecedenceAndDebitsAllOrNothing() {
    WalletId guarantee = shard.createWallet(100);
    TestPayment doubleSpend = restored.createPayment(restored.lost, 0, 30);
    TestPayment genuine = restored.createPayment(restored.lost, 0, 60);
    fileClaim(doubleSpend, null);
    fileClaim(genuine, null);
    shard.call(createExclusion(genuine));
    PayClaim payout = createPayout(genuine, false, false);
    shard.call(createCompensation(guarantee, payout, 10));
    shard.call(new Withdraw(restored.payer, 850, "cash"));

    assertThat(fileClaim(genuine, Outcome.SETTLED).standing()).isEqualTo(Standing.PAYABLE);
    assertThat(fileClaim(doubleSpend, null).standing()).isEqualTo(Standing.REJECTED);
    shard.assertRefused(
        new PayCompensatedClaim(payout, guarantee, 10), RefusalCode.INSUFFICIENT_FUNDS);
    shard.call(new Deposit(restored.payer, 10, "salary"));
    shard.call(new PayCompensatedClaim(payout, guarantee, 10));

    assertThat(restored.readBalance(restored.payee)).isEqualTo(60);
    assertThat(restored.readBalance(guarantee)).isEqualTo(100);
  }

  @Test
  void excludePayment_lostAllowance_requiresItsTermsAndThePayeesOfflineChecks() {
    fileClaim(restored.createPayment(restored.lost, 0, 1), Outcome.SETTLED);
    TestPayment eligible = restored.createPayment(restored.lost, 0, 100);
    shard.assertRefused(createExclusion(eligible), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    fileClaim(restored.createPayment(restored.lost, 1, 1), null);

    TestPayment expired =
        restored
            .createPayment(restored.lost, 0, 2)
            .withField(PaymentLayout.CREATED_AT_OFFSET, restored.lost.expiresAtMillis() + 1);
    shard.assertRefused(createExclusion(expired), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    shard.assertRefused(
        createExclusion(restored.createPayment(restored.lost, 0, 101)),
        RefusalCode.PAYMENT_NOT_ELIGIBLE);
    assertThat(shard.call(createExclusion(eligible))).isTrue();
  }

  @Test
  void fileClaim_afterUploadDeadlineAndGracePeriod_needsAReceipt() {
    shard.advanceTo(restored.lost.uploadDeadlineMillis() + 1);
    TestPayment timely = restored.createPayment(restored.lost, 0, 10);
    fileClaim(timely, null);
    shard.advanceTo(shard.timeMillis + RestoredShard.GRACE_PERIOD.toMillis());
    TestPayment late = restored.createPayment(restored.lost, 1, 20);

    shard.assertRefused(
        new FileClaim(encodePayment(late), null, restored.lost, true, 1),
        RefusalCode.PAYMENT_NOT_ELIGIBLE);
    assertThat(fileClaim(timely, null).standing()).isEqualTo(Standing.PAYABLE);
    assertThat(fileClaim(late, Outcome.SETTLED).standing()).isEqualTo(Standing.PAYABLE);
  }

  @Test
  void payClaim_frozenPayer_paysAsFromEscrow() {
    TestPayment payment = restored.createPayment(restored.lost, 0, 60);
    fileClaim(payment, Outcome.SETTLED);
    shard.call(new SetWalletStatus(restored.payer, WalletStatus.FROZEN, "freeze"));

    shard.call(createPayout(payment, false, false));

    assertThat(restored.readBalance(restored.payee)).isEqualTo(60);
    shard.assertRefused(new Withdraw(restored.payer, 1, "cash"), RefusalCode.WALLET_FROZEN);
  }

  @Test
  void holdClaim_signedWithThePayersKey_isListedUntilItIsCancelled() {
    TestPayment payment = restored.createPayment(restored.lost, 0, 60);
    HoldClaim hold = createHold(payment);
    shard.call(new ReplaceKey(restored.payer, 0, restored.lost.payerKey()));

    shard.assertRefused(hold, RefusalCode.WRITE_OPEN);

    shard.assertRefused(createPayout(payment, true, true), RefusalCode.NOT_FOUND);
    shard.call(new CloseOpenWrite(restored.listOpenWrites().get(0).computeId(), true));
    shard.assertRefused(hold, RefusalCode.REFERENCE_CONFLICT);
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void holdClaim_beforeThePayersKeyReturns_staysListedAndCanBeApprovedAfterwards() {
    HoldClaim hold = createHold(restored.createPayment(restored.lost, 0, 60));
    shard.assertRefused(hold, RefusalCode.WRITE_OPEN);
    shard.advanceTo(shard.timeMillis + Duration.ofDays(7).toMillis());

    shard.assertRefused(hold, RefusalCode.WRITE_OPEN);
    shard.assertRefused(
        createHold(restored.createPayment(restored.lost, 1, 5)), RefusalCode.PAYMENT_NOT_ELIGIBLE);
    assertThat(shard.call(new CheckPayerKey(hold.claim()))).isFalse();
    shard.call(new ReplaceKey(restored.payer, 0, restored.lost.payerKey()));
    shard.call(new ReplaceKey(restored.payer, 1, null));
    assertThat(shard.call(new CheckPayerKey(hold.claim()))).isTrue();
    assertThat(restored.listOpenWrites()).hasSize(1);
  }

  @Test
  void checkPayerKey_replacementsRepeatedInReverseOrder_acceptsTheEarlierKey() {
    HoldClaim hold = createHold(restored.createPayment(restored.lost, 0, 60));
    shard.call(new ReplaceKey(restored.payer, 1, null));

    shard.assertRefused(
        new ReplaceKey(restored.payer, 0, restored.lost.payerKey()), RefusalCode.STALE_KEY_VERSION);

    assertThat(shard.call(new CheckPayerKey(hold.claim()))).isTrue();
    assertThat(shard.readWallet(restored.payer).profile().publicKey()).isNull();
  }

  @Test
  void holdClaim_receiptWhoseSerialAnotherPaymentHasTaken_isListed() {
    TestPayment settled = restored.createPayment(restored.surviving, 0, 30);
    fileClaim(settled, Outcome.SETTLED);
    HoldClaim displaced = createHold(restored.createPayment(restored.surviving, 0, 60));

    shard.assertRefused(createHold(settled), RefusalCode.NOT_FOUND);
    shard.assertRefused(displaced, RefusalCode.WRITE_OPEN);

    assertThat(shard.call(new CheckPayerKey(displaced.claim()))).isTrue();
    assertThat(shard.call(displaced.claim()).standing()).isEqualTo(Standing.DISPLACED);
  }

  private static HoldClaim createHold(TestPayment payment) {
    return new HoldClaim(new FileClaim(encodePayment(payment), Outcome.SETTLED, null, true, 1));
  }

  private Compensate createCompensation(WalletId guarantee, PayClaim payout, long amount) {
    return new Compensate(
        guarantee,
        payout.paymentId(),
        restored.lost.allowanceId(),
        restored.payee,
        amount,
        100,
        100);
  }

  private ClaimState fileClaim(TestPayment payment, Outcome formerOutcome) {
    return shard.call(
        new FileClaim(
            encodePayment(payment),
            formerOutcome,
            formerOutcome == null ? restored.lost : null,
            true,
            1));
  }

  private PayClaim createPayout(
      TestPayment payment, boolean coversShortfall, boolean overridesHold) {
    return new PayClaim(
        restored.payer,
        payment.getField(PaymentLayout.SERIAL_OFFSET),
        PaymentId.compute(payment.bytes(), 0).toBytes(),
        coversShortfall,
        overridesHold);
  }

  private static ExcludePayment createExclusion(TestPayment payment) {
    return new ExcludePayment(encodePayment(payment), 1);
  }

  private static byte[] encodePayment(TestPayment payment) {
    return Arrays.copyOf(payment.bytes(), PaymentLayout.SIGNED_LENGTH);
  }

  private void assertFraud(Outcome expected) {
    assertThat(shard.call(new ListEvidence(restored.payer, 0, 10)).evidence())
        .extracting(Evidence::outcome)
        .containsOnly(expected);
    assertThat(shard.readWallet(restored.payer).profile().status()).isEqualTo(WalletStatus.BLOCKED);
  }
}
