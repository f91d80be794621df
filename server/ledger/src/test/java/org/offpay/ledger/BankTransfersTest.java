package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.ledger.TestTransfers.CLERK;
import static org.offpay.ledger.TestTransfers.createChargeback;
import static org.offpay.ledger.TestTransfers.createInstruction;
import static org.offpay.ledger.TestTransfers.createTransfer;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

class BankTransfersTest {
  private static final Reply.Refusal NO_FUNDS =
      new Reply.Refusal(RefusalCode.INSUFFICIENT_FUNDS, "no funds");

  private final TestShard shard = new TestShard(0, 2);
  private final WalletId merchant = shard.createWallet(100);
  private final WalletId customer = shard.createWallet(100);
  private final ReadRecipient.Result recipient = shard.call(new ReadRecipient(customer));

  @Test
  void transferFunds_repeatedByReferenceAfterARestart_movesMoneyOnceAndKeepsTheFirstActor() {
    shard.call(createTransfer(merchant, recipient, 30, "fee"));
    shard.restart();
    TransferInstruction repeated =
        new TransferInstruction(
            "fee",
            30,
            null,
            recipient.externalReference(),
            null,
            "Fee",
            new Attribution("another clerk", ""));

    assertThat(shard.call(new TransferFunds(merchant, repeated, recipient)).repeated()).isTrue();
    assertThat(shard.call(new RecordRefusal.OfTransfer(merchant, repeated, NO_FUNDS)).repeated())
        .isTrue();
    assertThat(readBalances()).containsExactly(70L, 130L);
    assertThat(FeedCodec.findNote(readLastRecord().bytes()))
        .isEqualTo(new EventNote(CLERK, "Fee", null));
  }

  @Test
  void transferFunds_referenceUsedWithOtherArguments_isAConflict() {
    shard.call(createTransfer(merchant, recipient, 30, "fee"));
    ReadRecipient.Result other = shard.call(new ReadRecipient(shard.createWallet(0)));

    for (ShardRequest<?> request :
        List.of(
            createTransfer(merchant, other, 30, "fee"),
            createTransfer(merchant, recipient, 31, "fee"),
            createTransfer(merchant, recipient, 100, "opening"),
            new TransferFunds(
                merchant,
                new TransferInstruction("fee", 30, customer, null, null, "Rent", CLERK),
                recipient),
            new RecordRefusal.OfTransfer(
                merchant, createInstruction(WalletId.of(0, 9), 30, "fee"), NO_FUNDS),
            new Withdraw(merchant, 30, "fee"))) {
      shard.assertRefused(request, RefusalCode.REFERENCE_CONFLICT);
    }
    assertThat(readBalances()).containsExactly(70L, 130L);
  }

  @Test
  void transferFunds_afterItsRecordedRefusal_staysRefused() {
    TransferFunds transfer = createTransfer(merchant, recipient, 150, "fee");
    shard.assertRefused(transfer, RefusalCode.INSUFFICIENT_FUNDS);
    shard.assertRefused(
        new RecordRefusal.OfTransfer(merchant, transfer.instruction(), NO_FUNDS),
        RefusalCode.INSUFFICIENT_FUNDS);
    shard.call(new Deposit(merchant, 100, "more"));

    shard.assertRefused(transfer, RefusalCode.INSUFFICIENT_FUNDS);
    assertThat(readBalances()).containsExactly(200L, 100L);
  }

  @Test
  void transferFunds_toItselfOrFromAFrozenWallet_isRefused() {
    shard.assertRefused(
        createTransfer(customer, recipient, 1, "self"), RefusalCode.INVALID_ARGUMENT);
    shard.call(new SetWalletStatus(merchant, WalletStatus.FROZEN, "freeze"));
    shard.assertRefused(createTransfer(merchant, recipient, 1, "fee"), RefusalCode.WALLET_FROZEN);

    assertThat(readBalances()).containsExactly(100L, 100L);
  }

  @Test
  void transferFunds_recipientRegisteredAfterItsShardsCut_isNotInThatSnapshot() {
    TestShard other = new TestShard(1, 2);
    other.call(new CutSnapshot(1));

    shard.call(
        createTransfer(merchant, other.call(new ReadRecipient(other.createWallet(0))), 30, "fee"));
    shard.call(new CutSnapshot(1));

    assertThat(shard.call(new ReadSnapshotRows(1, merchant, 1)).rows().get(0).balance())
        .isEqualTo(100);
  }

  @Test
  void chargeBack_besideRefunds_neverExceedsThePayment() {
    TestPayment payment = settlePayment();
    shard.call(createRefund(payment, 10));

    shard.assertRefused(createChargeback(payment, 41, "too much"), RefusalCode.LIMIT_EXCEEDED);
    shard.call(createChargeback(payment, 40, "dispute"));
    assertThat(shard.call(createChargeback(payment, 40, "dispute")).repeated()).isTrue();
    shard.assertRefused(createRefund(payment, 1), RefusalCode.LIMIT_EXCEEDED);

    assertThat(readBalances()).containsExactly(100L, 100L);
    assertThat(readLastRecord().decode()).isInstanceOf(FeedEvent.Refunded.class);
    assertThat(FeedCodec.findNote(readLastRecord().bytes()))
        .isEqualTo(new EventNote(CLERK, "", "dispute"));
  }

  @Test
  void chargeBack_frozenPayee_isApplied() {
    TestPayment payment = settlePayment();
    shard.call(new SetWalletStatus(merchant, WalletStatus.FROZEN, "freeze"));

    shard.call(createChargeback(payment, 50, "dispute"));

    assertThat(readBalances()).containsExactly(100L, 100L);
  }

  @Test
  void recordRefusal_afterARestore_listsTheWholeInstruction() {
    RestoredShard restored = new RestoredShard();
    TransferInstruction instruction = createInstruction(restored.payer, 5, "fee");

    restored.shard.assertRefused(
        new RecordRefusal.OfTransfer(restored.payee, instruction, NO_FUNDS),
        RefusalCode.WRITE_OPEN);

    assertThat(restored.listOpenWrites())
        .map(write -> Cbor.decode(write.details(), TransferInstruction.class))
        .containsExactly(instruction);
  }

  private TestPayment settlePayment() {
    TestPayment payment = TestPayment.create(shard.issueAllowance(customer, 50), 0, merchant, 50);
    shard.settle(payment);
    shard.call(new SealOutbox(0));
    return payment;
  }

  private Refund createRefund(TestPayment payment, long amount) {
    return new Refund(
        merchant,
        shard.authorize(merchant),
        PaymentId.compute(payment.bytes(), 0).toBytes(),
        customer,
        50,
        amount,
        true);
  }

  private List<Long> readBalances() {
    return Stream.of(merchant, customer)
        .map(wallet -> shard.readWallet(wallet).homeBalance())
        .toList();
  }

  private FeedRecord readLastRecord() {
    List<FeedRecord> records = shard.call(new ReadFeed(0, 100)).records();
    return records.get(records.size() - 1);
  }
}
