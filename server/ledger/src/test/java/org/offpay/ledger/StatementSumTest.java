package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.SumStatement;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;

class StatementSumTest {
  private final TestShard shard = TestShard.createWithoutAccountEvents();
  private final Random random = new Random(1);
  private final WalletId hot = shard.createWallet(1_000_000);
  private final WalletId rare = shard.createWallet(0);
  private final WalletId other = shard.createWallet(0);
  private final List<FeedRecord> feed = new ArrayList<>();

  @Test
  void sumPage_randomRangesOverSeveralBlocksAndRestarts_equalsTheSumOfTheFeed() {
    AllowanceTerms own = shard.issueAllowance(hot, 10_000);
    for (int round = 0; round < 180; round++) {
      AllowanceTerms allowance = shard.issueAllowance(shard.createWallet(100_000), 100_000);
      for (int serial = 0; serial < 200; serial++) {
        int draw = random.nextInt(1_000);
        shard.settle(
            TestPayment.create(
                allowance,
                serial,
                draw < 1 ? rare : draw < 400 ? hot : other,
                1 + random.nextInt(400)));
      }
      // An unload, a purchase or an overspend, and a withdrawal.
      shard.settle(
          TestPayment.create(
              own, round, round % 2 == 0 ? hot : other, round % 7 == 0 ? 20_000 : 3));
      shard.call(new Withdraw(hot, 1, "withdrawal-" + round));
      shard.advanceTo(shard.timeMillis + 1);
      if (round % 50 == 49) {
        shard.restart();
      }
    }
    FeedPage page;
    do {
      page = shard.call(new ReadFeed(feed.size(), 1_000));
      feed.addAll(page.records());
    } while (feed.size() < page.endPosition());

    for (WalletId wallet : List.of(hot, rare)) {
      assertSum(new SumStatement(wallet, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE));
      for (int attempt = 0; attempt < 10; attempt++) {
        int from = random.nextInt(feed.size());
        int to = from + random.nextInt(feed.size() - from);
        assertSum(new SumStatement(wallet, from, to, 0, Long.MAX_VALUE));
        assertSum(
            new SumStatement(
                wallet,
                0,
                Long.MAX_VALUE,
                feed.get(from).decode().timeMillis(),
                feed.get(to).decode().timeMillis()));
      }
    }
    long readCount = shard.store.readRecordCount;
    assertSum(new SumStatement(hot, 0, 4 * BlockTotals.BLOCK_RECORD_COUNT, 0, Long.MAX_VALUE));
    assertThat(shard.store.readRecordCount - readCount)
        .as("records read for 13,000 sales")
        .isLessThan(400);
  }

  @Test
  void sumPage_startIsPastRetention_isRefused() {
    shard.advanceTo(shard.issueAllowance(hot, 1).retireAtMillis() + 1);

    shard.assertRefused(
        new SumStatement(hot, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE), RefusalCode.FEED_TRUNCATED);
  }

  private void assertSum(SumStatement query) {
    long saleCount = 0;
    long gross = 0;
    List<Long> otherPositions = new ArrayList<>();
    for (FeedRecord record : feed) {
      FeedEvent event = record.decode();
      if (record.position() < query.fromPosition()
          || record.position() >= query.toPosition()
          || event.timeMillis() < query.fromMillis()
          || event.timeMillis() >= query.toMillis()) {
        continue;
      }
      boolean isOwn = event.wallet().equals(query.wallet());
      boolean isPayment = record.bytes()[0] == FeedCodec.PAYMENT_TAG;
      boolean isCredit =
          isPayment
              && Decision.unpack(FeedCodec.getPackedDecision(record.bytes())).outcome()
                  == Outcome.SETTLED
              && new PaymentView(FeedCodec.getSignedPayment(record.bytes())).getPayee()
                  == query.wallet().value();
      if (isCredit && !isOwn) {
        saleCount++;
        gross += event.amount();
      } else if (isOwn && (isCredit || !isPayment)) {
        otherPositions.add(record.position());
      }
    }

    SumStatement.Result result = shard.call(query);

    assertThat(result.hasMore()).isFalse();
    assertThat(List.of(result.saleCount(), result.gross()))
        .as("%s", query)
        .containsExactly(saleCount, gross);
    assertThat(result.otherRecords().records())
        .extracting(FeedRecord::position)
        .isEqualTo(otherPositions);
  }
}
