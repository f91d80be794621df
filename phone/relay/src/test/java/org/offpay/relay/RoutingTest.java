package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.relay.RelayFixture.offerPackets;
import static org.offpay.relay.RelayFixture.runContact;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.relay.routing.Forwarding;
import org.offpay.relay.routing.Routing;

class RoutingTest {
  private static final RelayLimits ONE_PACKET =
      new RelayLimits(1, 1, 10, Duration.ofDays(3), Duration.ofDays(1));

  private static final Duration RENEWAL_INTERVAL = Duration.ofHours(2);
  private static final Routing SPRAY =
      new Routing(Forwarding.SPRAY_AND_WAIT, 8, RENEWAL_INTERVAL, Duration.ZERO);
  private static final Routing GRADIENT =
      new Routing(Forwarding.GRADIENT, 2, RENEWAL_INTERVAL, Duration.ZERO);

  private final RelayFixture fixture = new RelayFixture(1);
  private final byte[] packet = fixture.createPacket();

  @ParameterizedTest
  @CsvSource({"DIRECT,1", "SPRAY_AND_WAIT,8", "EPIDEMIC,30"})
  void forwarding_manyRandomContacts_makesTheExpectedCopyCount(
      Forwarding forwarding, int expectedCount) throws IOException {
    Routing routing = new Routing(forwarding, 8, RENEWAL_INTERVAL, Duration.ZERO);
    List<Relay> relays = Stream.generate(() -> fixture.createRelay(routing)).limit(30).toList();
    relays.get(0).addOwnPacket(packet);

    for (int round = 0; round < 1000; round++) {
      int index = fixture.random.nextInt(30);
      runContact(relays.get(index), relays.get((index + fixture.random.nextInt(1, 30)) % 30));
    }

    assertThat(relays.stream().mapToInt(Relay::getPacketCount).sum()).isEqualTo(expectedCount);
  }

  @Test
  void forwarding_budgetSpentAndNoVerdict_resumesAfterTheRenewalInterval() throws IOException {
    Relay seller = createOwner(GRADIENT);
    assertThat(isForwarded(seller, fixture.createRelay(GRADIENT))).isTrue();
    assertThat(isForwarded(seller, fixture.createRelay(GRADIENT))).isFalse();

    fixture.advanceClock(RENEWAL_INTERVAL);

    assertThat(isForwarded(seller, fixture.createRelay(GRADIENT))).isTrue();
  }

  @Test
  void gradient_peersWithDifferentCoverage_forwardsOnlyTowardCoverage() throws IOException {
    Relay seller = createOwner(GRADIENT);
    Relay oftenCovered = fixture.createRelay(GRADIENT);
    seller.recordCoverage();
    for (int hour = 0; hour < 5; hour++) {
      oftenCovered.recordCoverage();
      fixture.advanceClock(Duration.ofHours(1));
    }
    Relay online = fixture.createRelay(GRADIENT);
    online.recordCoverage();

    assertThat(isForwarded(seller, fixture.createRelay(GRADIENT))).isFalse();
    assertThat(isForwarded(seller, oftenCovered)).isTrue();
    assertThat(isForwarded(seller, online)).isTrue();
  }

  @Test
  void verdict_withoutGossip_goesOnlyToHoldersOfThePacket() throws IOException {
    Relay seller = createOwner(SPRAY);
    Relay carrier = fixture.createRelay(SPRAY);
    Relay unrelated = fixture.createRelay(SPRAY);
    carrier.addVerdicts(List.of(fixture.signReceipt(packet)));

    runContact(carrier, unrelated);
    runContact(carrier, seller);

    assertThat(unrelated.listVerdicts()).isEmpty();
    assertThat(seller.listVerdicts()).containsExactly(fixture.signReceipt(packet));
  }

