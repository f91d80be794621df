package org.offpay.simulator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.offpay.protocol.Protocol;
import org.offpay.simulator.schedule.FestivalGrounds.Location;
import org.offpay.simulator.schedule.FestivalGrounds.Zone;

/** A generated schedule: phones in the same zone of the {@link FestivalGrounds} meet at random. */
public final class Festival implements Schedule {
  private static final int MIN_PHONE_COUNT = 10;
  private static final int MAX_PHONE_COUNT = 10_000_000;
  private static final double TRANSIT_PAYMENT_FRACTION = 0.35;

  // For each phone and slot. Phones scan rarely, to save their batteries.
  private static final double DAY_CONTACT_PROBABILITY = 0.15;
  private static final double NIGHT_CONTACT_PROBABILITY = 0.02;
  private static final int SELLER_CONTACT_COUNT = 2;
  private static final double MEAN_CONTACT_SECONDS = 5;

  private final FestivalGrounds grounds;
  private final int slotCount;
  private final Activity activity;

  /** {@code duration} is rounded up to whole slots. */
  public Festival(int phoneCount, Duration duration, Activity activity) {
    Protocol.requireRange("phone count", phoneCount, MIN_PHONE_COUNT, MAX_PHONE_COUNT);
    Protocol.requireRange("duration in seconds", duration.toSeconds(), 1, MAX_DURATION_SECONDS);
    this.grounds = new FestivalGrounds(phoneCount, activity.seed());
    this.slotCount = (int) ((duration.toSeconds() + SLOT_SECONDS - 1) / SLOT_SECONDS);
    this.activity = activity;
  }

  @Override
  public String getDescription() {
    return "generated festival, %s phones, %s min"
        .formatted(getPhoneCount(), getDurationSeconds() / 60);
  }

  @Override
  public int getPhoneCount() {
    return grounds.phoneCount();
  }

  @Override
  public int getSlotCount() {
    return slotCount;
  }

  @Override
  public OwnerRole getRole(int phone) {
    return grounds.getRole(phone);
  }

  @Override
  public boolean hasCoverage(int phone, int slot) {
    return activity.drawCoverage(phone, slot)
        && grounds.locatePhone(phone, slot).zone() == Zone.EDGE;
  }

  @Override
  public List<Encounter> listEncounters(int slot, PhoneRange phones) {
    return grounds
        .streamAreasAround(
            grounds.getHomeArea(phones.start()), grounds.getHomeArea(phones.end() - 1))
        .parallel()
        .mapToObj(area -> new AreaGenerator(area, slot).generateEncounters())
        .flatMap(List::stream)
        .filter(encounter -> encounter.involvesAny(phones))
        .sorted(Encounter.ORDER)
        .toList();
  }

  /** Generates the encounters of one area in one slot. */
  private final class AreaGenerator {
    private static final int ID_INDEX_BITS = 16;

    private final int area;
    private final int slot;
    private final SplittableRandom random;
    private final List<Encounter> encounters = new ArrayList<>();

    AreaGenerator(int area, int slot) {
      this.area = area;
      this.slot = slot;
      random = Draw.AREA.createRandom(activity.seed(), area, slot);
    }

    List<Encounter> generateEncounters() {
      Map<Zone, List<Integer>> phonesByZone = new EnumMap<>(Zone.class);
      grounds
          .streamAreasAround(area, area)
          .flatMap(homeArea -> grounds.getResidents(homeArea).streamPhones())
          .forEach(
              phone -> {
                Location location = grounds.locatePhone(phone, slot);
                if (location.area() == area) {
                  phonesByZone
                      .computeIfAbsent(location.zone(), zone -> new ArrayList<>())
                      .add(phone);
                }
              });
      phonesByZone.forEach(this::addZoneEncounters);
      return encounters;
    }

    private void addZoneEncounters(Zone zone, List<Integer> phones) {
      boolean isNight = FestivalGrounds.isNight(slot);
      List<Integer> sellers =
          isNight
              ? List.of()
              : phones.stream().filter(phone -> getRole(phone) != OwnerRole.VISITOR).toList();
      for (int phone : phones) {
        if (random.nextDouble() < (isNight ? NIGHT_CONTACT_PROBABILITY : DAY_CONTACT_PROBABILITY)) {
          addEncounter(phone, drawPhone(phones), false);
        }
        if (sellers.contains(phone)) {
          for (int index = 0; index < SELLER_CONTACT_COUNT; index++) {
            addEncounter(phone, drawPhone(phones), false);
          }
        } else if (!sellers.isEmpty() && random.nextDouble() < computeSaleProbability(zone)) {
          addEncounter(drawPhone(sellers), phone, true);
        }
      }
    }

    private double computeSaleProbability(Zone zone) {
      double paymentsPerSlot = activity.paymentsPerDay() / FestivalGrounds.DAYTIME_SLOT_COUNT;
      return zone == Zone.EDGE
          ? paymentsPerSlot * TRANSIT_PAYMENT_FRACTION / FestivalGrounds.MEAN_EDGE_PROBABILITY
          : paymentsPerSlot * (1 - TRANSIT_PAYMENT_FRACTION) / FestivalGrounds.MARKET_PROBABILITY;
    }

    private int drawPhone(List<Integer> phones) {
      return phones.get(random.nextInt(phones.size()));
    }

    private void addEncounter(int initiator, int responder, boolean isSale) {
      if (initiator != responder) {
        long id =
            (((long) slot * grounds.getAreaCount() + area) << ID_INDEX_BITS) + encounters.size();
        int timeSeconds = slot * SLOT_SECONDS + random.nextInt(SLOT_SECONDS);
        double durationSeconds = -MEAN_CONTACT_SECONDS * StrictMath.log(1 - random.nextDouble());
        encounters.add(
            Encounter.create(
                id, timeSeconds, initiator, responder, isSale, durationSeconds, random));
      }
    }
  }
}
