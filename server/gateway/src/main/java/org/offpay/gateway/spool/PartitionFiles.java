package org.offpay.gateway.spool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one partition, oldest first. No I/O is done while its lock is held. */
final class PartitionFiles {
  private static final Logger logger = LoggerFactory.getLogger(PartitionFiles.class);

  private final Partition partition;
  private final Spool.Environment environment;

  // Guarded by this.
  private final NavigableSet<SpoolFile> files =
      new TreeSet<>(
          Comparator.comparingLong(SpoolFile::spooledAtMillis)
              .thenComparingLong(SpoolFile::sequence));
  private long byteCount;

  PartitionFiles(Partition partition, Spool.Environment environment) {
    this.partition = partition;
    this.environment = environment;
  }

  synchronized void addFile(SpoolFile file) {
    files.add(file);
    byteCount += file.byteCount();
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized long getAgeMillis() {
    return files.isEmpty() ? 0 : System.currentTimeMillis() - files.first().spooledAtMillis();
  }

  /**
   * Returns the oldest file that is not {@code excluded}, and further ones up to {@code maxBytes}.
   */
  synchronized List<SpoolFile> selectOldest(long maxBytes, Set<SpoolFile> excluded) {
    List<SpoolFile> selected = new ArrayList<>();
    long selectedBytes = 0;
    for (SpoolFile file : files) {
      if (!excluded.contains(file)) {
        selectedBytes += file.byteCount();
        if (selectedBytes > maxBytes && !selected.isEmpty()) {
          break;
        }
        selected.add(file);
      }
    }
    return selected;
  }

  /** Writes {@code packets} to new files, with fsync. */
  void writePackets(List<byte[]> packets, long spooledAtMillis) throws IOException {
    for (int start = 0; start < packets.size(); start += SpoolFile.MAX_PACKET_COUNT) {
      List<byte[]> part =
          packets.subList(start, Math.min(packets.size(), start + SpoolFile.MAX_PACKET_COUNT));
      addFile(
          SpoolFile.write(
              environment.directory(),
              partition,
              environment.nextSequence().getAndIncrement(),
              spooledAtMillis,
              part));
    }
  }

  /** Skips and reports the files that are missing or damaged. */
  List<byte[]> readPackets(List<SpoolFile> selected) throws IOException {
    List<byte[]> packets = new ArrayList<>();
    for (SpoolFile file : selected) {
      try {
        packets.addAll(file.readPackets());
      } catch (NoSuchFileException e) {
        reportError("A file is missing from", e);
      } catch (MalformedMessageException e) {
        reportError("Renaming a file to *.unreadable in", e);
        Files.move(file.path(), Path.of(file.path() + ".unreadable"));
      }
    }
    return packets;
  }

  /** Deletion needs no fsync: replaying a decided packet changes nothing. */
  void deleteFiles(List<SpoolFile> selected) throws IOException {
    synchronized (this) {
      for (SpoolFile file : selected) {
        files.remove(file);
        byteCount -= file.byteCount();
      }
    }
    for (SpoolFile file : selected) {
      Files.deleteIfExists(file.path());
    }
  }

  void reportError(String description, Exception error) {
    environment.errorCounter().increment();
    logger.error("{} spool partition {}: {}", description, partition, error.toString());
  }
}
