package org.offpay.simulator.phone;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.routing.Forwarding;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.RelayStore;
import org.offpay.simulator.schedule.RelayBehavior;

/** Implements a {@link RelayBehavior}, with a new relay for each contact. */
final class MisbehavingRelay {
  private static final int PACKETS_PER_CONTACT = 50;
  private static final double FRAME_CORRUPTION_PROBABILITY = 0.01;

  /** The largest budget, so that honest relays spread the invalid packets as far as they allow. */
  private static final Routing ROUTING =
      new Routing(Forwarding.SPRAY_AND_WAIT, 255, Routing.DEFAULT.renewalInterval(), Duration.ZERO);

  private final RelayBehavior behavior;
  private final BankKeys keys;
  private final RelayOptions options;
  private final Random random;
  private @Nullable Relay previousRelay;

  MisbehavingRelay(RelayBehavior behavior, BankKeys keys, RelayOptions options) {
    this.behavior = behavior;
    this.keys = keys;
    this.options = options.withRouting(ROUTING);
    this.random = options.random();
  }

  Relay createRelay() {
    Relay relay = new Relay(RelayStore.VOLATILE, keys, options);
    switch (behavior) {
      case DROP -> relay.recordCoverage();
      case FLOOD ->
          relay.setOwnPackets(
              Stream.generate(this::createRandomPacket).limit(PACKETS_PER_CONTACT).toList());
      case DAMAGE -> {
        List<byte[]> held = previousRelay == null ? List.of() : previousRelay.listPackets();
        relay.setOwnPackets(
            held.stream()
                .skip(Math.max(0, held.size() - PACKETS_PER_CONTACT))
                .map(packet -> flipBit(packet, PacketHeader.LENGTH))
                .toList());
        previousRelay = relay;
      }
      case HONEST -> throw new IllegalStateException("behavior must not be HONEST");
    }
    return relay;
  }

  byte[] transmitFrame(byte[] frame) {
    return behavior == RelayBehavior.DAMAGE && random.nextDouble() < FRAME_CORRUPTION_PROBABILITY
        ? flipBit(frame, 0)
        : frame;
  }

  private byte[] flipBit(byte[] bytes, int minIndex) {
    byte[] damaged = bytes.clone();
    damaged[random.nextInt(minIndex, bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return damaged;
  }

  private byte[] createRandomPacket() {
    byte[] body = new byte[PacketHeader.PACKET_LENGTH - PacketHeader.LENGTH];
    random.nextBytes(body);
    PacketHeader header =
        new PacketHeader(
            keys.findCurrentKey(KeyPurpose.SEALING, options.clock().millis()).orElseThrow().keyId(),
            PaymentId.compute(body, 0),
            Integer.MAX_VALUE);
    return new ByteWriter(PacketHeader.PACKET_LENGTH)
        .writeBytes(header.encode())
        .writeBytes(body)
        .toBytes();
  }
}
