package org.offpay.bench.group;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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
 * One generator's view of the payees, which all generators share. Wallet indexes count from the
 * first payee, and times from the start of the timed run.
 *
 * @param credits four values for each credit: payee, amount, and the start and the length in
 *     milliseconds of the interval in which it settled
 */
public record PayeeHistory(
    long[] walletIds,
    long[] deposits,
    int[] credits,
    List<BalanceRead> timedReads,
    List<BalanceRead> finalReads) {
  private static final int VALUES_PER_CREDIT = 4;

  /** Extracts the part of a history that concerns its payees, none of which may be a payer. */
  public static PayeeHistory extract(History history, LedgerModel model, long loadStartMicros) {
    int firstPayee = PaymentSampler.getFirstPayee(history.plan().workload());
    int endPayee = firstPayee + history.plan().workload().payeeCount();
    IntArrayList credits = new IntArrayList();
    model.forEachMovement(
        movement -> {
          if (movement.wallet() >= firstPayee
              && movement.wallet() < endPayee
              && !movement.isDeposit()) {
            long startMillis = toMillis(movement.earliestMicros() - loadStartMicros);
            long endMillis = toMillis(movement.latestMicros() - loadStartMicros) + 1;
            credits.add(movement.wallet() - firstPayee);
            credits.add(Math.toIntExact(movement.balanceChange()));
            credits.add(Math.toIntExact(startMillis));
            credits.add((int) Math.min(Integer.MAX_VALUE, endMillis - startMillis));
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
        credits.toIntArray(),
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
    for (int offset = 0; offset < credits.length; offset += VALUES_PER_CREDIT) {
      long startMicros = credits[offset + 2] * MICROS_PER_MILLI;
      long endMicros = startMicros + credits[offset + 3] * MICROS_PER_MILLI;
      consumer.accept(
          new Movement(credits[offset], credits[offset + 1], 0, startMicros, endMicros));
    }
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
