package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.radio.PurchaseResult.Status;
import org.offpay.radio.RadioAdapter.Advertisement;
import org.offpay.radio.RadioFixture.Buyer;
import org.offpay.radio.RadioFixture.Discovery;
import org.offpay.radio.RadioFixture.Handset;

class RadioRelayTest {
  private static final long HOUR_MILLIS = 3_600_000;

  /** 5% of an hour, plus the initial burst of two contacts. */
  private static final long HOURLY_LINK_MILLIS = 180_000 + 30_000;

  private final RadioFixture fixture = new RadioFixture(6);
  private final SimulatedAir air = fixture.air;

  @Test
  void relaying_sellerAndCarrier_passPacketsAndVerdictsUnattended() {
    Handset seller = startRelay(fixture, 50);
    seller.startSelling(Discovery.STALL_CODE);
    Handset carrier = startRelay(fixture, 0);

    air.runUntil(() -> carrier.relay.getPacketCount() == 50, 10_000);
    carrier.relay.addVerdicts(
        carrier.relay.listPackets().stream()
            .map(packet -> PacketHeader.tryParse(packet).paymentId())
            .map(id -> fixture.signer.signVerdict(id, Outcome.SETTLED, 1))
            .toList());

    air.runUntil(() -> seller.relay.listVerdicts().size() == 50, 300_000);
    assertThat(seller.relay.getPacketCount()).isZero();
  }

  @Property(tries = 60, seed = "7")
  void relaying_cutsAndFuzzedFramesAtAnyMtu_deliversEverythingOnceTheyStop(
      @ForAll long seed, @ForAll @IntRange(min = 23, max = 517) int mtu) {
    RadioFixture own = new RadioFixture(seed);
    Random random = new Random(seed);
    own.air.mtu = mtu;
    own.air.filter =
        (connection, isFromCentral, frame) -> {
          if (random.nextInt(8_000) < frame.length) {
            connection.cut();
          }
          return random.nextInt(4_000) < frame.length
              ? RadioSaleFaultTest.damageFrame(random, frame)
              : List.of(frame);
        };
    Handset first = startRelay(own, 20);
    Handset second = startRelay(own, 20);
    List<byte[]> expected = new ArrayList<>(first.relay.listPackets());
    expected.addAll(second.relay.listPackets());

    own.air.advanceTime(300_000);
    own.air.filter = (connection, isFromCentral, frame) -> List.of(frame);
    own.air.advanceTime(HOUR_MILLIS / 2);

    assertThat(first.relay.listPackets()).containsAll(expected);
    assertThat(second.relay.listPackets()).containsAll(expected);
  }

  @Test
  void relaying_crowdForAnHour_staysWithinBudgetAndRotatesItsAddress() {
    List<Handset> crowd = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      crowd.add(startRelay(fixture, 5));
    }

    air.advanceTime(HOUR_MILLIS);

