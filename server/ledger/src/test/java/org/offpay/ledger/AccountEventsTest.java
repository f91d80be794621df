package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

class AccountEventsTest {
  private final TestShard shard = new TestShard(0, 1);

  @Test
  void readFeed_doubleSpendUploadedTwice_hasOneEventAndTheBlock() {
    WalletId payer = shard.createWallet(100);
    WalletId payee = shard.createWallet(0);
    AllowanceTerms allowance = shard.issueAllowance(payer, 50);
    shard.settle(TestPayment.create(allowance, 0, payee, 10));
    TestPayment conflict = TestPayment.create(allowance, 0, payee, 20);
    assertThat(shard.ledger.getLatestFraudMillis()).isZero();

    shard.settle(conflict);
    shard.settle(conflict);
    shard.call(new SetWalletStatus(payer, WalletStatus.ACTIVE, "pardon"));
    shard.call(new SetWalletStatus(payer, WalletStatus.ACTIVE, "pardon"));

    long nowMillis = shard.timeMillis;
    assertThat(readAccountEvents())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("cause.timeMillis")
        .containsExactly(
            new FeedEvent.Registered(nowMillis, payer, "customer-0"),
            new FeedEvent.Registered(nowMillis, payee, "customer-1"),
            new FeedEvent.DoubleSpent(
                nowMillis, Arrays.copyOf(conflict.bytes(), PaymentLayout.SIGNED_LENGTH)),
            new FeedEvent.StatusChanged(
                nowMillis,
                payer,
                new StatusCause(WalletStatus.BLOCKED, 0, Outcome.SERIAL_CONFLICT, null)),
            new FeedEvent.StatusChanged(
                nowMillis, payer, new StatusCause(WalletStatus.ACTIVE, 0, null, "pardon")));
    assertThat(shard.ledger.getLatestFraudMillis()).isEqualTo(nowMillis);
    assertThat(shard.call(new ReadStatement(payer, 0, 100)).records()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {EntryFormat.V1, EntryFormat.V5})
  void readFeed_upgradedShard_hasAccountEventsOnlyOnceEnabled(int formerFormat) {
    shard.entryFormat = formerFormat;
    shard.createWallet(0);
    shard.entryFormat = EntryFormat.V6;
    shard.createWallet(0);
    shard.restart();
    shard.createWallet(0);
    assertThat(shard.call(new CheckAccountEvents())).isFalse();

    shard.call(new SetAccountEvents(true));
    WalletId wallet = shard.createWallet(0);

    assertThat(readAccountEvents()).extracting(FeedEvent::wallet).containsExactly(wallet);
  }

  @Test
  void encode_longestStatusChange_fitsInARecord() {
    FeedEvent event =
        new FeedEvent.StatusChanged(
            Long.MAX_VALUE,
            new WalletId(Long.MAX_VALUE),
            new StatusCause(
                WalletStatus.BLOCKED,
                Long.MAX_VALUE,
                Outcome.SERIAL_CONFLICT,
                "x".repeat(Limits.MAX_TEXT_BYTES)));

    assertThat(FeedCodec.decode(FeedCodec.encode(event))).isEqualTo(event);
  }

  private List<FeedEvent> readAccountEvents() {
    return shard.call(new ReadFeed(0, 100)).records().stream()
        .map(FeedRecord::decode)
        .filter(FeedEvent.AccountEvent.class::isInstance)
        .toList();
  }
}
