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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.offpay.io.BlockReader;
import org.offpay.io.Checksums;
import org.offpay.io.DurableFiles;

/**
 * A file of sealed packets, named {@code partition_sequence_spooledAtMillis_v3.spool}. A name of
 * format 1 lacks the version. Only its partition's thread changes it.
 */
class SpoolFile {
  private static final Pattern NAME =
      Pattern.compile(
          "(shard-\\d{1,5}|unconfirmed|unopened|refused)_(\\d{1,18})_(\\d{1,18})(_v[23])?\\.spool");

  // How long a file holds expiry while a part of it is unreadable, and while all of it is. The
  // former is a bad sector, but the latter can be a device that returns.
  private static final long BAD_BLOCK_HOLD_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long UNREADABLE_HOLD_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final long TIME_RESOLUTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Consecutive packets, of which none was received before {@code receivedAtNanos}. */
  record Segment(List<CopiedPacket> packets, long receivedAtNanos) {}

  /** The reads since {@code startNanos} have failed. */
  private record ReadFailure(long startNanos, boolean isPartial) {}

  final Partition partition;
  final long sequence;
  final long spooledAtMillis;

  /** When the gateway received the oldest of the packets. */
  volatile long receivedAtNanos;

  /** For the age metric. Unlike {@link #receivedAtNanos}, it trusts a recovered file's name. */
  volatile long ageOriginNanos;

  volatile long byteCount;

  /** The replays that have left this file in place. */
  volatile int failedReplayCount;

  /** A file with a bad block is replayed repeatedly, but starts only one check of the copies. */
  boolean isDamageCounted;

  /** Whether no readable packet is left undecided, so that only the unread bytes hold expiry. */
  volatile boolean isReadablePartDecided;

  /** Applies only after a failed replay. */
  long nextReplayNanos;

  /** When the oldest packet from each index on was received, for what this process has appended. */
  private final NavigableMap<Integer, Long> receivedAtNanosByIndex = new TreeMap<>();

  private int timedPacketCount;
  private volatile @Nullable ReadFailure readFailure;
  private final CRC32C appendedChecksum = new CRC32C();
  private Path path;

  SpoolFile(
      Path directory,
      Partition partition,
      long sequence,
      long spooledAtMillis,
      long receivedAtNanos) {
    this.partition = partition;
    this.sequence = sequence;
    this.spooledAtMillis = spooledAtMillis;
    this.receivedAtNanos = receivedAtNanos;
    ageOriginNanos = receivedAtNanos;
    path = directory.resolve(getName());
  }

  /** Returns the spool files in {@code directory}, oldest first, and deletes unfinished writes. */
  static List<SpoolFile> recoverFiles(Path directory, long nowNanos) throws IOException {
    List<SpoolFile> files = new ArrayList<>();
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          SpoolFile file =
              new SpoolFile(
                  directory,
                  Partition.parse(name.group(1)),
                  Long.parseLong(name.group(2)),
                  Long.parseLong(name.group(3)),
                  nowNanos - Spool.UNKNOWN_AGE_NANOS);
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
  void appendPackets(List<CopiedPacket> packets) throws IOException {
    byte[] records = SpoolCodec.encodeFormat3(packets);
    long previousByteCount = byteCount;
    if (previousByteCount == 0) {
      DurableFiles.write(path, records);
    } else {
      Files.write(path, records, StandardOpenOption.APPEND);
      DurableFiles.sync(path);
    }
    appendedChecksum.update(records);
    byteCount = previousByteCount + records.length;
  }

  /**
   * Records that the next {@code packetCount} packets were received at {@code oldestNanos} or
   * later.
   */
  void recordReceiptTime(int packetCount, long oldestNanos) {
    Map.Entry<Integer, Long> last = receivedAtNanosByIndex.lastEntry();
    if (last == null || oldestNanos - last.getValue() > TIME_RESOLUTION_NANOS) {
      receivedAtNanosByIndex.put(timedPacketCount, oldestNanos);
    } else if (oldestNanos - last.getValue() < 0) {
      receivedAtNanosByIndex.put(last.getKey(), oldestNanos);
    }
    timedPacketCount += packetCount;
  }

  /**
   * Splits {@code content} by time of receipt, so that a timely packet does not admit late ones.
   */
  List<Segment> splitContent(SpoolCodec.DatedContent content) {
    List<CopiedPacket> packets = content.packets();
    if (content.isDamaged() || packets.isEmpty() || packets.size() != timedPacketCount) {
      return List.of(new Segment(packets, receivedAtNanos));
    }
    List<Segment> segments = new ArrayList<>();
    receivedAtNanosByIndex.forEach(
        (start, oldestNanos) -> {
          int end =
              Objects.requireNonNullElse(receivedAtNanosByIndex.higherKey(start), packets.size());
          segments.add(new Segment(packets.subList(start, end), oldestNanos));
        });
    return segments;
  }

  /** Returns whether the file holds exactly what this process has appended to it. */
  boolean verifyChecksum() {
    try {
      byte[] content = Files.readAllBytes(path);
      return Checksums.computeCrc32c(content, 0, content.length)
          == (int) appendedChecksum.getValue();
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns no packets after an I/O error, whose handling is left to the replay. */
  List<CopiedPacket> peekPackets() {
    try {
      return decodeContent(Files.readAllBytes(path)).packets();
    } catch (IOException e) {
      return List.of();
    }
  }

  /** Skips unreadable blocks, and throws only if no block is readable. */
  SpoolCodec.DatedContent readContent(long nowNanos) throws IOException {
    byte[] content;
    try (SeekableByteChannel channel = openChannel()) {
      content = Channels.newInputStream(channel).readAllBytes();
      readFailure = null;
    } catch (NoSuchFileException e) {
      readFailure = null;
      return new SpoolCodec.DatedContent(List.of(), true);
    } catch (IOException e) {
      ReadFailure previous = readFailure;
      long startNanos = previous == null ? nowNanos : previous.startNanos();
      readFailure = new ReadFailure(startNanos, previous != null && previous.isPartial());
      try (SeekableByteChannel channel = openChannel()) {
        content = BlockReader.readBlocks(channel, e);
      }
      readFailure = new ReadFailure(startNanos, true);
    }
    SpoolCodec.DatedContent decoded = decodeContent(content);
    // No file is written empty, and one that is cut between two records has valid checksums.
    boolean isTruncated = content.length == 0 || content.length < byteCount;
    return new SpoolCodec.DatedContent(decoded.packets(), decoded.isDamaged() || isTruncated);
  }

  private SpoolCodec.DatedContent decodeContent(byte[] content) {
    if (path.endsWith(getName())) {
      return SpoolCodec.decodeFormat3(content);
    }
    return new SpoolCodec.DatedContent(
        path.toString().endsWith("_v2.spool")
            ? SpoolCodec.decodeRecords(content)
            : SpoolCodec.decodeFormat1(content));
  }

  SeekableByteChannel openChannel() throws IOException {
    return Files.newByteChannel(path);
  }

  /** Returns whether the last read missed bytes, which a later one may get. */
  boolean hasUnreadBytes() {
    return readFailure != null;
  }

  boolean holdsExpiry(long nowNanos) {
    ReadFailure failure = readFailure;
    return failure == null
        || (failure.isPartial() && !isReadablePartDecided)
        || nowNanos - failure.startNanos()
            < (failure.isPartial() ? BAD_BLOCK_HOLD_NANOS : UNREADABLE_HOLD_NANOS);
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
