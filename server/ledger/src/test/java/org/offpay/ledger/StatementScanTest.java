package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

class StatementScanTest {
  private static final byte[] DEVICE_ID = {0, 0, 0, 0, 0, 1};

  private record Entry(long position, long timeMillis, boolean isOnDevice) {}

  @Property(seed = "1", tries = 200)
  void readPage_followingNextPosition_returnsEachSelectedRecordOnce(
      @ForAll long seed, @ForAll boolean isNewestFirst, @ForAll boolean filtersDevice) {
    Random random = new Random(seed);
    TestShard shard = new TestShard(0, 1);
    shard.entryFormat = random.nextBoolean() ? EntryFormat.V4 : EntryFormat.V5;
    WalletId wallet = shard.createWallet(0);
    List<Entry> entries = generateHistory(shard, wallet, random);
    long fromMillis = random.nextBoolean() ? 0 : TestShard.START_MILLIS + random.nextInt(100);
    long toMillis =
        random.nextBoolean() ? Long.MAX_VALUE : TestShard.START_MILLIS + random.nextInt(200);

    List<Long> actual =
        readPositions(
            shard,
            new ScanStatement(
                wallet,
                0,
                Long.MAX_VALUE,
                fromMillis,
                toMillis,
                filtersDevice ? DEVICE_ID : null,
                null,
                isNewestFirst,
                1 + random.nextInt(9)));

    assertThat(actual)
        .isEqualTo(
            entries.stream()
                .filter(
                    entry ->
                        entry.timeMillis() >= fromMillis
                            && entry.timeMillis() < toMillis
                            && (entry.isOnDevice() || !filtersDevice))
                .map(Entry::position)
                .sorted(Comparator.comparingLong(position -> isNewestFirst ? -position : position))
                .toList());
  }

  @Property(seed = "1")
  void readPage_moreOtherSalesThanOnePageExamines_continuesAfterEmptyPages(
      @ForAll boolean isNewestFirst) {
    TestShard shard = new TestShard(0, 1);
    shard.entryFormat = EntryFormat.V4;
    WalletId wallet = shard.createWallet(0);
    AllowanceTerms terms = shard.issueAllowance(shard.createWallet(10), 10);
    shard.settle(createSale(terms, 0, wallet, true));
    for (int index = 0; index < 2 * StatementScan.MAX_FILTERED_COUNT; index++) {
      shard.call(new Deposit(wallet, 1, "deposit-" + index));
    }
    shard.settle(createSale(terms, 1, wallet, true));

    assertThat(
            readPositions(
                shard,
                new ScanStatement(
                    wallet,
                    0,
                    Long.MAX_VALUE,
                    0,
                    Long.MAX_VALUE,
                    DEVICE_ID,
                    null,
                    isNewestFirst,
                    10)))
        .hasSize(2);
  }

  @Property(seed = "1")
  void readPage_deviceOfABusyWallet_needsOnePage(@ForAll boolean isNewestFirst) {
    TestShard shard = new TestShard(0, 1);
    WalletId wallet = shard.createWallet(0);
    AllowanceTerms terms = shard.issueAllowance(shard.createWallet(10), 10);
    shard.settle(createSale(terms, 0, wallet, true));
    for (int index = 0; index < StatementScan.MAX_FILTERED_COUNT; index++) {
      shard.call(new Deposit(wallet, 1, "deposit-" + index));
    }
    shard.settle(createSale(terms, 1, wallet, false));
    shard.settle(createSale(terms, 2, wallet, true));

    ScanStatement.Result result =
        shard.call(
            new ScanStatement(
                wallet, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE, DEVICE_ID, null, isNewestFirst, 2));

    assertThat(result.page().records()).hasSize(2);
    assertThat(result.page().nextPosition())
        .isEqualTo(isNewestFirst ? result.fromPosition() : result.toPosition());
  }

