package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.protocol.WalletId;

class RefundAnswersTest {
  private static final byte[] DEVICE_KEY = TestShard.createBytes(65, 1);
  private static final Reply.Refusal REFUSAL =
      new Reply.Refusal(RefusalCode.PAYMENT_NOT_ELIGIBLE, "unsettled");

  private final TestShard shard = new TestShard(0, 1);
  private final WalletId payee = shard.createWallet(100);
  private final WalletId payer = shard.createWallet(0);

  @BeforeEach
  void addDevice() {
    shard.call(new AddDevice(payee, "till", true, DEVICE_KEY));
  }

  @Test
  void refuse_afterAnotherAttemptWasPaid_returnsItsResult() {
    Refund.Result paid = shard.call(createRefund(1));

    assertThat(shard.call(createRefusal(1))).isEqualTo(paid);
    assertThat(shard.readWallet(payee).homeBalance()).isEqualTo(90);
  }

  @Test
  void refund_attemptDelayedPastRevocation_movesNoMoney() {
    RefundById delayed = createRefund(1);
    shard.call(new RevokeDevice(payee, "till"));

    shard.assertRefused(delayed, RefusalCode.STALE_KEY_VERSION);
  }

  @Test
  void refuse_beyondQuota_evictsOnlyRefusalsWhoseAttemptsHaveExpired() {
    int quota = RefundAnswers.MAX_REFUSALS_PER_WALLET;
    RefundById delayed = createRefund(0);
    for (int id = 0; id < quota; id++) {
      shard.assertRefused(createRefusal(id), REFUSAL.code());
    }
    shard.restart();

    shard.assertRefused(createRefusal(quota), RefusalCode.REFUSAL_QUOTA_EXCEEDED);
    shard.assertRefused(delayed, REFUSAL.code());
    assertThat(shard.call(createRefund(-1)).refundedTotal()).isEqualTo(10);

    shard.advanceTo(shard.timeMillis + RefundAnswers.MIN_REFUSAL_AGE_MILLIS);
    shard.assertRefused(createRefusal(quota), REFUSAL.code());
    shard.assertRefused(delayed, RefusalCode.REQUEST_EXPIRED);
    shard.assertRefused(createRefund(1), REFUSAL.code());
    assertThat(
            Rows.list(
                shard.store,
                Table.REFUND_ANSWER.createKey(),
                Table.REFUND_ANSWER.createEndKey(),
                Integer.MAX_VALUE,
                (key, value) -> key))
        .hasSize(quota + 1);
  }

  @Test
  void encodeRefund_largestValues_keepsEventAndOriginApart() {
    long max = Long.MAX_VALUE;
    FeedEvent.Refunded event =
        new FeedEvent.Refunded(
            max, new WalletId(max), max, new WalletId(max), TestShard.createBytes(32, 1));
    RefundOrigin origin =
        new RefundOrigin(new byte[16], new byte[6], max, new byte[16], Long.MIN_VALUE);
    byte[] record = FeedCodec.encodeRefund(event, origin);

    assertThat(FeedCodec.decode(record)).usingRecursiveComparison().isEqualTo(event);
    assertThat(FeedCodec.findRefundOrigin(record)).usingRecursiveComparison().isEqualTo(origin);
    assertThat(FeedCodec.findRefundOrigin(FeedCodec.encode(event))).isNull();
  }

  private RefundById createRefund(int id) {
    return new RefundById(createInstruction(id), 50, new byte[16], 0);
  }

  private RecordRefusal.OfRefundById createRefusal(int id) {
    return new RecordRefusal.OfRefundById(createInstruction(id), REFUSAL);
  }

  private RefundInstruction createInstruction(int id) {
    return new RefundInstruction(
        payee,
        DEVICE_KEY,
        shard.timeMillis + 100,
        TestShard.createBytes(16, id),
        payer,
        0,
        new byte[32],
        10);
  }
}
