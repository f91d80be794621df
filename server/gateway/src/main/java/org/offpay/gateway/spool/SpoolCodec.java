package org.offpay.gateway.spool;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.offpay.io.Checksums;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * The content of spool files. Format 2 is {@code (crc32c:u32 length:u16 packet)*}, each checksum
 * covering its length and packet. Format 1 is {@code 1 count:u16 (length:u16 packet)* crc32c:u32}.
 */
final class SpoolCodec {
  static final int RECORD_HEADER_BYTES = Integer.BYTES + Short.BYTES;
  private static final int FORMAT_1_HEADER_BYTES = 3;

  /** The readable packets of a file. */
  record Content(List<byte[]> packets, boolean isDamaged) {}

  private SpoolCodec() {}

  static int countBytes(List<byte[]> packets) {
    return packets.stream().mapToInt(packet -> RECORD_HEADER_BYTES + packet.length).sum();
  }

  static byte[] encodeRecords(List<byte[]> packets) {
    ByteBuffer records = ByteBuffer.allocate(countBytes(packets));
    for (byte[] packet : packets) {
      int offset = records.position();
      records.putInt(0).putShort((short) packet.length).put(packet);
      records.putInt(offset, computeChecksum(records.array(), offset, packet.length));
    }
    return records.array();
  }

  /** After damage, continues at the next offset that holds a valid record. */
  static Content decodeRecords(byte[] content) {
    ByteBuffer fields = ByteBuffer.wrap(content);
    List<byte[]> packets = new ArrayList<>();
    for (int offset = 0; offset + RECORD_HEADER_BYTES <= content.length; ) {
      int length = fields.getChar(offset + Integer.BYTES);
      int end = offset + RECORD_HEADER_BYTES + length;
      if (end <= content.length
          && fields.getInt(offset) == computeChecksum(content, offset, length)) {
        packets.add(Arrays.copyOfRange(content, end - length, end));
        offset = end;
      } else {
        offset++;
      }
    }
    return new Content(packets, countBytes(packets) != content.length);
  }

  /**
   * Format 1 cannot locate damage. But a packet authenticates itself, so a damaged file yields
   * everything that is framed like one, and the pipeline rejects what is not.
   */
  static Content decodeFormat1(byte[] content) {
    try {
      return ByteReader.parseMessage("spool file", content, SpoolCodec::readFormat1);
    } catch (MalformedMessageException e) {
      ByteBuffer fields = ByteBuffer.wrap(content);
      int length = PacketHeader.PACKET_LENGTH;
      return new Content(
          IntStream.rangeClosed(FORMAT_1_HEADER_BYTES + Short.BYTES, content.length - length)
              .filter(start -> fields.getChar(start - Short.BYTES) == length)
              .mapToObj(start -> Arrays.copyOfRange(content, start, start + length))
              .toList(),
          true);
    }
  }

  private static Content readFormat1(ByteReader reader) {
    List<byte[]> packets =
        reader.requireVersion(1).readList(Character.MAX_VALUE, ByteReader::readSizedBytes);
    if (reader.readInt32()
        != Checksums.computeCrc32c(
            packets.stream().map(ByteBuffer::wrap).toArray(ByteBuffer[]::new))) {
      throw new MalformedMessageException("the spool file has a wrong checksum");
    }
    return new Content(packets, false);
  }

  private static int computeChecksum(byte[] records, int offset, int packetLength) {
    return Checksums.computeCrc32c(records, offset + Integer.BYTES, Short.BYTES + packetLength);
  }
}
