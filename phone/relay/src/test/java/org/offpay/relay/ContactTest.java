package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.offpay.relay.RelayFixture.MTU;
import static org.offpay.relay.RelayFixture.offerPackets;
import static org.offpay.relay.RelayFixture.runContact;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.relay.link.MemoryLink;
import org.offpay.relay.link.SocketLink;
import org.offpay.relay.routing.Routing;

class ContactTest {
  private final RelayFixture fixture = new RelayFixture(1);

  @ParameterizedTest
  @CsvSource({"23,5", "185,5", "512,5", "23,10", "185,10", "512,10"})
  void contact_tenThousandPacketsAndSmallDifference_takesUnderTenKilobytes(
      int mtu, int exclusiveCount) throws IOException {
    List<byte[]> packets = fixture.createPackets(10_000 + exclusiveCount);
    Relay first = fixture.createRelay(packets.subList(0, 10_000));
    Relay second = fixture.createRelay(packets.subList(exclusiveCount, packets.size()));

    int byteCount = runContact(first, second, mtu, Integer.MAX_VALUE);

    System.out.printf("MTU %d, %d packets each way: %d bytes%n", mtu, exclusiveCount, byteCount);
    assertThat(byteCount).isLessThan(10_000);
    assertThat(first.getPacketCount()).isEqualTo(packets.size());
    assertThat(second.getPacketCount()).isEqualTo(packets.size());
  }

  @Test
  void contact_equalStores_takesUnderFourHundredBytes() throws IOException {
    List<byte[]> packets = fixture.createPackets(10_000);

    assertThat(runContact(fixture.createRelay(packets), fixture.createRelay(packets)))
        .isLessThan(400);
  }

  @Property(tries = 150, seed = "1")
  void contact_cutAtAnyByteThenRepeated_yieldsTheUnion(
      @ForAll @IntRange(min = 23, max = 512) int mtu,
      @ForAll @IntRange(max = 1500) int sharedCount,
      @ForAll @IntRange(max = 150) int firstCount,
      @ForAll @IntRange(max = 150) int secondCount,
      @ForAll @IntRange(max = 40_000) int cutByteCount)
      throws IOException {
    List<byte[]> packets = fixture.createPackets(firstCount + sharedCount + secondCount);
    Relay first = fixture.createRelay(packets.subList(0, firstCount + sharedCount));
    Relay second = fixture.createRelay(packets.subList(firstCount, packets.size()));

    runContact(first, second, mtu, cutByteCount);
    runContact(second, first, mtu, Integer.MAX_VALUE);

    assertThat(computeDigests(first.listPackets())).isEqualTo(computeDigests(packets));
    assertThat(computeDigests(second.listPackets())).isEqualTo(computeDigests(packets));
  }

  @Test
  void contact_cutMidTransfer_keepsCompletePacketsInBothDirections() throws IOException {
    Relay first = fixture.createRelay(fixture.createPackets(200));
    Relay second = fixture.createRelay(fixture.createPackets(200));

    runContact(first, second, MTU, 20_000);

    assertThat(first.getPacketCount()).isBetween(210, 250);
    assertThat(second.getPacketCount()).isBetween(210, 250);
  }

  @Test
  void contact_shortAndOneSourceHasManyPackets_sendsTheOtherSourcesPacketsToo() throws IOException {
    Relay carrier = fixture.createRelay(Routing.EPIDEMIC);
    Relay receiver = fixture.createRelay(Routing.EPIDEMIC);
    byte[] honestPacket = fixture.createPacket();
    byte[] ownPacket = fixture.createPacket();
    offerPackets(carrier, "flooder", fixture.createPackets(200));
    offerPackets(carrier, "honest", List.of(honestPacket));
    carrier.addOwnPacket(ownPacket);

    runContact(receiver, carrier, MTU, 3_500);

    assertThat(receiver.listPackets()).hasSizeLessThan(10).contains(ownPacket, honestPacket);
  }

  @Test
  void contact_shortAndManyRecentVerdicts_sendsThePacketFirst() throws IOException {
    Relay carrier = fixture.createRelay(fixture.createPackets(1));
    carrier.addVerdicts(fixture.createPackets(100).stream().map(fixture::signReceipt).toList());
    Relay receiver = fixture.createRelay(Routing.DEFAULT);

    runContact(carrier, receiver, MTU, 2_000);

    assertThat(receiver.getPacketCount()).isOne();
  }

