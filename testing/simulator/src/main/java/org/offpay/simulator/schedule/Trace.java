package org.offpay.simulator.schedule;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.protocol.Protocol;
import org.offpay.relay.wire.ItemIds;

/**
 * A schedule whose contacts come from a file. The file names no roles, so every tenth person sells,
 * every third seller is a transit gate, and another tenth of the people have patchy coverage.
 */
public final class Trace implements Schedule {
  private static final int PHONES_PER_SELLER = 10;
  private static final int SELLERS_PER_GATE = 3;
  private static final int MAX_ENCOUNTER_COUNT = 20_000_000;

  /** Phones that stay in range connect again this often. */
  private static final int RECONNECT_SECONDS = 300;

  private final Activity activity;
  private final Map<String, Integer> phonesById = new HashMap<>();
  private final double startSeconds;
  private final int slotCount;
  private final Map<Integer, List<Encounter>> encountersBySlot;
  private final String description;

  private Trace(List<ContactInterval> intervals, Activity activity) {
    this.activity = activity;
    intervals.stream()
        .flatMap(interval -> Stream.of(interval.first(), interval.second()))
        .distinct()
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .forEachOrdered(id -> phonesById.put(id, phonesById.size()));
    startSeconds =
        intervals.stream().mapToDouble(ContactInterval::startSeconds).min().orElseThrow();
    double spanSeconds =
        intervals.stream().mapToDouble(ContactInterval::endSeconds).max().orElseThrow()
            - startSeconds;
    Protocol.requireRange(
        "the contact file's time span in seconds", (long) spanSeconds, 0, MAX_DURATION_SECONDS);
    Protocol.requireRange(
        "the contact file's encounter count",
        intervals.stream().mapToLong(Trace::countEncounters).sum(),
        1,
        MAX_ENCOUNTER_COUNT);
    slotCount = (int) spanSeconds / SLOT_SECONDS + 1;
    List<Encounter> encounters = createEncounters(intervals);
    encountersBySlot =
        encounters.stream()
            .sorted(Encounter.ORDER)
            .collect(Collectors.groupingBy(encounter -> encounter.timeSeconds() / SLOT_SECONDS));
    description =
        "contact file, %s phones, %s contacts, %s min, checksum %08x"
            .formatted(
                phonesById.size(),
                intervals.size(),
                getDurationSeconds() / 60,
                computeChecksum(encounters));
  }

  public static Trace readFile(Path file, Activity activity) throws IOException {
    return new Trace(ContactFile.readIntervals(file), activity);
  }

  @Override
  public String getDescription() {
    return description;
  }

  @Override
  public int getPhoneCount() {
    return phonesById.size();
  }

  @Override
  public int getSlotCount() {
    return slotCount;
  }

  @Override
  public OwnerRole getRole(int phone) {
    if (phone % PHONES_PER_SELLER != 0) {
      return OwnerRole.VISITOR;
    }
    return phone / PHONES_PER_SELLER % SELLERS_PER_GATE == 1
        ? OwnerRole.TRANSIT_GATE
        : OwnerRole.STALL;
  }

  @Override
  public boolean hasCoverage(int phone, int slot) {
    return phone % PHONES_PER_SELLER == 1 && activity.drawCoverage(phone, slot);
  }

  @Override
  public List<Encounter> listEncounters(int slot, PhoneRange phones) {
    return encountersBySlot.getOrDefault(slot, List.of()).stream()
        .filter(encounter -> encounter.involvesAny(phones))
        .toList();
  }

  private List<Encounter> createEncounters(List<ContactInterval> intervals) {
    long visitorCount =
        IntStream.range(0, getPhoneCount()).filter(phone -> !isSeller(phone)).count();
    double expectedSaleCount =
        activity.paymentsPerDay() * visitorCount * getDurationSeconds() / SECONDS_PER_DAY;
    double saleProbability = expectedSaleCount / intervals.stream().filter(this::canBeSale).count();
    List<Encounter> encounters = new ArrayList<>();
    for (ContactInterval interval : intervals) {
      SplittableRandom random =
          Draw.TRACE_CONTACT.createRandom(activity.seed(), encounters.size(), 0);
      boolean isSale = canBeSale(interval) && random.nextDouble() < saleProbability;
      int first = getPhone(interval.first());
      int second = getPhone(interval.second());
      for (int index = 0; index < countEncounters(interval); index++) {
        double timeSeconds = interval.startSeconds() + (double) index * RECONNECT_SECONDS;
        encounters.add(
            Encounter.create(
                encounters.size(),
                (int) (timeSeconds - startSeconds),
                isSeller(second) ? second : first,
                isSeller(second) ? first : second,
                isSale && index == 0,
                Math.min(RECONNECT_SECONDS, interval.endSeconds() - timeSeconds),
                random));
      }
    }
    return encounters;
  }

  private boolean canBeSale(ContactInterval interval) {
    return isSeller(getPhone(interval.first())) != isSeller(getPhone(interval.second()));
  }

  private boolean isSeller(int phone) {
    return getRole(phone) != OwnerRole.VISITOR;
  }

  private int getPhone(String id) {
    return requireNonNull(phonesById.get(id));
  }

  private static int countEncounters(ContactInterval interval) {
    return Math.max(
        1, (int) Math.ceil((interval.endSeconds() - interval.startSeconds()) / RECONNECT_SECONDS));
  }

  private static int computeChecksum(List<Encounter> encounters) {
    return encounters.stream()
        .mapToInt(
            encounter ->
                (int)
                    ItemIds.mixBits(
                        Objects.hash(
                            encounter.timeSeconds(),
                            encounter.initiator(),
                            encounter.responder(),
                            encounter.maxByteCount())))
        .sum();
  }
}
