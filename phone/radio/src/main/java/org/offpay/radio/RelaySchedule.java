package org.offpay.radio;

import java.time.Duration;

/**
 * The radio time that relaying may use.
 *
 * @param scanInterval the mean time between the starts of two scans
 * @param linkTimeShare the share of time for contacts that this phone opens, and again for those
 *     that peers open. The two are separate, so that a flood of connections leaves the first whole.
 * @param peerInterval the least time between two complete contacts with one address
 */
public record RelaySchedule(
    Duration scanInterval,
    Duration scanDuration,
    double linkTimeShare,
    Duration maxContactDuration,
    Duration peerInterval) {
  /** For a phone: in an hour, 4 minutes of scanning and at most 2 times 3 minutes of contacts. */
  public static final RelaySchedule BATTERY =
      new RelaySchedule(
          Duration.ofSeconds(30),
          Duration.ofSeconds(2),
          0.05,
          Duration.ofSeconds(15),
          Duration.ofMinutes(2));

  /** For a till, a gate or a depot. */
  public static final RelaySchedule MAINS =
      new RelaySchedule(
          Duration.ofSeconds(10),
          Duration.ofSeconds(2),
          0.5,
          Duration.ofSeconds(60),
          Duration.ofSeconds(30));

  public RelaySchedule {
    if (scanDuration.toMillis() < 1 || scanDuration.multipliedBy(2).compareTo(scanInterval) > 0) {
      throw new IllegalArgumentException(
          "scanDuration must be from 1 ms to half of " + scanInterval + ", got " + scanDuration);
    }
    if (!(linkTimeShare > 0 && linkTimeShare <= 1)) {
      throw new IllegalArgumentException("linkTimeShare must be in (0, 1], got " + linkTimeShare);
    }
  }
}