    for (Handset phone : crowd) {
      assertThat(phone.relay.getPacketCount()).isEqualTo(60);
      assertThat(phone.adapter.scanMillis).isBetween(150_000L, 260_000L);
      assertThat(sumLinkMillis(connection -> connection.central == phone.adapter))
          .isLessThanOrEqualTo(HOURLY_LINK_MILLIS);
      assertThat(phone.adapter.usedAddresses).hasSizeGreaterThanOrEqualTo(5);
    }
  }

  @Test
  void relaying_floodOfConnectionsFromNewAddresses_leavesTheOutgoingBudget() {
    Handset victim = startRelay(fixture, 10);
    ScriptedPeer flooder = ScriptedPeer.createSilentPeer(fixture);
    Handset carrier = null;

    for (int second = 0; second < 3_600; second++) {
      air.advanceTime(1_000);
      if (victim.adapter.advertisement != null) {
        flooder.adapter.setAdvertisement(null);
        flooder.port.openChannel(
            victim.adapter.address, RadioPort.RELAY_PURPOSE, (channel, message) -> {});
      }
      if (second == 1_800) {
        carrier = startRelay(fixture, 0);
      }
    }

    long floodMillis =
        sumLinkMillis(
            connection ->
                connection.central == flooder.adapter && connection.peripheral == victim.adapter);
    System.out.printf("A flood held links for %d ms of an hour%n", floodMillis);
    // The last burst of concurrent channels is charged only when it ends.
    assertThat(floodMillis).isBetween(100_000L, HOURLY_LINK_MILLIS + 90_000);
    assertThat(carrier.relay.getPacketCount()).isEqualTo(10);
  }

  @Test
  void relaying_silentAdvertisers_costAQuarterOfTheBudgetEachAndNeverMoreThanAll() {
    Handset victim = startRelay(fixture, 10);
    air.advanceTime(1);
    Advertisement advertisement = victim.adapter.advertisement;
    ScriptedPeer.createSilentPeer(fixture).adapter.setAdvertisement(advertisement);
    air.advanceTime(HOUR_MILLIS);
    assertThat(sumLinkMillis(connection -> true)).isBetween(10_000L, HOURLY_LINK_MILLIS / 4);

    air.connections.clear();
    for (int index = 0; index < 50; index++) {
      ScriptedPeer.createSilentPeer(fixture).adapter.setAdvertisement(advertisement);
    }
    air.advanceTime(HOUR_MILLIS);

    assertThat(sumLinkMillis(connection -> true)).isBetween(150_000L, HOURLY_LINK_MILLIS);
  }

  @Test
  void purchase_duringALongContact_endsTheContactAndPays() {
    Handset buyer = startRelay(fixture, 600);
    Handset carrier = startRelay(fixture, 0);
    Handset seller = fixture.createHandset("Seller");
    air.runUntil(() -> carrier.relay.getPacketCount() > 0, 300_000);

    Buyer purchase = buyer.startPurchase(seller, seller.startSelling(Discovery.STALL_CODE));

    assertThat(purchase.awaitStatus()).isEqualTo(Status.PAID);
    assertThat(purchase.durationMillis).isLessThan(2_000);
    assertThat(carrier.relay.getPacketCount()).isLessThan(10);
    air.runUntil(() -> carrier.relay.getPacketCount() == 600, HOUR_MILLIS);
  }

  @Test
  void relaying_relayIsBusy_refusesContactsUntilItIsFree() {
    startRelay(fixture, 1);
    Handset carrier = startRelay(fixture, 0);
    carrier.isRelayBusy = true;
    air.advanceTime(120_000);
    assertThat(carrier.relay.getPacketCount()).isZero();

    carrier.isRelayBusy = false;

    air.runUntil(() -> carrier.relay.getPacketCount() == 1, 60_000);
  }

  @Test
  void stopRelaying_endsAllRadioActivity() {
    Handset first = startRelay(fixture, 1);
    Handset second = startRelay(fixture, 0);

    first.radio.stopRelaying();
    air.advanceTime(HOUR_MILLIS);

    assertThat(first.adapter.scanMillis).isZero();
    assertThat(first.adapter.advertisement).isNull();
    assertThat(second.relay.getPacketCount()).isZero();
  }

  private long sumLinkMillis(Predicate<SimulatedAir.Connection> filter) {
    return air.connections.stream()
        .filter(filter)
        .mapToLong(SimulatedAir.Connection::getDurationMillis)
        .sum();
  }

  private static Handset startRelay(RadioFixture owner, int packetCount) {
    Handset phone = owner.createHandset("Relay");
    for (int index = 0; index < packetCount; index++) {
      byte[] packet = new byte[PacketHeader.PACKET_LENGTH];
      owner.random.nextBytes(packet);
      byte[] header = new PacketHeader(1, PaymentId.compute(packet, 0), 30_000).encode();
      System.arraycopy(header, 0, packet, 0, header.length);
      phone.relay.addOwnPacket(packet);
    }
    phone.radio.startRelaying(RelaySchedule.BATTERY);
    return phone;
  }
}
