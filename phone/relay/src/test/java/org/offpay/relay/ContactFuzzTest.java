package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.provider.MethodSource;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.relay.link.Link;
import org.offpay.relay.link.Reassembler;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.wire.ContactCodec;
import org.offpay.relay.wire.ContactMessage;

/** Replays the seed inputs. With {@code JAZZER_FUZZ=1}, fuzzes the selected test from them. */
class ContactFuzzTest {
  private static final RelayFixture FIXTURE = new RelayFixture(1);
  private static final List<byte[]> PACKETS = FIXTURE.createPackets(40);
  private static final List<byte[]> STREAMS = recordStreams();

  @MethodSource("listMessages")
  @FuzzTest(maxDuration = "1m")
  void decodeMessage_anyBytes_isRefusedOrCanonical(byte[] input) {
    ContactMessage message;
    try {
      message = ContactCodec.decodeMessage(input);
    } catch (MalformedMessageException refused) {
      return;
    }
    assertThat(ContactCodec.encodeMessage(message)).isEqualTo(input);
  }

  @MethodSource("listStreams")
  @FuzzTest(maxDuration = "2m")
  void acceptFrame_anyBytes_dropsNoPacket(byte[] input) {
    Relay relay = FIXTURE.createRelay(Routing.EPIDEMIC);
    RelayFixture.offerPackets(relay, "honest", PACKETS);
    FIXTURE.random.setSeed(1);
    for (Contact contact :
        List.of(relay.initiateContact("peer", 512), relay.acceptContact("peer", 512))) {
      Throwable failure =
          catchThrowable(() -> contact.exchangeFrames(new ReplayLink(ByteBuffer.wrap(input))));
      if (failure != null) {
        assertThat(failure).isInstanceOf(IOException.class);
      }
    }
    assertThat(relay.listPackets().subList(0, PACKETS.size())).isEqualTo(PACKETS);
  }

  @Property(tries = 2000, seed = "1")
  void acceptFrame_validStreamWithOneByteChanged_dropsNoPacket(@ForAll Random random) {
    acceptFrame_anyBytes_dropsNoPacket(mutateOne(STREAMS, random));
  }

  @Property(tries = 2000, seed = "1")
  void decodeMessage_validMessageWithOneByteChanged_isRefusedOrCanonical(@ForAll Random random) {
    decodeMessage_anyBytes_isRefusedOrCanonical(mutateOne(listMessages(), random));
  }

  static List<byte[]> listStreams() {
    return STREAMS;
  }

  static List<byte[]> listMessages() {
    return STREAMS.stream()
        .flatMap(stream -> new Reassembler().acceptFrame(stream).stream())
        .toList();
  }

  private static byte[] mutateOne(List<byte[]> inputs, Random random) {
    byte[] input = inputs.get(random.nextInt(inputs.size())).clone();
    input[random.nextInt(input.length)] = (byte) random.nextInt();
    return input;
  }

  /** Returns what each side sends in a contact that uses every message type. */
  private static List<byte[]> recordStreams() {
    Relay first = FIXTURE.createRelay(PACKETS);
    Relay second = FIXTURE.createRelay(PACKETS);
    first.addOwnPacket(FIXTURE.createPacket());
    second.addVerdicts(List.of(FIXTURE.signReceipt(FIXTURE.createPacket())));
    second.addKeys(List.of(), List.of(FIXTURE.root.revokeKey(KeyPurpose.SIGNING, 7)));
    FIXTURE.random.setSeed(1);
    List<Contact> sides = List.of(first.initiateContact("a", 512), second.acceptContact("b", 512));
    List<ByteWriter> streams = List.of(new ByteWriter(), new ByteWriter());
    for (int side = 0; !sides.get(side).isFinished(); side = 1 - side) {
      for (byte[] frame = sides.get(side).pollFrame();
          frame != null;
          frame = sides.get(side).pollFrame()) {
        streams.get(side).writeBytes(frame);
        try {
          sides.get(1 - side).acceptFrame(frame);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return streams.stream().map(ByteWriter::toBytes).toList();
  }

  /** Delivers one byte a frame, so that every turn boundary is a frame boundary. */
  private record ReplayLink(ByteBuffer input) implements Link {
    @Override
    public void sendFrame(byte[] frame) {}

    @Override
    public byte[] receiveFrame() throws IOException {
      if (!input.hasRemaining()) {
        throw new EOFException();
      }
      return new byte[] {input.get()};
    }
  }
}
