package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.AddOpenWrite;
import org.offpay.ledger.api.command.CloseOpenWrite;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.HoldRefund;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.ReplaceKeyByReference;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.ListOpenWrites;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;

class OpenWritesTest {
  private static final Reply.Refusal NO_FUNDS =
      new Reply.Refusal(RefusalCode.INSUFFICIENT_FUNDS, "no funds");

  private final RestoredShard restored = new RestoredShard();
  private final TestShard shard = restored.shard;
  private final WalletId payee = restored.payee;
  private final byte[] key = TestShard.createBytes(Limits.PUBLIC_KEY_LENGTH, 1);

  @Test
  void refuse_duringRecovery_staysOpenBeyondItUntilAnAttemptSucceeds() {
    shard.assertRefused(refuseWithdrawal("repeated"), RefusalCode.WRITE_OPEN);
    endRecovery();
    shard.assertRefused(refuseWithdrawal("repeated"), RefusalCode.WRITE_OPEN);
    shard.assertRefused(refuseWithdrawal("new"), RefusalCode.INSUFFICIENT_FUNDS);
    assertThat(restored.listOpenWrites())
        .extracting(OpenWrite::reference)
        .containsExactly("repeated");

    shard.call(new Deposit(payee, 100, "late"));
    shard.call(new Withdraw(payee, 50, "repeated"));

    shard.assertRefused(new Withdraw(payee, 50, "new"), RefusalCode.INSUFFICIENT_FUNDS);
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void cancel_openWithdrawal_refusesEveryLaterAttempt() {
    shard.assertRefused(refuseWithdrawal("typo"), RefusalCode.WRITE_OPEN);

    assertThat(shard.call(new CloseOpenWrite(restored.listOpenWrites().get(0).computeId(), true)))
        .isTrue();
    shard.call(new Deposit(payee, 100, "late"));

    shard.assertRefused(new Withdraw(payee, 50, "typo"), RefusalCode.INSUFFICIENT_FUNDS);
    shard.assertRefused(refuseWithdrawal("typo"), RefusalCode.INSUFFICIENT_FUNDS);
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void restore_writeIsOpenInTheBackup_holdsItUntilItsSenderRepeatsIt() {
    shard.assertRefused(refuseWithdrawal("typo"), RefusalCode.WRITE_OPEN);

    new RestoredLedger(shard.ledger)
        .setRestorePoint(1, RestorePoint.create(shard.timeMillis + 1, RestoredShard.GRACE_PERIOD));
    shard.restart();

    assertThat(shard.call(new ListOpenWrites(new byte[OpenWrite.ID_LENGTH], 10)).entries())
        .extracting(OpenWrite.Entry::isHeld)
        .containsExactly(true);
    shard.call(new Deposit(payee, 100, "late"));
    shard.call(new Withdraw(payee, 50, "typo"));
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void refuse_repeatedRefundAfterRecovery_staysOpenAndOutlivesItsSignature() {
    shard.call(new ReplaceKey(payee, 0, key));
    endRecovery();
    RefundInstruction repeated = createRefund(1, 0);
    shard.assertRefused(
        new RecordRefusal.OfRepeatedRefund(new RecordRefusal.OfRefundById(repeated, NO_FUNDS)),
        RefusalCode.WRITE_OPEN);
    shard.assertRefused(
        new RecordRefusal.OfRefundById(createRefund(2, 0), NO_FUNDS),
        RefusalCode.INSUFFICIENT_FUNDS);

    shard.advanceTo(repeated.expiresAtMillis() + 1);
    shard.call(new Deposit(payee, 100, "late"));

    assertThat(
            shard.call(new RefundById(repeated, 10, new byte[RequestId.LENGTH], 0)).refundedTotal())
        .isEqualTo(10);
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void refuse_newRefundDuringRecovery_isFinalUnlessItsPaymentIsMissing() {
    shard.call(new ReplaceKey(payee, 0, key));
    RefundInstruction unfunded = createRefund(1, 0);
    shard.assertRefused(
        new RecordRefusal.OfRefundById(unfunded, NO_FUNDS), RefusalCode.INSUFFICIENT_FUNDS);
    shard.assertRefused(
        new RecordRefusal.OfRefundById(
            createRefund(2, 0), new Reply.Refusal(RefusalCode.PAYMENT_NOT_ELIGIBLE, "no record")),
        RefusalCode.WRITE_OPEN);

    shard.call(new Deposit(payee, 100, "late"));

    shard.assertRefused(
        new RefundById(unfunded, 10, new byte[RequestId.LENGTH], 0),
        RefusalCode.INSUFFICIENT_FUNDS);
    assertThat(shard.call(new ListOpenWrites(new byte[OpenWrite.ID_LENGTH], 10)).entries())
        .extracting(OpenWrite.Entry::isHeld)
        .containsExactly(true);
  }

  @Test
  void refuse_refundUnderAllowanceFromAfterTheRestore_isFinal() {
    shard.call(new ReplaceKey(payee, 0, key));
    long serial = shard.issueAllowance(restored.payer, 10).firstSerial();

    shard.assertRefused(
        new RecordRefusal.OfRefundById(createRefund(1, serial), NO_FUNDS),
        RefusalCode.INSUFFICIENT_FUNDS);
  }

  @Test
  void holdRefund_replacedKey_cannotPayOrAlterItAndYieldsToAnAuthorizedKey() {
    RefundInstruction refund = createRefund(1, 0);
    RefundById payout = new RefundById(refund, 10, new byte[RequestId.LENGTH], 0);
    shard.call(new Deposit(payee, 100, "funding"));
    shard.assertRefused(new HoldRefund(refund), RefusalCode.STALE_KEY_VERSION);
    shard.call(new ReplaceKey(payee, 0, key));
    shard.call(new ReplaceKey(payee, 1, null));
    long newSerial = shard.issueAllowance(restored.payer, 10).firstSerial();
    shard.assertRefused(new HoldRefund(createRefund(2, newSerial)), RefusalCode.STALE_KEY_VERSION);

    shard.assertRefused(new HoldRefund(refund), RefusalCode.WRITE_OPEN);
    shard.assertRefused(new HoldRefund(createRefund(1, 1)), RefusalCode.WRITE_OPEN);
    shard.assertRefused(payout, RefusalCode.STALE_KEY_VERSION);
    assertThat(restored.listOpenWrites())
        .extracting(OpenWrite::details)
        .containsExactly(Cbor.encode(refund));

    shard.call(new ReplaceKey(payee, 2, key));
    assertThat(shard.call(payout).refundedTotal()).isEqualTo(10);
    assertThat(restored.listOpenWrites()).isEmpty();
  }

  @Test
  void replaceKey_repeatedInReverseOrder_leavesTheLatestKey() {
    shard.call(new ReplaceKey(payee, 1, key));
    shard.assertRefused(
        new ReplaceKey(payee, 0, TestShard.createBytes(Limits.PUBLIC_KEY_LENGTH, 2)),
        RefusalCode.STALE_KEY_VERSION);

    assertThat(shard.readWallet(payee).profile().publicKey()).isEqualTo(key);
    assertThat(shard.readWallet(payee).profile().keyVersion()).isEqualTo(2);
  }

  @Test
  void cancel_openCompensation_refusesItsRequestsButNoNewOne() {
    byte[] paymentId = new byte[Limits.DIGEST_LENGTH];
    AddOpenWrite listing =
        new AddOpenWrite(
            OpenWrite.ofCompensation(new PaymentId(paymentId), 5, new byte[0]), NO_FUNDS);
    for (String reference : List.of("first", "second")) {
      shard.assertRefused(
          new RecordRefusal.OfClaim(paymentId, reference, NO_FUNDS), RefusalCode.WRITE_OPEN);
    }
    shard.call(listing);

    cancelOpenWrites();
    shard.call(listing);

    assertThat(restored.listOpenWrites()).isEmpty();
    Compensate payout =
        new Compensate(restored.payer, paymentId, restored.lost.allowanceId(), payee, 5, 5, 5);
    for (String reference : List.of("first", "second")) {
      shard.assertRefused(
          new CompensateClaim(payout, reference, restored.payer, 0),
          RefusalCode.REFERENCE_CONFLICT);
    }
    assertThat(shard.call(new CompensateClaim(payout, "new", restored.payer, 0)).amount())
        .isEqualTo(5);
  }

  @Test
  void cancel_keyAndDevicesOfLostWallet_refusesThemAfterItsRegistration() {
    RegisterWallet registration = new RegisterWallet("lost", 0, "", null);
    WalletId wallet = new TestShard(0, 1).call(registration).wallet();
    List<Command<?>> commands =
        List.of(
            new ReplaceKey(wallet, 0, key),
            new AddDevice(wallet, "till", true, null),
            new RevokeDevice(wallet, "gate"));
    commands.forEach(command -> shard.assertRefused(command, RefusalCode.WRITE_OPEN));

    cancelOpenWrites();
    shard.call(registration);

    commands.forEach(command -> shard.assertRefused(command, RefusalCode.REFERENCE_CONFLICT));
    shard.assertRefused(new AddDevice(wallet, "gate", true, null), RefusalCode.REFERENCE_CONFLICT);
    assertThat(shard.call(new ReplaceKey(wallet, 0, null)).keyVersion()).isOne();
  }

  @Test
  void cancel_openKeyRemoval_acceptsOneWithANewReference() {
    RegisterWallet registration = new RegisterWallet("lost", 0, "", key);
    WalletId wallet = new TestShard(0, 1).call(registration).wallet();
    ReplaceKey removal = new ReplaceKey(wallet, 0, null);
    List<Command<?>> cancelled = List.of(removal, new ReplaceKeyByReference(removal, "first"));
    cancelled.forEach(command -> shard.assertRefused(command, RefusalCode.WRITE_OPEN));

    cancelOpenWrites();
    shard.call(registration);

    cancelled.forEach(command -> shard.assertRefused(command, RefusalCode.REFERENCE_CONFLICT));
    assertThat(shard.call(new ReplaceKeyByReference(removal, "second")).publicKey()).isNull();
  }

  private void cancelOpenWrites() {
    restored
        .listOpenWrites()
        .forEach(write -> shard.call(new CloseOpenWrite(write.computeId(), true)));
  }

  private RecordRefusal.OfTransaction refuseWithdrawal(String reference) {
    return new RecordRefusal.OfTransaction(
        payee, reference, ExternalTransaction.Kind.WITHDRAWAL, 50, NO_FUNDS);
  }

  private RefundInstruction createRefund(int seed, long serial) {
    return new RefundInstruction(
        payee,
        key,
        shard.timeMillis + 100,
        TestShard.createBytes(Limits.REFUND_ID_LENGTH, seed),
        restored.payer,
        serial,
        new byte[Limits.DIGEST_LENGTH],
        10);
  }

  private void endRecovery() {
    shard.advanceTo(shard.timeMillis + Duration.ofDays(7).toMillis());
  }
}
