package org.offpay.simulator;

/**
 * How fast a run goes in real time. An infinite value means as fast as the machines allow.
 *
 * @param speed simulated seconds for each real second
 * @param uploadsPerSecond packets, over all partitions, once coverage has returned
 */
public record Pace(double speed, double uploadsPerSecond) {
  public Pace {
    if (!(speed > 0 && uploadsPerSecond > 0)) {
      throw new IllegalArgumentException(
          "speed and upload rate must be positive, got " + speed + " and " + uploadsPerSecond);
    }
  }
}