  @Property(seed = "1")
  void readPage_payerWithManyPayments_readsBoundedSerialsAndOmitsNothing(
      @ForAll boolean isNewestFirst) {
    TestShard shard = new TestShard(0, 1);
    shard.entryFormat = EntryFormat.V4;
    WalletId payer = shard.createWallet(10_000);
    WalletId payee = shard.createWallet(0);
    List<AllowanceTerms> allowances = new ArrayList<>();
    int upgradeIndex = 6;
    for (int index = 0; index < 40; index++) {
      shard.entryFormat = index < upgradeIndex ? EntryFormat.V4 : EntryFormat.V5;
      allowances.add(shard.call(shard.createIssue(payer, 3, 3, 4096, 0)));
      shard.settle(TestPayment.create(allowances.get(index), 0, payee, 1));
    }
    Collections.shuffle(allowances, new Random(1));
    for (AllowanceTerms terms : allowances) {
      shard.settle(TestPayment.create(terms, 3, payer, 1));
      shard.settle(TestPayment.create(terms, 2, payee, 1));
      shard.settle(TestPayment.create(terms, 1, payer, 1));
    }
    shard.restart();
    ScanStatement query =
        new ScanStatement(
            payer, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE, null, null, isNewestFirst, 7);

    shard.call(query);

    assertThat(shard.store.visitedSerialCount).isEqualTo(4L * upgradeIndex);
    assertThat(readPositions(shard, query))
        .isEqualTo(
            LongStream.range(0, shard.ledger.getState().feedEndPosition())
                .boxed()
                .sorted(Comparator.comparingLong(position -> isNewestFirst ? -position : position))
                .toList());
  }

  @Property(seed = "1", tries = 200)
  void readPage_periodAfterClockCorrections_returnsExactlyItsRecords(
      @ForAll long seed, @ForAll boolean isNewestFirst, @ForAll boolean isUpgraded) {
    Random random = new Random(seed);
    TestShard shard = new TestShard(0, 1);
    shard.entryFormat = isUpgraded ? EntryFormat.V4 : EntryFormat.V5;
    WalletId wallet = shard.createWallet(0);
    long fromMillis = TestShard.START_MILLIS + random.nextInt(60);
    long toMillis =
        fromMillis + random.nextInt(60) + (isUpgraded ? 0 : 3_600_000L * random.nextInt(2));
    List<Long> expected = new ArrayList<>();
    for (long position = 0; position < 60; position++) {
      if (position == 30) {
        shard.entryFormat = EntryFormat.V5;
      }
      long offsetMillis = position % 20 / 5 == 1 ? 3_600_000 : 0;
      long timeMillis = TestShard.START_MILLIS + position + offsetMillis;
      shard.call(new AdvanceClock(timeMillis, 1, position, false));
      assertThat(shard.call(new Deposit(wallet, 1, "deposit-" + position)).timeMillis())
          .isEqualTo(timeMillis);
      if (timeMillis >= fromMillis && timeMillis < toMillis) {
        expected.add(position);
      }
    }
    shard.restart();

    assertThat(
            readPositions(
                shard,
                new ScanStatement(
                    wallet, 0, Long.MAX_VALUE, fromMillis, toMillis, null, null, isNewestFirst, 4)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  /** Alternates bursts of the wallet's sales with gaps, which both resize the backward window. */
  private static List<Entry> generateHistory(TestShard shard, WalletId wallet, Random random) {
    WalletId payer = shard.createWallet(1_000);
    AllowanceTerms terms = shard.call(shard.createIssue(payer, 1_000, 1, 300, 0));
    List<Entry> entries = new ArrayList<>();
    boolean isBurst = false;
    int upgradeIndex = random.nextInt(terms.serialCount() + 50);
    for (int index = 0; index < terms.serialCount(); index++) {
      if (index == upgradeIndex) {
        shard.entryFormat = EntryFormat.V5;
      }
      isBurst ^= random.nextInt(20) == 0;
      shard.timeMillis += random.nextInt(2);
      Entry entry =
          new Entry(
              shard.ledger.getState().feedEndPosition(), shard.timeMillis, random.nextBoolean());
      shard.settle(createSale(terms, index, isBurst ? wallet : payer, entry.isOnDevice()));
      if (isBurst) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static TestPayment createSale(
      AllowanceTerms terms, int serialIndex, WalletId payee, boolean isOnDevice) {
    return TestPayment.create(terms, serialIndex, payee, 1)
        .withField(PaymentLayout.REQUEST_ID_OFFSET, isOnDevice ? 1L << Short.SIZE : 0);
  }

  private static List<Long> readPositions(TestShard shard, ScanStatement first) {
    List<Long> positions = new ArrayList<>();
    long from = first.fromPosition();
    long to = first.toPosition();
    while (from < to) {
      ScanStatement.Result result =
          shard.call(
              new ScanStatement(
                  first.wallet(),
                  from,
                  to,
                  first.fromMillis(),
                  first.toMillis(),
                  first.deviceId(),
                  first.paymentIdPrefix(),
                  first.newestFirst(),
                  first.limit()));
      assertThat(result.page().records()).hasSizeLessThanOrEqualTo(first.limit());
      result.page().records().forEach(record -> positions.add(record.position()));
      from = first.newestFirst() ? result.fromPosition() : result.page().nextPosition();
      to = first.newestFirst() ? result.page().nextPosition() : result.toPosition();
    }
    return positions;
  }
}
