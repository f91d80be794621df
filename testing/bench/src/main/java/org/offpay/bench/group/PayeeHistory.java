package org.offpay.bench.group;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;
import static org.offpay.bench.history.HistoryClock.NEVER;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.Movement;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.History;
import org.offpay.bench.plan.PaymentSampler;

/**
 * One generator's view of the payees that all generators share. Wallet indexes count from the first
 * payee, and times from the start of the timed run.
 *
 * @param sentCredits the credits by the time from which a read may include them
 * @param settledCredits the credits by the time from which a read must include them
 */
public record PayeeHistory(
    long[] walletIds,
    long[] deposits,
    CreditSeries sentCredits,
    CreditSeries settledCredits,
    List<BalanceRead> timedReads,
    List<BalanceRead> finalReads) {
  /**
   * The sum of the credits to each payee in each millisecond, so its size does not grow with the
   * rate.
   *
   * @param keySteps the differences between the ascending keys, which are small numbers
   */
  public record CreditSeries(long[] keySteps, long[] amounts) {
    /** A key is the payee shifted left by this many bits, plus the signed time. */
    private static final int TIME_BITS = 40;

    static long createKey(int payee, long millis) {
      return ((long) payee << TIME_BITS) + millis;
    }

    static CreditSeries of(Long2LongMap amountsByKey) {
      long[] keys = amountsByKey.keySet().longStream().sorted().toArray();
      long[] keySteps = new long[keys.length];
      Arrays.setAll(keySteps, index -> keys[index] - (index == 0 ? 0 : keys[index - 1]));
      return new CreditSeries(keySteps, Arrays.stream(keys).map(amountsByKey::get).toArray());
    }

    /** Passes each sum as a movement that is bounded on one side only. */
    void forEachSum(boolean isSettlement, Consumer<Movement> consumer) {
      long key = 0;
      for (int index = 0; index < amounts.length; index++) {
        key += keySteps[index];
        int payee = (int) ((key + (1L << (TIME_BITS - 1))) >> TIME_BITS);
        long micros = (key - createKey(payee, 0)) * MICROS_PER_MILLI;
        consumer.accept(
            new Movement(
                payee,
                amounts[index],
                0,
                isSettlement ? NEVER : micros,
                isSettlement ? micros : NEVER));
      }
    }
  }

  /**
   * Extracts the part of a history that concerns the shared payees, none of which may be a payer.
   */
  public static PayeeHistory extract(History history, LedgerModel model, long loadStartMicros) {
    int firstPayee = PaymentSampler.getFirstPayee(history.plan().workload());
    int endPayee = firstPayee + history.plan().sharedPayeeCount();
    Long2LongOpenHashMap sent = new Long2LongOpenHashMap();
    Long2LongOpenHashMap settled = new Long2LongOpenHashMap();
    model.forEachMovement(
        movement -> {
          if (movement.wallet() >= firstPayee
              && movement.wallet() < endPayee
              && !movement.isDeposit()) {
            long startMillis = toMillis(movement.earliestMicros() - loadStartMicros);
            long endMillis = toMillis(movement.latestMicros() - loadStartMicros) + 1;
            int payee = movement.wallet() - firstPayee;
            sent.addTo(CreditSeries.createKey(payee, startMillis), movement.balanceChange());
            if (movement.latestMicros() != NEVER) {
              settled.addTo(CreditSeries.createKey(payee, endMillis), movement.balanceChange());
            }
          }
        });
    UnaryOperator<List<BalanceRead>> payeeReadSelector =
        reads ->
            reads.stream()
                .filter(read -> read.wallet() >= firstPayee && read.wallet() < endPayee)
                .map(read -> shiftRead(read, -firstPayee, -loadStartMicros, -loadStartMicros))
                .toList();
    return new PayeeHistory(
        Arrays.copyOfRange(history.walletIds(), firstPayee, endPayee),
        Arrays.copyOfRange(history.deposits(), firstPayee, endPayee),
        CreditSeries.of(sent),
        CreditSeries.of(settled),
        payeeReadSelector.apply(history.timedReads().listReads()),
        payeeReadSelector.apply(history.finalReads().listReads()));
  }

  /** Returns the timed reads, each extended by {@code marginMicros} at both ends. */
  List<BalanceRead> widenReads(long marginMicros) {
    return timedReads.stream()
        .map(read -> shiftRead(read, 0, -marginMicros, marginMicros))
        .toList();
  }

  void forEachDeposit(Consumer<Movement> consumer) {
    for (int payee = 0; payee < deposits.length; payee++) {
      consumer.accept(Movement.ofDeposit(payee, deposits[payee]));
    }
  }

  void forEachCredit(Consumer<Movement> consumer) {
    sentCredits.forEachSum(/* isSettlement= */ false, consumer);
    settledCredits.forEachSum(/* isSettlement= */ true, consumer);
  }

  private static long toMillis(long micros) {
    return Math.floorDiv(micros, MICROS_PER_MILLI);
  }

  private static BalanceRead shiftRead(
      BalanceRead read, int walletShift, long startShiftMicros, long endShiftMicros) {
    return new BalanceRead(
        read.wallet() + walletShift,
        read.gateway(),
        read.startMicros() + startShiftMicros,
        read.endMicros() + endShiftMicros,
        read.balance(),
        read.escrow());
  }
}
