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
 * The content of spool files. Format 3, which the nodes' files use too, is {@code (crc32c:u32
 * length:u16 unused:i64 packet)*}, each checksum covering the rest of its record. Release 0.7.0
 * stored a time in the unused field. Format 2 lacks it, and the length in a node's file includes
 * it. Format 1 is {@code 1 count:u16 (length:u16 packet)* crc32c:u32}.
 */
public final class SpoolCodec {
  private static final int FRAME_BYTES = Integer.BYTES + Short.BYTES;
  static final int RECORD_HEADER_BYTES = FRAME_BYTES + Long.BYTES;
  private static final int FORMAT_1_HEADER_BYTES = 3;

  /** The readable packets of a file. */
  public record Content(List<byte[]> packets, boolean isDamaged) {}

  /** The length of a record in a node's file has 16 bits. */
  static final int MAX_COPIED_PACKET_BYTES = Character.MAX_VALUE - Long.BYTES;

  private SpoolCodec() {}

  static byte[] encodeFormat3(List<byte[]> packets) {
    return encodeFrames(addUnusedField(packets), Long.BYTES);
  }

  static Content decodeFormat3(byte[] content) {
    return removeUnusedField(decodeFrames(content, Long.BYTES));
  }

  static Content decodeFormat2(byte[] content) {
    return decodeFrames(content, 0);
  }

  public static byte[] encodeCopies(List<byte[]> packets) {
    return encodeFrames(addUnusedField(packets), 0);
  }

  public static Content decodeCopies(byte[] content) {
    return removeUnusedField(decodeFrames(content, 0));
  }

  private static List<byte[]> addUnusedField(List<byte[]> packets) {
    return packets.stream()
        .map(
            packet ->
                ByteBuffer.allocate(Long.BYTES + packet.length).putLong(0).put(packet).array())
        .toList();
  }

  private static Content removeUnusedField(Content frames) {
    return new Content(
        frames.packets().stream()
            .map(record -> Arrays.copyOfRange(record, Long.BYTES, record.length))
            .toList(),
        frames.isDamaged());
  }

  /** The length field omits the first {@code prefixBytes} of each payload. */
  private static byte[] encodeFrames(List<byte[]> payloads, int prefixBytes) {
    ByteBuffer records = ByteBuffer.allocate(countFrameBytes(payloads));
    for (byte[] payload : payloads) {
      int offset = records.position();
      records.putInt(0).putShort((short) (payload.length - prefixBytes)).put(payload);
      records.putInt(offset, computeChecksum(records.array(), offset, payload.length));
    }
    return records.array();
  }

  /** After damage, continues at the next offset that holds a valid record. */
  private static Content decodeFrames(byte[] content, int prefixBytes) {
    ByteBuffer fields = ByteBuffer.wrap(content);
    List<byte[]> payloads = new ArrayList<>();
    for (int offset = 0; offset + FRAME_BYTES <= content.length; ) {
      int length = prefixBytes + fields.getChar(offset + Integer.BYTES);
      int end = offset + FRAME_BYTES + length;
      if (end <= content.length
          && fields.getInt(offset) == computeChecksum(content, offset, length)) {
        payloads.add(Arrays.copyOfRange(content, end - length, end));
        offset = end;
      } else {
        offset++;
      }
    }
    return new Content(payloads, countFrameBytes(payloads) != content.length);
  }

  private static int countFrameBytes(List<byte[]> payloads) {
    return payloads.stream().mapToInt(payload -> FRAME_BYTES + payload.length).sum();
  }

  /**
   * Format 1 cannot locate damage. But a packet authenticates itself, so a damaged file yields
   * everything that is framed like one, and the intake rejects what is not.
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
