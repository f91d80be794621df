package org.offpay.gateway.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.offpay.io.Checksums;
import org.offpay.io.DurableFiles;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * An immutable file of sealed packets, named {@code partition_sequence_spooledAtMillis.spool}. Its
 * content is {@code version:u8 count:u16 (length:u16 packet)* crc32c:u32}.
 *
 * @param spooledAtMillis when its oldest packet was spooled
 */
record SpoolFile(
    Path path, Partition partition, long sequence, long spooledAtMillis, long byteCount) {
  static final int MAX_PACKET_COUNT = 2048;

  private static final int VERSION = 1;
  private static final Pattern NAME =
      Pattern.compile("(shard-\\d{1,5}|unconfirmed|unopened)_(\\d{1,18})_(\\d{1,18})\\.spool");

  /** Writes the file atomically, with fsync. */
  static SpoolFile write(
      Path directory,
      Partition partition,
      long sequence,
      long spooledAtMillis,
      List<byte[]> packets)
      throws IOException {
    ByteWriter writer = new ByteWriter().writeUint8(VERSION).writeUint16(packets.size());
    packets.forEach(writer::writeSizedBytes);
    byte[] content = writer.writeInt32(computeChecksum(packets)).toBytes();
    Path path = directory.resolve(partition + "_" + sequence + "_" + spooledAtMillis + ".spool");
    DurableFiles.write(path, content);
    return new SpoolFile(path, partition, sequence, spooledAtMillis, content.length);
  }

  /** Returns the spool files in {@code directory}, and deletes unfinished writes. */
  static List<SpoolFile> recoverFiles(Path directory) throws IOException {
    List<SpoolFile> files = new ArrayList<>();
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          files.add(
              new SpoolFile(
                  path,
                  Partition.parse(name.group(1)),
                  Long.parseLong(name.group(2)),
                  Long.parseLong(name.group(3)),
                  Files.size(path)));
        } else if (path.toString().endsWith(".tmp")) {
          Files.delete(path);
        }
      }
    }
    return files;
  }

  /** Throws {@link MalformedMessageException} if the file is damaged or of another version. */
  List<byte[]> readPackets() throws IOException {
    return ByteReader.parseMessage(
        "spool file " + path,
        Files.readAllBytes(path),
        reader -> {
          List<byte[]> packets =
              reader.requireVersion(VERSION).readList(MAX_PACKET_COUNT, ByteReader::readSizedBytes);
          if (reader.readInt32() != computeChecksum(packets)) {
            throw new MalformedMessageException("spool file " + path + " has a wrong checksum");
          }
          return packets;
        });
  }

  private static int computeChecksum(List<byte[]> packets) {
    return Checksums.computeCrc32c(
        packets.stream().map(ByteBuffer::wrap).toArray(ByteBuffer[]::new));
  }
}
