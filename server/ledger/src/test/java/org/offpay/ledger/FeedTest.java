package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.RemoveFeedConsumer;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadFeedExtent;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.protocol.WalletId;

class FeedTest {
  private final TestShard shard = TestShard.createWithoutAccountEvents();
  private final WalletId payer = shard.createWallet(100);
  private final WalletId payee = shard.createWallet(0);
  private final AllowanceTerms allowance = shard.issueAllowance(payer, 50);

  @BeforeEach
  void settlePayments() {
    shard.settle(TestPayment.create(allowance, 9, payee, 1));
    shard.settle(TestPayment.create(allowance, 2, payer, 2));
    shard.call(new Withdraw(payer, 3, "w".repeat(Limits.MAX_TEXT_BYTES)));
    shard.settle(TestPayment.create(allowance, 5, payee, 48));
    shard.settle(TestPayment.create(allowance, 0, payee, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100})
  void readPages_anyPageSize_returnsEachRecordOnceInOrder(int limit) {
    assertThat(readAmounts(position -> new ReadFeed(position, limit)))
        .containsExactly(100L, 50L, 1L, 2L, 3L, 48L, 4L);
    assertThat(readAmounts(position -> new ReadStatement(payer, position, limit)))
        .containsExactly(100L, 50L, 1L, 2L, 3L, 48L, 4L);
    assertThat(readAmounts(position -> new ReadStatement(payee, position, limit)))
        .containsExactly(1L, 4L);
  }

  @Test
  void listPayments_serialRange_returnsItsDecisionsBySerial() {
    assertThat(shard.call(new ListPayments(payer, 0, 9)).records())
        .extracting(record -> record.decode().amount())
        .containsExactly(4L, 2L, 48L);
  }

  @Test
  void truncate_registeredConsumer_waitsForItsCursor() {
    shard.call(new SetFeedCursor("core", 0));
    shard.advanceTo(allowance.retireAtMillis() + 1);
    assertThat(shard.call(new ReadFeed(0, 100)).records()).hasSize(8);

    shard.call(new SetFeedCursor("core", 3));
    assertThat(shard.call(new SetFeedCursor("core", 1)).position()).isEqualTo(3);
    shard.assertRefused(new ReadFeed(2, 100), RefusalCode.FEED_TRUNCATED);
    assertThat(shard.call(new ReadFeed(3, 100)).records()).hasSize(5);

    shard.call(new RemoveFeedConsumer("core"));
    assertThat(shard.store.getRecordCount()).isZero();
  }

  @Test
  void setCursor_repeatedAfterTheLimitRefusedIt_staysRefused() {
    for (int index = 0; index < 64; index++) {
      shard.call(new SetFeedCursor("consumer-" + index, 0));
    }
    shard.assertRefused(new SetFeedCursor("excess", 0), RefusalCode.LIMIT_EXCEEDED);
    shard.call(new RemoveFeedConsumer("consumer-0"));

    shard.assertRefused(new SetFeedCursor("excess", 0), RefusalCode.LIMIT_EXCEEDED);
    assertThat(shard.call(new SetFeedCursor("new-name", 2)).position()).isEqualTo(2);
  }

  @Test
  void readPages_afterSeveralRestores_skipsAndRefusesOnlyLostPositions() {
    List<Long> lostPositions = new ArrayList<>();
    for (long amount : new long[] {11, 0, 12}) {
      lostPositions.add(shard.ledger.getState().feedEndPosition() + 1);
      new RestoredLedger(shard.ledger)
          .setRestorePoint(1, RestorePoint.create(shard.timeMillis, Duration.ZERO));
      shard.restart();
      if (amount > 0) {
        shard.call(new Deposit(payee, amount, "deposit-" + amount));
      }
    }

    assertThat(readAmounts(position -> new ReadFeed(position, 1)))
        .containsExactly(100L, 50L, 1L, 2L, 3L, 48L, 4L, 11L, 12L);
    assertThat(readAmounts(position -> new ReadStatement(payee, position, 1)))
        .containsExactly(1L, 4L, 11L, 12L);
    for (long position : lostPositions) {
      shard.assertRefused(new ReadFeed(position, 1), RefusalCode.CURSOR_LOST);
      shard.assertRefused(new ReadStatement(payee, position, 1), RefusalCode.CURSOR_LOST);
      shard.assertRefused(new SetFeedCursor("core", position), RefusalCode.CURSOR_LOST);
      assertThat(shard.call(new ReadFeedExtent()).positions().rewindIfLost(position))
          .isEqualTo(position - 1);
      assertThat(shard.call(new ReadFeedExtent()).positions().rewindIfLost(position - 1))
          .isEqualTo(position - 1);
    }
  }

  private List<Long> readAmounts(Function<Long, Query<FeedPage>> createQuery) {
    List<Long> amounts = new ArrayList<>();
    FeedPage page = new FeedPage(List.of(), 0, 0, Long.MAX_VALUE);
    while (page.nextPosition() < page.endPosition()) {
      page = shard.call(createQuery.apply(page.nextPosition()));
      page.records().forEach(record -> amounts.add(record.decode().amount()));
    }
    return amounts;
  }
}
