package org.offpay.simulator.schedule;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Where each phone of a festival is. The grounds are a ring of areas with about 250 phones each,
 * numbered consecutively. Visitors move within their home area and its two neighbors, so a range of
 * phones meets only the ranges next to it.
 */
record FestivalGrounds(int phoneCount, long seed) {
  /** Each day starts at 10:00, and its night at 02:00. */
  static final int DAYTIME_SLOT_COUNT = 16 * 3600 / Schedule.SLOT_SECONDS;

  static final double MARKET_PROBABILITY = 0.25;

  private static final double COMMUTER_FRACTION = 0.15;
  private static final double COMMUTER_EDGE_PROBABILITY = 0.3;
  private static final double RESIDENT_EDGE_PROBABILITY = 0.04;
  static final double MEAN_EDGE_PROBABILITY =
      COMMUTER_FRACTION * COMMUTER_EDGE_PROBABILITY
          + (1 - COMMUTER_FRACTION) * RESIDENT_EDGE_PROBABILITY;

  private static final double CAMP_PROBABILITY = 0.15;
  private static final double HOME_AREA_PROBABILITY = 0.6;
  private static final int PHONES_PER_AREA = 250;
  private static final int PHONES_PER_STALL = 50;
  private static final int SLOTS_PER_VISIT = 3;
  private static final int SLOTS_PER_DAY = Schedule.SECONDS_PER_DAY / Schedule.SLOT_SECONDS;

  /** The parts of an area. Only the edge has coverage. */
  enum Zone {
    CAMP,
    STAGE,
    MARKET,
    EDGE
  }

  record Location(int area, Zone zone) {}

  static boolean isNight(int slot) {
    return slot % SLOTS_PER_DAY >= DAYTIME_SLOT_COUNT;
  }

  int getAreaCount() {
    return Math.max(1, phoneCount / PHONES_PER_AREA);
  }

  int getHomeArea(int phone) {
    return PhoneRange.findPart(phone, getAreaCount(), phoneCount);
  }

  PhoneRange getResidents(int area) {
    return PhoneRange.ofPart(area, getAreaCount(), phoneCount);
  }

  /** Returns the areas from {@code firstArea} to {@code lastArea}, and one more on each side. */
  IntStream streamAreasAround(int firstArea, int lastArea) {
    int areaCount = Math.min(getAreaCount(), lastArea - firstArea + 3);
    return IntStream.range(0, areaCount)
        .map(offset -> Math.floorMod(firstArea - 1 + offset, getAreaCount()));
  }

  OwnerRole getRole(int phone) {
    int offset = phone - getResidents(getHomeArea(phone)).start();
    if (offset == 0) {
      return OwnerRole.TRANSIT_GATE;
    }
    return offset % PHONES_PER_STALL == 1 ? OwnerRole.STALL : OwnerRole.VISITOR;
  }

  Location locatePhone(int phone, int slot) {
    int homeArea = getHomeArea(phone);
    return switch (getRole(phone)) {
      case TRANSIT_GATE -> new Location(homeArea, Zone.EDGE);
      case STALL -> new Location(homeArea, Zone.MARKET);
      case VISITOR ->
          isNight(slot) ? new Location(homeArea, Zone.CAMP) : locateVisitor(phone, slot, homeArea);
    };
  }

  private Location locateVisitor(int phone, int slot, int homeArea) {
    SplittableRandom random =
        Draw.ITINERARY.createRandom(seed, phone, (slot + phone) / SLOTS_PER_VISIT);
    int area = homeArea;
    if (random.nextDouble() >= HOME_AREA_PROBABILITY) {
      area = Math.floorMod(homeArea + (random.nextBoolean() ? 1 : -1), getAreaCount());
    }
    return new Location(area, selectZone(phone, random.nextDouble()));
  }

  private Zone selectZone(int phone, double uniform) {
    if (uniform < MARKET_PROBABILITY) {
      return Zone.MARKET;
    }
    if (uniform < MARKET_PROBABILITY + CAMP_PROBABILITY) {
      return Zone.CAMP;
    }
    boolean isCommuter = Draw.COMMUTER.drawBoolean(COMMUTER_FRACTION, seed, phone, 0);
    return 1 - uniform < (isCommuter ? COMMUTER_EDGE_PROBABILITY : RESIDENT_EDGE_PROBABILITY)
        ? Zone.EDGE
        : Zone.STAGE;
  }
}