  @Test
  void contact_verdictUnderRotatedKey_carriesTheCertificate() throws IOException {
    byte[] packet = fixture.createPacket();
    Relay seller = fixture.createRelay(List.of(packet));
    Relay carrier = fixture.createRelay(Routing.DEFAULT);
    BankSigner newSigner = fixture.createSigner(2);
    carrier.addKeys(List.of(fixture.certifySigner(newSigner)), List.of());
    Verdict receipt = RelayFixture.signReceipt(newSigner, packet);
    carrier.addVerdicts(List.of(receipt));

    runContact(seller, carrier);

    assertThat(seller.listVerdicts()).containsExactly(receipt);
    assertThat(seller.getPacketCount()).isZero();
    assertThat(carrier.getPacketCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void contact_peerHoldsTheVerdicts_sendsNoPackets(boolean sellerInitiates) throws IOException {
    List<byte[]> packets = fixture.createPackets(20);
    Relay seller = fixture.createRelay(packets);
    Relay carrier = fixture.createRelay(Routing.DEFAULT);
    carrier.addVerdicts(packets.stream().map(fixture::signReceipt).toList());

    int byteCount = sellerInitiates ? runContact(seller, carrier) : runContact(carrier, seller);

    assertThat(seller.getPacketCount()).isZero();
    assertThat(byteCount).isLessThan(20 * PacketHeader.PACKET_LENGTH / 2);
  }

  @Test
  void contact_otherBank_failsAndTransfersNothing() {
    Relay foreign = new RelayFixture(2).createRelay(Routing.EPIDEMIC);
    Relay local = fixture.createRelay(fixture.createPackets(1));

    assertThatThrownBy(() -> runContact(local, foreign))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("bank other than");
    assertThat(foreign.getPacketCount()).isZero();
  }

  @Test
  void acceptFrame_unknownVersion_namesTheVersion() {
    Relay relay = fixture.createRelay(Routing.DEFAULT);
    byte[] frame = relay.initiateContact("peer", MTU).pollFrame();
    frame[3] = 9;

    assertThatThrownBy(() -> relay.acceptContact("peer", MTU).acceptFrame(frame))
        .hasMessageContaining("unsupported version 9");
  }

  @ParameterizedTest
  @ValueSource(ints = {22, 0})
  void initiateContact_mtuOutOfRange_namesTheValue(int mtu) {
    Relay relay = fixture.createRelay(Routing.DEFAULT);

    assertThatThrownBy(() -> relay.initiateContact("peer", mtu))
        .hasMessageContainingAll("mtu", "got " + mtu);
  }

  @Test
  void exchangeFrames_inMemory_yieldsTheUnion() throws IOException {
    Relay first = fixture.createRelay(fixture.createPackets(50));
    Relay second = fixture.createRelay(fixture.createPackets(70));

    first
        .initiateContact("second", MTU)
        .exchangeFrames(new MemoryLink(second.acceptContact("first", MTU)));

    assertThat(first.getPacketCount()).isEqualTo(120);
    assertThat(second.getPacketCount()).isEqualTo(120);
  }

  @Test
  void exchangeFrames_overSockets_yieldsTheUnion() throws IOException {
    Relay first = fixture.createRelay(fixture.createPackets(300));
    Relay second = fixture.createRelay(fixture.createPackets(400));
    Duration timeout = Duration.ofMinutes(1);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketLink client =
            new SocketLink(
                new Socket(listener.getInetAddress(), listener.getLocalPort()), timeout);
        SocketLink server = new SocketLink(listener.accept(), timeout)) {
      CompletableFuture<Throwable> serverFailure =
          CompletableFuture.supplyAsync(
              () ->
                  catchThrowable(() -> second.acceptContact("client", 23).exchangeFrames(server)));
      Contact contact = first.initiateContact("server", 512);

      contact.exchangeFrames(client);

      assertThat(serverFailure.join()).isNull();
      assertThat(contact.getSummary()).isEqualTo(new ContactSummary(300, 0, 400, 0));
      assertThat(second.getPacketCount()).isEqualTo(700);
    }
  }

  private static Set<PacketDigest> computeDigests(List<byte[]> packets) {
    return packets.stream().map(PacketDigest::compute).collect(Collectors.toSet());
  }
}
