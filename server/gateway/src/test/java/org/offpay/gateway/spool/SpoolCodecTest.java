package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.encoding.ByteWriter;

class SpoolCodecTest {
  private final Random random = new Random(1);
  private final List<byte[]> packets = Stream.generate(this::createPacket).limit(4).toList();

  @Test
  void decodeCopies_anyBitFlipped_losesExactlyOnePacket() {
    byte[] content = SpoolCodec.encodeCopies(packets);
    assertThat(SpoolCodec.decodeCopies(content).isDamaged()).isFalse();

    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      List<byte[]> expected = new ArrayList<>(packets);
      expected.remove(bit / Byte.SIZE / (content.length / packets.size()));
      SpoolCodec.Content decoded = SpoolCodec.decodeCopies(flipBit(content, bit));
      assertThat(decoded.packets()).containsExactlyElementsOf(expected);
      assertThat(decoded.isDamaged()).isTrue();
    }
  }

  @Test
  void decodeFormat3_anyBitFlipped_losesExactlyOnePacket() {
    byte[] content = SpoolCodec.encodeFormat3(packets);

    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      SpoolCodec.Content decoded = SpoolCodec.decodeFormat3(flipBit(content, bit));
      assertThat(decoded.packets()).hasSize(3).isSubsetOf(packets);
      assertThat(decoded.isDamaged()).isTrue();
    }
  }

  @Test
  void decodeCopies_truncatedOrPaddedWithZeros_keepsCompleteRecords() {
    byte[] content = SpoolCodec.encodeCopies(packets);

    assertThat(SpoolCodec.decodeCopies(Arrays.copyOf(content, content.length - 1)).packets())
        .containsExactlyElementsOf(packets.subList(0, 3));
    assertThat(SpoolCodec.decodeCopies(Arrays.copyOf(content, content.length + 512)).packets())
        .containsExactlyElementsOf(packets);
  }

  @Test
  void decode_recordsOfEarlierReleases_yieldsTheirPackets() {
    byte[] packet = packets.get(0);
    byte[] dated = new ByteWriter().writeInt64(1_800_000_000_000L).writeBytes(packet).toBytes();

    assertThat(
            List.of(
                SpoolCodec.decodeFormat2(encodeFrame(packet.length, packet)),
                SpoolCodec.decodeFormat3(encodeFrame(packet.length, dated)),
                SpoolCodec.decodeCopies(encodeFrame(dated.length, dated))))
        .allSatisfy(content -> assertThat(content.packets()).containsExactly(packet))
        .noneMatch(SpoolCodec.Content::isDamaged);
  }

  private static byte[] encodeFrame(int length, byte[] payload) {
    byte[] body = new ByteWriter().writeUint16(length).writeBytes(payload).toBytes();
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return new ByteWriter().writeInt32((int) checksum.getValue()).writeBytes(body).toBytes();
  }

  @Test
  void decodeFormat1_anyBitFlipped_losesAtMostOnePacket() {
    ByteWriter writer = new ByteWriter().writeUint8(1).writeUint16(packets.size());
    packets.forEach(writer::writeSizedBytes);
    CRC32C checksum = new CRC32C();
    packets.forEach(checksum::update);
    byte[] content = writer.writeInt32((int) checksum.getValue()).toBytes();
    assertThat(SpoolCodec.decodeFormat1(content).isDamaged()).isFalse();

    for (int bit = 0; bit < content.length * Byte.SIZE; bit++) {
      SpoolCodec.Content decoded = SpoolCodec.decodeFormat1(flipBit(content, bit));
      assertThat(packets)
          .filteredOn(
              packet -> decoded.packets().stream().anyMatch(other -> Arrays.equals(packet, other)))
          .hasSizeGreaterThanOrEqualTo(3);
      assertThat(decoded.isDamaged()).isTrue();
    }
  }

  private byte[] createPacket() {
    byte[] packet = new byte[PacketHeader.PACKET_LENGTH];
    random.nextBytes(packet);
    return packet;
  }

  private static byte[] flipBit(byte[] content, int bit) {
    byte[] damaged = content.clone();
    damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    return damaged;
  }
}
