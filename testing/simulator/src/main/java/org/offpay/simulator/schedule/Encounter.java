package org.offpay.simulator.schedule;

import java.util.Comparator;
import java.util.SplittableRandom;

/**
 * Two phones within radio range.
 *
 * @param id unique within a schedule
 * @param amount what the responder pays the initiator, in minor units, or 0
 * @param maxByteCount the relay contact is cut after this many bytes
 */
public record Encounter(
    long id, int timeSeconds, int initiator, int responder, int amount, int mtu, int maxByteCount) {
  public static final int MAX_AMOUNT = 1_500;

  /** The same in every partition, which is why no two of them wait for each other in a cycle. */
  static final Comparator<Encounter> ORDER =
      Comparator.comparingInt(Encounter::timeSeconds).thenComparingLong(Encounter::id);

  private static final int MIN_AMOUNT = 150;
  private static final int RADIO_BYTES_PER_SECOND = 16_000;
  private static final int[] MTUS = {23, 185, 185, 512};

  static Encounter create(
      long id,
      int timeSeconds,
      int initiator,
      int responder,
      boolean isSale,
      double durationSeconds,
      SplittableRandom random) {
    return new Encounter(
        id,
        timeSeconds,
        initiator,
        responder,
        isSale ? random.nextInt(MIN_AMOUNT, MAX_AMOUNT + 1) : 0,
        MTUS[random.nextInt(MTUS.length)],
        (int) (durationSeconds * RADIO_BYTES_PER_SECOND));
  }

  public boolean isSale() {
    return amount > 0;
  }

  /** Returns the participant that is not {@code phone}. */
  public int getPeer(int phone) {
    return phone == initiator ? responder : initiator;
  }

  boolean involvesAny(PhoneRange phones) {
    return phones.containsPhone(initiator) || phones.containsPhone(responder);
  }
}
