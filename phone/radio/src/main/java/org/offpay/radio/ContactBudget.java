package org.offpay.radio;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The link time for contacts in one direction, in total and for each address. If the directions
 * shared an address's delay, each refusal would start one, and two peers could refuse each other
 * forever.
 */
final class ContactBudget {
  static final int MAX_PEER_COUNT = 256;

  /** With its first contact, one address then gets at most a quarter of an hour's budget. */
  private static final double MAX_PEER_FRACTION = 0.2;

  private final RadioScheduler clock;
  private final RelaySchedule schedule;
  private final RadioBudget totalMillis;
  private final Map<String, Long> dueTimesMillis = new LinkedHashMap<>();

  ContactBudget(RadioScheduler clock, RelaySchedule schedule) {
    this.clock = clock;
    this.schedule = schedule;
    totalMillis =
        new RadioBudget(
            clock, 2.0 * schedule.maxContactDuration().toMillis(), schedule.linkTimeShare());
  }

  boolean hasTimeForContact() {
    return totalMillis.hasTokens(schedule.maxContactDuration().toMillis());
  }

  boolean isPeerDue(String address) {
    return dueTimesMillis.getOrDefault(address, Long.MIN_VALUE) <= clock.getElapsedMillis();
  }

  void chargeTime(long durationMillis) {
    totalMillis.addTokens(-durationMillis);
  }

  /** Delays {@code address} in proportion to its contact, which has just ended. */
  void chargePeer(String address, long durationMillis) {
    long periodMillis = (long) (durationMillis / (schedule.linkTimeShare() * MAX_PEER_FRACTION));
    delayPeer(address, clock.getElapsedMillis() - durationMillis + periodMillis);
  }

  void delayPeer(String address, long dueMillis) {
    // The removal makes the address the newest entry.
    Long earlierDueMillis = dueTimesMillis.remove(address);
    dueTimesMillis.put(
        address, earlierDueMillis == null ? dueMillis : Math.max(earlierDueMillis, dueMillis));
    if (dueTimesMillis.size() > MAX_PEER_COUNT) {
      dueTimesMillis.remove(dueTimesMillis.keySet().iterator().next());
    }
  }
}
