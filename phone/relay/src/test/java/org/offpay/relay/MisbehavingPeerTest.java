package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.relay.RelayFixture.offerPackets;
import static org.offpay.relay.RelayFixture.runContact;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.protocol.peer.RelayBundle;

/** Promise P8: no peer can make a relay drop a packet. */
class MisbehavingPeerTest {
  private static final RelayLimits LIMITS =
      new RelayLimits(400, 20, 30, Duration.ofHours(10), Duration.ofHours(10));

  private final RelayFixture fixture = new RelayFixture(1);
  private final Relay relay = fixture.createRelay(LIMITS);
  private final byte[] packet = fixture.createPacket();

  @BeforeEach
  void storeHonestPacket() {
    offerPackets(relay, "honest", List.of(packet));
  }

  @Test
  void flood_oneIdentity_stopsAtItsQuota() throws IOException {
    runContact(fixture.createRelay(fixture.createPackets(100)), relay);

    assertThat(offerPackets(relay, "initiator", fixture.createPackets(100))).isZero();
    assertThat(relay.listPackets()).hasSize(21).contains(packet);
  }

  @Test
  void flood_changingIdentities_evictsNothingAndLeavesRoomForLaterPeers() {
    List<byte[]> honestPackets = new ArrayList<>(List.of(packet));
    for (int round = 0; round < 100; round++) {
      for (int identity = 0; identity < 30; identity++) {
        offerPackets(relay, round + "/" + identity, fixture.createPackets(20));
      }
      fixture.advanceClock(Duration.ofMinutes(5));
      List<byte[]> later = fixture.createPackets(1);
      assertThat(offerPackets(relay, "honest " + round, later)).isOne();
      honestPackets.addAll(later);
    }

    assertThat(relay.listPackets()).hasSizeLessThanOrEqualTo(400).containsAll(honestPackets);
  }

  @Test
  void flood_storeAtItsLimit_stillTakesOwnPackets() {
    IntStream.range(0, 50)
        .forEach(id -> offerPackets(relay, "peer " + id, fixture.createPackets(20)));
    List<byte[]> ownPackets = fixture.createPackets(500);

    relay.setOwnPackets(ownPackets);

    assertThat(relay.listPackets()).containsAll(ownPackets).contains(packet);
  }

  @Test
  void flood_ofValidRejections_doesNotEvictCarriedReceipts() {
    Verdict receipt = fixture.signReceipt(packet);
    relay.addVerdicts(List.of(receipt));

    relay.addVerdicts(fixture.createPackets(100).stream().map(this::signTampered).toList());

    assertThat(relay.listVerdicts()).hasSize(30).contains(receipt);
  }

  @Test
  void damagedCopy_withTheSameHeader_neitherBlocksNorDeletesThePacket() throws IOException {
    byte[] damaged = packet.clone();
    damaged[100] ^= 1;
    Relay next = fixture.createRelay(List.of(damaged));

    runContact(relay, next);
    assertThat(next.listPackets()).containsExactly(damaged, packet);

    relay.addVerdicts(List.of(signTampered(damaged)));
    runContact(relay, next);
    assertThat(relay.listPackets()).containsExactly(packet);
    assertThat(next.listPackets()).containsExactly(packet);
  }

  @Test
  void verdict_notSignedByTheBank_deletesNothing() {
    Verdict forged = RelayFixture.signReceipt(fixture.createSigner(1), packet);

    assertThat(relay.addVerdicts(List.of(forged))).isZero();
    assertThat(relay.listPackets()).containsExactly(packet);
  }

  @Test
  void certificate_notSignedByTheRootKey_isRefused() {
    KeyCertificate forged = new RelayFixture(2).certifySigner(fixture.createSigner(2));

    assertThatThrownBy(() -> relay.addKeys(List.of(forged), List.of()))
        .hasMessageContaining("not signed by the root key");
  }

  @Test
  void verdict_underRevokedKey_stopsBlockingThePacket() throws IOException {
    relay.addVerdicts(List.of(fixture.signReceipt(packet)));
    Relay seller = fixture.createRelay(List.of(packet));
    seller.addKeys(List.of(), List.of(fixture.root.revokeKey(KeyPurpose.SIGNING, 1)));

    runContact(seller, relay);

    assertThat(seller.listPackets()).containsExactly(packet);
    assertThat(relay.listPackets()).containsExactly(packet);
    assertThat(relay.listVerdicts()).isEmpty();
  }

  @Test
  void verdict_inDoubtAfterRestore_blocksThePacketOnlyIfAGatewayRepeatsIt() throws IOException {
    Verdict receipt = fixture.signReceipt(packet);
    relay.addVerdicts(List.of(receipt));
    Relay seller = fixture.createRelay(List.of(packet));
    seller.addKeys(
        List.of(new RestoreEpoch(101, receipt.decidedAtMillis()).signStatement(fixture.root)),
        List.of());

    runContact(seller, relay);
    relay.addBundle("peer", new RelayBundle(List.of(), List.of(receipt), List.of(), List.of()));
    assertThat(relay.listPackets()).containsExactly(packet);

    relay.addVerdicts(List.of(receipt));
    runContact(seller, relay);
    assertThat(relay.listPackets()).isEmpty();
    assertThat(seller.listPackets()).containsExactly(packet);
  }

  private Verdict signTampered(byte[] bytes) {
    return fixture.signer.signVerdict(PacketDigest.compute(bytes), Outcome.TAMPERED, 0);
  }
}
