package org.offpay.gateway.spool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.offpay.io.DurableFiles;

/**
 * A file of sealed packets, named {@code partition_sequence_spooledAtMillis_v2.spool}. A name of
 * format 1 lacks the version. Only the spool's thread changes it.
 */
final class SpoolFile {
  private static final Pattern NAME =
      Pattern.compile(
          "(shard-\\d{1,5}|unconfirmed|unopened)_(\\d{1,18})_(\\d{1,18})(_v2)?\\.spool");

  /** The wall clock may have changed since an earlier process wrote a file, so assume the worst. */
  private static final long RECOVERED_AGE_NANOS = TimeUnit.DAYS.toNanos(3_650);

  final Partition partition;
  final long sequence;
  final long spooledAtMillis;

  /** When the gateway received the oldest of the packets. */
  volatile long receivedAtNanos;

  /** For the age metric. Unlike {@link #receivedAtNanos}, it trusts a recovered file's name. */
  volatile long ageOriginNanos;

  volatile long byteCount;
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
                  nowNanos - RECOVERED_AGE_NANOS);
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
  void appendPackets(List<byte[]> packets) throws IOException {
    byte[] records = SpoolCodec.encodeRecords(packets);
    if (byteCount == 0) {
      DurableFiles.write(path, records);
    } else {
      Files.write(path, records, StandardOpenOption.APPEND);
      DurableFiles.sync(path);
    }
    byteCount = Files.size(path);
  }

  SpoolCodec.Content readContent() throws IOException {
    try {
      byte[] content = Files.readAllBytes(path);
      return path.endsWith(getName())
          ? SpoolCodec.decodeRecords(content)
          : SpoolCodec.decodeFormat1(content);
    } catch (NoSuchFileException e) {
      return new SpoolCodec.Content(List.of(), true);
    }
  }

  /** Needs no fsync: replaying a decided packet changes nothing. */
  void delete() throws IOException {
    Files.deleteIfExists(path);
  }

  private String getName() {
    return partition + "_" + sequence + "_" + spooledAtMillis + "_v2.spool";
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
