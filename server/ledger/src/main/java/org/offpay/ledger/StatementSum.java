package org.offpay.ledger;

import static org.offpay.ledger.BlockTotals.BLOCK_RECORD_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.SumStatement;
import org.offpay.protocol.Outcome;

/** Answers a {@link SumStatement} from {@link BlockTotals} and the archive, without the lock. */
final class StatementSum {
  /** A page ends after the block in which it exceeds either. */
  private static final int MAX_READ_COUNT = 50_000;

  private static final int MAX_OTHER_COUNT = 2_000;

  private final ArchiveQueries retained;
  private final SumStatement query;
  private final LongFunction<Optional<BlockTotals.Summary>> summaries;
  private final long wallet;
  private final List<FeedRecord> otherRecords = new ArrayList<>();
  private long saleCount;
  private long gross;
  private int readCount;

  /** {@code summaries} finds the wallet's summary of a block. */
  StatementSum(
      ArchiveQueries retained,
      SumStatement query,
      LongFunction<Optional<BlockTotals.Summary>> summaries) {
    this.retained = retained;
    this.query = query;
    this.summaries = summaries;
    wallet = query.wallet().value();
  }

  SumStatement.Result sumPage() {
    long requestedIndex = retained.positions().toIndex(query.fromPosition());
    long start = Math.max(requestedIndex, retained.startIndex());
    long end =
        Math.max(
            start, Math.min(retained.positions().toIndex(query.toPosition()), retained.endIndex()));
    TimeRuns.IndexRange range =
        retained
            .timeRuns()
            .findRange(retained.archive(), query.fromMillis(), query.toMillis(), start, end);
    if (requestedIndex < start && range.fromIndex() == start) {
      throw createTruncationError();
    }
    long index = range.fromIndex();
    while (index < range.toIndex()
        && readCount < MAX_READ_COUNT
        && otherRecords.size() < MAX_OTHER_COUNT) {
      long blockEnd = (index / BLOCK_RECORD_COUNT + 1) * BLOCK_RECORD_COUNT;
      boolean isWholeBlock =
          range.isExact() && index % BLOCK_RECORD_COUNT == 0 && blockEnd <= range.toIndex();
      index =
          isWholeBlock && addSummary(index / BLOCK_RECORD_COUNT)
              ? blockEnd
              : addRecords(index, Math.min(blockEnd, range.toIndex()), range.toIndex());
    }
    return new SumStatement.Result(
        saleCount, gross, retained.createPage(otherRecords, index), index < range.toIndex());
  }

  private boolean addSummary(long block) {
    readCount++;
    Optional<BlockTotals.Summary> found = summaries.apply(block);
    found.ifPresent(
        summary -> {
          saleCount += summary.saleCount();
          gross += summary.gross();
          Arrays.stream(summary.otherIndexes()).forEach(this::addRecord);
        });
    return found.isPresent();
  }

  /** Adds the records up to {@code blockEnd}, and returns the next index at which one may be. */
  private long addRecords(long fromIndex, long blockEnd, long rangeEnd) {
    for (long next = fromIndex; ; ) {
      long[] indexes =
          retained
              .archive()
              .listPostings(wallet, next, next == fromIndex ? BlockTotals.MIN_SALE_COUNT : 1_024);
      if (indexes.length == 0) {
        return rangeEnd;
      }
      for (long index : indexes) {
        if (index >= blockEnd) {
          return Math.min(rangeEnd, Math.max(blockEnd, index - index % BLOCK_RECORD_COUNT));
        }
        addRecord(index);
        next = index + 1;
      }
    }
  }

  private void addRecord(long index) {
    readCount++;
    byte[] record = retained.archive().read(index);
    if (record == null) {
      throw createTruncationError();
    }
    if (record[0] != FeedCodec.PAYMENT_TAG) {
      if (isInPeriod(FeedCodec.decode(record).timeMillis())) {
        otherRecords.add(retained.describeRecord(index, record));
      }
      return;
    }
    Decision decision = Decision.unpack(FeedCodec.getPackedDecision(record));
    PaymentView payment = new PaymentView(FeedCodec.getSignedPayment(record));
    // The wallet's own purchases change only its escrow.
    if (decision.outcome() != Outcome.SETTLED
        || payment.getPayee() != wallet
        || !isInPeriod(decision.decidedAtMillis())) {
      return;
    }
    if (payment.getPayer() == wallet) {
      otherRecords.add(retained.describeRecord(index, record));
    } else {
      saleCount++;
      gross += payment.getAmount();
    }
  }

  private boolean isInPeriod(long timeMillis) {
    return timeMillis >= query.fromMillis() && timeMillis < query.toMillis();
  }

  private static RefusalException createTruncationError() {
    return new RefusalException(
        RefusalCode.FEED_TRUNCATED, "the start of the range is past retention");
  }
}
