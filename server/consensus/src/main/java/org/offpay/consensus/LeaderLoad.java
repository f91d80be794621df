package org.offpay.consensus;

/**
 * What a node has recently measured of the work that only leaders do.
 *
 * @param capacity the rate at which it can do that work; positive, in a unit that all nodes share
 * @param utilization the share of {@code capacity} that is in use, from 0 to 1
 * @param saturatedMillis how long that work has been waiting for the CPU, or 0
 */
public record LeaderLoad(double capacity, double utilization, long saturatedMillis) {
  public static final LeaderLoad IDLE = new LeaderLoad(1, 0, 0);

  public boolean isSaturated() {
    return saturatedMillis > 0;
  }
}