  @Test
  void verdict_withGossip_spreadsUntilItsTotalAgeExceedsTheDuration() throws IOException {
    Routing gossip = new Routing(Forwarding.GRADIENT, 2, RENEWAL_INTERVAL, Duration.ofMinutes(60));
    List<Relay> relays = Stream.generate(() -> fixture.createRelay(gossip)).limit(3).toList();
    relays.get(0).addVerdicts(List.of(fixture.signReceipt(packet)));

    for (int index = 0; index < 2; index++) {
      fixture.advanceClock(Duration.ofMinutes(40));
      runContact(relays.get(index), relays.get(index + 1));
    }

    assertThat(relays).extracting(relay -> relay.listVerdicts().size()).containsExactly(1, 1, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {-400, 3, 400})
  void addBundle_fullStoreAndMovedClock_replacesNoPacket(int dayCount) {
    Relay relay = fixture.createRelay(ONE_PACKET);
    offerPackets(relay, "honest", List.of(packet));

    fixture.advanceClock(Duration.ofDays(dayCount));

    assertThat(offerPackets(relay, "other", fixture.createPackets(1))).isZero();
    assertThat(relay.listPackets()).containsExactly(packet);
  }

  @Test
  void maintenance_verdictDatedAtTheDropDay_removesOnlyCarriedPackets() {
    Relay relay = fixture.createRelay(ONE_PACKET);
    relay.addOwnPacket(packet);
    offerPackets(relay, "peer", fixture.createPackets(1));
    addVerdictAtDropDay(relay);

    fixture.advanceClock(Duration.ofDays(RelayFixture.DROP_DAY - RelayFixture.START_DAY));
    offerPackets(relay, "peer", List.of());

    assertThat(relay.listPackets()).containsExactly(packet);
  }

  @Test
  void maintenance_slowClockCorrected_keepsEveryPacket() throws IOException {
    Relay relay = fixture.createRelay(SPRAY);
    offerPackets(relay, "peer", List.of(packet));
    fixture.advanceClock(Duration.ofDays(-400));
    offerPackets(relay, "peer", fixture.createPackets(1));

    fixture.advanceClock(Duration.ofDays(400));
    offerPackets(relay, "peer", fixture.createPackets(1));

    assertThat(relay.listPackets()).hasSize(3);
  }

  @Test
  void maintenance_fastClockCorrected_keepsPacketsUntilTheBankConfirmsTheDropDay()
      throws IOException {
    fixture.advanceClock(Duration.ofDays(30));
    Relay relay = fixture.createRelay(SPRAY);
    offerPackets(relay, "peer", List.of(packet));

    fixture.advanceClock(Duration.ofDays(-30));
    runContact(relay, fixture.createRelay(SPRAY));
    assertThat(relay.listPackets()).containsExactly(packet);

    fixture.advanceClock(Duration.ofDays(RelayFixture.DROP_DAY - RelayFixture.START_DAY));
    runContact(relay, fixture.createRelay(SPRAY));
    assertThat(relay.listPackets()).containsExactly(packet);

    addVerdictAtDropDay(relay);
    fixture.advanceClock(Duration.ofDays(1));
    runContact(relay, fixture.createRelay(SPRAY));
    assertThat(relay.listPackets()).isEmpty();
  }

  @Test
  void addBundle_clockPastTheDropDay_refusesOnlyOnceAVerdictConfirmsIt() {
    fixture.advanceClock(Duration.ofDays(RelayFixture.DROP_DAY - RelayFixture.START_DAY));
    Relay relay = fixture.createRelay(SPRAY);
    assertThat(offerPackets(relay, "peer", List.of(packet))).isOne();

    addVerdictAtDropDay(relay);
    assertThat(offerPackets(relay, "peer", fixture.createPackets(1))).isZero();
  }

  private void addVerdictAtDropDay(Relay relay) {
    long dropAtMillis = Duration.ofDays(RelayFixture.DROP_DAY).toMillis();
    relay.addVerdicts(
        List.of(
            fixture.signer.signVerdict(
                new PaymentId(new byte[PaymentId.LENGTH]), Outcome.SETTLED, dropAtMillis)));
  }

  private Relay createOwner(Routing routing) {
    Relay relay = fixture.createRelay(routing);
    relay.addOwnPacket(packet);
    return relay;
  }

  private static boolean isForwarded(Relay sender, Relay peer) throws IOException {
    runContact(sender, peer);
    return peer.getPacketCount() == 1;
  }
}
