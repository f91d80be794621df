package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.RelayStore;

class CapacityTest {
  private final RelayFixture fixture = new RelayFixture(1);

  @Test
  void contact_quotaIsFull_bothSidesCountWhatIsLeft() throws IOException {
    Relay gate = fixture.createRelay(fixture.createPackets(3_000));
    Relay phone = fixture.createRelay(Routing.EPIDEMIC);
    RelayFixture.runContact(gate, phone);

    try (Contact sender = gate.initiateContact("responder", RelayFixture.MTU);
        Contact receiver = phone.acceptContact("initiator", RelayFixture.MTU)) {
      RelayFixture.exchangeFrames(sender, receiver, RelayFixture.MTU, Integer.MAX_VALUE);

      assertThat(sender.getSummary()).isEqualTo(new ContactSummary(0, 0, 0, 0, 2_000, 0));
      assertThat(receiver.getSummary()).isEqualTo(new ContactSummary(0, 0, 0, 0, 0, 2_000));
    }
  }

  @Test
  void contact_depotBeyondOneContactsItemLimit_collectsAllAndReturnsTheReceipts()
      throws IOException {
    Relay depot =
        new Relay(
            RelayStore.VOLATILE, fixture.keys, fixture.createOptions(Routing.DEFAULT).asDepot());
    for (int index = 0; index < 25; index++) {
      Relay gate = fixture.createRelay(fixture.createPackets(3_000));
      RelayFixture.runContact(depot, gate);
      assertThat(gate.getPacketCount()).as("no packet of another gate").isEqualTo(3_000);
    }
    // This gate routes by gradient, and has more coverage than the depot.
    Relay lastGate = fixture.createRelay(Routing.DEFAULT);
    lastGate.setOwnPackets(fixture.createPackets(100));
    lastGate.recordCoverage();
    RelayFixture.runContact(lastGate, depot);
    assertThat(depot.getPacketCount()).isEqualTo(75_100);

    depot.addVerdicts(lastGate.listPackets().stream().map(fixture::signReceipt).toList());
    RelayFixture.runContact(lastGate, depot);
    assertThat(lastGate.getPacketCount()).isZero();
  }

  @Test
  void getSummary_peerWithMorePacketsThanTheQuota_countsOnlyThoseThatItWouldForward()
      throws IOException {
    Relay depot =
        new Relay(
            RelayStore.VOLATILE, fixture.keys, fixture.createOptions(Routing.DEFAULT).asDepot());
    Relay carrier = fixture.createRelay(fixture.createPackets(3_000));
    RelayFixture.runContact(depot, carrier);

    assertThat(countRefusedPackets(depot)).isZero();
    assertThat(countRefusedPackets(carrier)).isEqualTo(2_000);
  }

  private int countRefusedPackets(Relay peer) throws IOException {
    try (Contact contact = fixture.createRelay(Routing.EPIDEMIC).initiateContact("peer", 512);
        Contact peerContact = peer.acceptContact("gate", 512)) {
      RelayFixture.exchangeFrames(contact, peerContact, 512, Integer.MAX_VALUE);
      return contact.getSummary().refusedPacketCount();
    }
  }

  @Test
  void contact_mtuOfAndroid14_transfersPackets() throws IOException {
    Relay receiver = fixture.createRelay(Routing.EPIDEMIC);

    RelayFixture.runContact(
        fixture.createRelay(fixture.createPackets(10)), receiver, 517, Integer.MAX_VALUE);

    assertThat(receiver.getPacketCount()).isEqualTo(10);
  }
}
