package org.offpay.simulator.schedule;

/**
 * The parameters that every kind of schedule has.
 *
 * @param paymentsPerDay the mean for each visitor
 * @param coverageProbability the chance of a signal, in each slot, where there is any coverage
 */
public record Activity(long seed, double paymentsPerDay, double coverageProbability) {
  private static final int MAX_PAYMENTS_PER_DAY = 20;

  public Activity {
    requireAtMost("payments per day", paymentsPerDay, MAX_PAYMENTS_PER_DAY);
    requireAtMost("coverage probability", coverageProbability, 1);
  }

  static void requireAtMost(String name, double value, int max) {
    if (!(value >= 0 && value <= max)) {
      throw new IllegalArgumentException(name + " must be from 0 to " + max + ", got " + value);
    }
  }

  boolean drawCoverage(int phone, int slot) {
    return Draw.COVERAGE.drawBoolean(coverageProbability, seed, phone, slot);
  }
}
