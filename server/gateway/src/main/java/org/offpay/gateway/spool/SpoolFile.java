package org.offpay.gateway.spool;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.offpay.io.BlockReader;
import org.offpay.io.Checksums;
import org.offpay.io.DurableFiles;

/**
 * A file of sealed packets, named {@code partition_sequence_spooledAtMillis_v3.spool}. A name of
 * format 1 lacks the version. Only the disk's thread uses it after its creation.
 */
class SpoolFile {
  private static final Pattern NAME =
      Pattern.compile(
          "((?:shard|refused)-\\d{1,5}|unconfirmed|unopened|refused)_(\\d{1,18})_(\\d{1,18})(_v[23])?\\.spool");

  final Partition partition;
  final long sequence;
  final long spooledAtMillis;

  /** {@link #spooledAtMillis} in monotonic time. */
  final long spooledAtNanos;

  long byteCount;
  boolean isDamageReported;

  private boolean hasUnreadBytes;
  private final CRC32C appendedChecksum = new CRC32C();
  private Path path;

  SpoolFile(
      Path directory,
      Partition partition,
      long sequence,
      long spooledAtMillis,
      long spooledAtNanos) {
    this.partition = partition;
    this.sequence = sequence;
    this.spooledAtMillis = spooledAtMillis;
    this.spooledAtNanos = spooledAtNanos;
    path = directory.resolve(getName());
  }

  /** Returns the spool files in {@code directory}, oldest first, and deletes unfinished writes. */
  static List<SpoolFile> recoverFiles(Path directory, long wallMillis, long nowNanos)
      throws IOException {
    List<SpoolFile> files = new ArrayList<>();
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          long spooledAtMillis = Long.parseLong(name.group(3));
          SpoolFile file =
              new SpoolFile(
                  directory,
                  Partition.parse(name.group(1)),
                  Long.parseLong(name.group(2)),
                  spooledAtMillis,
                  nowNanos
                      - TimeUnit.MILLISECONDS.toNanos(Math.max(0, wallMillis - spooledAtMillis)));
          file.path = path;
          file.byteCount = Files.size(path);
          files.add(file);
        } else if (path.toString().endsWith(".tmp")) {
          Files.delete(path);
        }
      }
    }
    files.sort(Comparator.comparingLong(file -> file.sequence));
    return files;
  }

  /** Appends with fsync, and creates the file if it is new. */
  void appendPackets(List<KeyedPacket> packets) throws IOException {
    if (packets.isEmpty()) {
      return;
    }
    byte[] records = SpoolCodec.encodeFormat3(KeyedPacket.listBytes(packets));
    long previousByteCount = byteCount;
    if (previousByteCount == 0 || Files.notExists(path)) {
      DurableFiles.write(path, records);
    } else {
      Files.write(path, records, StandardOpenOption.APPEND);
      DurableFiles.sync(path);
    }
    appendedChecksum.update(records);
    byteCount = previousByteCount + records.length;
  }

  /** Appends those of {@code packets}, all appended before, whose records are damaged. */
  void restorePackets(List<KeyedPacket> packets) throws IOException {
    if (!packets.isEmpty() && !verifyChecksum()) {
      Set<PacketKey> intactKeys = new HashSet<>();
      readContent().packets().forEach(packet -> intactKeys.add(PacketKey.compute(packet)));
      appendPackets(packets.stream().filter(packet -> !intactKeys.contains(packet.key())).toList());
    }
  }

  /** Returns whether the file holds exactly what this process has appended to it. */
  private boolean verifyChecksum() {
    try {
      byte[] content = Files.readAllBytes(path);
      return Checksums.computeCrc32c(content, 0, content.length)
          == (int) appendedChecksum.getValue();
    } catch (IOException e) {
      return false;
    }
  }

  /** Skips unreadable blocks, and throws only if no block is readable. */
  SpoolCodec.Content readContent() throws IOException {
    byte[] content;
    try (SeekableByteChannel channel = openChannel()) {
      content = Channels.newInputStream(channel).readAllBytes();
      hasUnreadBytes = false;
    } catch (NoSuchFileException e) {
      hasUnreadBytes = false;
      return new SpoolCodec.Content(List.of(), true);
    } catch (IOException e) {
      hasUnreadBytes = true;
      try (SeekableByteChannel channel = openChannel()) {
        content = BlockReader.readBlocks(channel, e);
      }
    }
    SpoolCodec.Content decoded = decodeContent(content);
    // No file is written empty, and one that is cut between two records has valid checksums.
    boolean isTruncated = content.length == 0 || content.length < byteCount;
    return new SpoolCodec.Content(decoded.packets(), decoded.isDamaged() || isTruncated);
  }

  private SpoolCodec.Content decodeContent(byte[] content) {
    if (path.endsWith(getName())) {
      return SpoolCodec.decodeFormat3(content);
    }
    return path.toString().endsWith("_v2.spool")
        ? SpoolCodec.decodeFormat2(content)
        : SpoolCodec.decodeFormat1(content);
  }

  SeekableByteChannel openChannel() throws IOException {
    return Files.newByteChannel(path);
  }

  /** Returns whether the last read missed bytes, which a later one may get. */
  boolean hasUnreadBytes() {
    return hasUnreadBytes;
  }

  /** Needs no fsync: replaying a decided packet changes nothing. */
  void delete() throws IOException {
    Files.deleteIfExists(path);
  }

  private String getName() {
    return partition + "_" + sequence + "_" + spooledAtMillis + "_v3.spool";
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
