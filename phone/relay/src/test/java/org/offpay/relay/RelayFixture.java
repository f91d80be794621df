package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.relay.link.Fragmenter;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.RelayStore;

/** A bank's keys, a settable clock, and relays that share them. */
final class RelayFixture {
  static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;
  static final int MTU = 185;
  static final int START_DAY = 20_000;
  static final int DROP_DAY = START_DAY + 14;

  final Random random;
  final RootSigner root;
  final BankSigner signer;
  final BankKeys keys;
  private Instant now = Instant.EPOCH.plus(Duration.ofDays(START_DAY));

  RelayFixture(long seed) {
    random = new Random(seed);
    root = new RootSigner(CRYPTO.importEd25519Key(SecretBytes.generate(random)));
    signer = createSigner(1);
    keys =
        BankKeys.fromRootKey(root.key().getPublicKey())
            .addKeys(CRYPTO, List.of(certifySigner(signer)), List.of());
  }

  BankSigner createSigner(int keyId) {
    return new BankSigner(
        root.getBankId(), keyId, CRYPTO.importEd25519Key(SecretBytes.generate(random)));
  }

  KeyCertificate certifySigner(BankSigner subject) {
    return root.certifyKey(
        KeyPurpose.SIGNING, subject.keyId(), subject.key().getPublicKey(), 0, Long.MAX_VALUE);
  }

  void advanceClock(Duration duration) {
    now = now.plus(duration);
  }

  RelayOptions createOptions(Routing routing) {
    InstantSource source = () -> now;
    return new RelayOptions(
        routing, RelayLimits.DEFAULT, CRYPTO, source.withZone(ZoneOffset.UTC), random);
  }

  Relay createRelay(Routing routing) {
    return new Relay(RelayStore.VOLATILE, keys, createOptions(routing));
  }

  Relay createRelay(RelayLimits limits) {
    return new Relay(RelayStore.VOLATILE, keys, createOptions(Routing.EPIDEMIC).withLimits(limits));
  }

  /** Returns an epidemic relay that owns {@code packets}. */
  Relay createRelay(List<byte[]> packets) {
    Relay relay = createRelay(Routing.EPIDEMIC);
    relay.setOwnPackets(packets);
    return relay;
  }

  byte[] createPacket() {
    byte[] packet = new byte[PacketHeader.PACKET_LENGTH];
    random.nextBytes(packet);
    byte[] header = new PacketHeader(1, PaymentId.compute(packet, 0), DROP_DAY).encode();
    System.arraycopy(header, 0, packet, 0, header.length);
    return packet;
  }

  List<byte[]> createPackets(int packetCount) {
    return Stream.generate(this::createPacket).limit(packetCount).toList();
  }

  Verdict signReceipt(byte[] packet) {
    return signReceipt(signer, packet);
  }

  static Verdict signReceipt(BankSigner signer, byte[] packet) {
    return signer.signVerdict(PacketHeader.tryParse(packet).paymentId(), Outcome.SETTLED, 1);
  }

  static int offerPackets(Relay relay, String peerId, List<byte[]> packets) {
    return relay
        .addBundle(peerId, new RelayBundle(packets, List.of(), List.of(), List.of()))
        .receivedPacketCount();
  }

  /** Runs a whole contact and returns the bytes sent in both directions. */
  static int runContact(Relay initiator, Relay responder) throws IOException {
    return runContact(initiator, responder, MTU, Integer.MAX_VALUE);
  }

  /** Runs a contact that is cut after {@code maxByteCount} bytes. */
  static int runContact(Relay initiator, Relay responder, int mtu, int maxByteCount)
      throws IOException {
    try (Contact first = initiator.initiateContact("responder", mtu);
        Contact second = responder.acceptContact("initiator", mtu)) {
      return exchangeFrames(first, second, mtu, maxByteCount);
    }
  }

  static int exchangeFrames(Contact first, Contact second, int mtu, int maxByteCount)
      throws IOException {
    int byteCount = 0;
    while (!first.isFinished() || !second.isFinished()) {
      byte[] firstFrame = first.pollFrame();
      byte[] frame = firstFrame == null ? second.pollFrame() : firstFrame;
      assertThat(frame).hasSizeBetween(1, mtu - Fragmenter.FRAME_OVERHEAD);
      byteCount += frame.length + Fragmenter.FRAME_OVERHEAD;
      if (byteCount > maxByteCount) {
        break;
      }
      (firstFrame == null ? first : second).acceptFrame(frame);
    }
    return byteCount;
  }
}
