package org.offpay.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;

class BaselineReaderTest {
  private static final long START_MILLIS = 1_000;
  private static final int EARLIER_SALE_COUNT = 2;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readBaseline_saleSettlesBetweenTwoCalls_isExact(int saleCallIndex) {
    assertThat(readBaseline(callIndex -> callIndex == saleCallIndex)).isEqualTo(EARLIER_SALE_COUNT);
  }

  @Test
  void readBaseline_saleSettlesBeforeEveryCall_isTooHighByOneSale() {
    assertThat(readBaseline(callIndex -> true)).isEqualTo(EARLIER_SALE_COUNT + 1);
  }

  private static long readBaseline(IntPredicate settlesBeforeCall) {
    return new BaselineReader(new FakeShard(settlesBeforeCall), START_MILLIS)
        .readBaseline()
        .settledCount();
  }

  private static final class FakeShard implements BaselineReader.ShardCaller {
    private final List<FeedRecord> feed = new ArrayList<>();
    private final IntPredicate settlesBeforeCall;
    private int callCount;

    FakeShard(IntPredicate settlesBeforeCall) {
      this.settlesBeforeCall = settlesBeforeCall;
      for (int index = 0; index < EARLIER_SALE_COUNT; index++) {
        settleSale(START_MILLIS - 1);
      }
      settleSale(START_MILLIS);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> R call(ShardRequest<R> request) {
      if (settlesBeforeCall.test(callCount++)) {
        settleSale(START_MILLIS + callCount);
      }
      return (R) answerQuery(request);
    }

    private Object answerQuery(Object query) {
      int size = feed.size();
      if (query instanceof ReadFeed read) {
        int start = (int) read.fromPosition();
        int end = start + read.limit();
        return new FeedPage(feed.subList(start, end), end, 0, size);
      }
      return query instanceof ReadShard
          ? new ShardState(0, 1, 0, 0, 0, 0, size, size, 0, 0, 0)
          : new ReadPaymentCounts.Result(size, 0, 0);
    }

    private void settleSale(long timeMillis) {
      byte[] payment = new byte[PaymentLayout.SIGNED_LENGTH];
      payment[PaymentLayout.PAYER_OFFSET + Long.BYTES - 1] = 1;
      payment[PaymentLayout.PAYEE_OFFSET + Long.BYTES - 1] = 2;
      byte[] record = new byte[FeedCodec.RECORD_LENGTH];
      FeedCodec.encodePayment(Decision.pack(Outcome.SETTLED, 1, timeMillis), payment, 0, record);
      feed.add(new FeedRecord(feed.size(), record));
    }
  }
}
