package org.offpay.simulator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.relay.routing.Routing;
import org.offpay.simulator.partition.CrowdPartition;

class FestivalTest {
  private static final Activity ACTIVITY = new Activity(1, 2, 0.3);

  @Property(tries = 30, seed = "1")
  void listEncounters_anyPartition_isItsPartOfTheWholeSchedule(
      @ForAll @IntRange(min = 10, max = 4000) int phoneCount,
      @ForAll @IntRange(min = 1, max = 10) int partCount,
      @ForAll @IntRange(max = 143) int slot) {
    Festival festival = new Festival(phoneCount, Duration.ofDays(1), ACTIVITY);
    List<Encounter> whole = festival.listEncounters(slot, new PhoneRange(0, phoneCount));

    assertThat(whole).extracting(Encounter::id).doesNotHaveDuplicates();
    for (int index = 0; index < partCount; index++) {
      PhoneRange phones = PhoneRange.ofPart(index, partCount, phoneCount);
      assertThat(
              phones.streamPhones().map(phone -> PhoneRange.findPart(phone, partCount, phoneCount)))
          .containsOnly(index);
      assertThat(festival.listEncounters(slot, phones))
          .isEqualTo(whole.stream().filter(encounter -> encounter.involvesAny(phones)).toList());
    }
  }

  @Test
  void listEncounters_oneDay_hasTheConfiguredSalesAndTransitShare() {
    Festival festival = new Festival(5_000, Duration.ofDays(1), ACTIVITY);

    List<Encounter> sales =
        IntStream.range(0, festival.getSlotCount())
            .boxed()
            .flatMap(slot -> festival.listEncounters(slot, new PhoneRange(0, 5_000)).stream())
            .filter(Encounter::isSale)
            .toList();

    assertThat(sales)
        .hasSizeBetween(9_300, 10_200)
        .allMatch(
            sale ->
                sale.timeSeconds() < 16 * 3600
                    && festival.getRole(sale.responder()) == OwnerRole.VISITOR);
    long transitCount =
        sales.stream()
            .filter(sale -> festival.getRole(sale.initiator()) == OwnerRole.TRANSIT_GATE)
            .count();
    assertThat((double) transitCount / sales.size()).isBetween(0.33, 0.37);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 400, 949})
  void findNeighbors_950Partitions_areFewAndMutual(int index) {
    Festival festival = new Festival(400_000, Duration.ofHours(4), ACTIVITY);

    assertThat(new CrowdPartition(index, 950, List.of()).findNeighbors(festival))
        .hasSizeBetween(2, 7)
        .allMatch(
            neighbor ->
                new CrowdPartition(neighbor, 950, List.of())
                    .findNeighbors(festival)
                    .contains(index));
  }

  @Test
  void listEncounters_deadBattery_omitsThePhoneForAtLeastTwoHours() {
    Scenario scenario =
        new Scenario(
            new Festival(500, Duration.ofHours(6), ACTIVITY),
            ACTIVITY,
            new Faults(0, 0, 0, 1, 0),
            Routing.DEFAULT,
            true);

    assertThat(scenario.listEncounters(15, new PhoneRange(0, 500)))
        .isNotEmpty()
        .extracting(
            encounter ->
                encounter.timeSeconds() - scenario.getPowerLossSeconds(encounter.responder()))
        .noneMatch(elapsedSeconds -> elapsedSeconds >= 0 && elapsedSeconds < 7200);
  }
}
