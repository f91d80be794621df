package org.offpay.consensus.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.Encoding;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileAppender;
import org.offpay.io.FileIo;

/**
 * One log file, named after its first index: a checksummed {@code first_index:i64 salt:i32} header
 * and consecutive {@link LogRecord}s. One thread writes it; any thread may read it.
 */
final class Segment implements Closeable {
  private static final int HEADER_BYTES = Encoding.ENVELOPE_BYTES + Long.BYTES + Integer.BYTES;
  private static final Pattern FILE_NAME = Pattern.compile("\\d{19}\\.log");

  private record Header(long firstIndex, int salt) {
    static Header readFrom(DataInput input) throws IOException {
      return new Header(input.readLong(), input.readInt());
    }

    void writeTo(DataOutput output) throws IOException {
      output.writeLong(firstIndex);
      output.writeInt(salt);
    }
  }

  private final Path file;
  private final FileChannel channel;
  private final Header header;

  // Guarded by this. offsets[entryCount] is the end of the last record.
  private int[] offsets = {HEADER_BYTES};
  private int entryCount;

  private Segment(Path file, Header header) throws IOException {
    this.file = file;
    this.channel = FileIo.openOrCreate(file);
    this.header = header;
  }

  /** Starts an empty segment, reusing the allocated blocks of {@code obsolete} if there is one. */
  static Segment create(Path directory, long firstIndex, @Nullable Segment obsolete)
      throws IOException {
    Path file = directory.resolve(String.format(Locale.ROOT, "%019d.log", firstIndex));
    if (obsolete != null) {
      obsolete.close();
      Files.move(obsolete.file, file, StandardCopyOption.ATOMIC_MOVE);
    }
    Header header = new Header(firstIndex, ThreadLocalRandom.current().nextInt());
    Segment segment = new Segment(file, header);
    FileIo.writeFully(
        segment.channel, 0, ByteBuffer.wrap(Encoding.encodeChecksummed(header::writeTo)));
    DurableFiles.syncParent(file);
    return segment;
  }

  /**
   * Opens {@code file} and passes each entry before the first invalid record to {@code visitor}.
   */
  static Segment open(Path file, Consumer<LogEntry> visitor) throws IOException {
    Header header = Encoding.readChecksummed(file, Header::readFrom);
    if (header.firstIndex() != parseFirstIndex(file)) {
      throw new CorruptStorageException(file, "its header has first_index " + header.firstIndex());
    }
    Segment segment = new Segment(file, header);
    LogRecord record;
    while ((record = segment.readRecord(segment.getLastIndex() + 1)) != null) {
      segment.addRecord(record.getSizeBytes());
      visitor.accept(record.toEntry());
    }
    return segment;
  }

  /** Returns whether {@code file} has a first record, which shares its sector with the header. */
  static boolean hasFirstRecord(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return LogRecord.hasIndex(channel, HEADER_BYTES, parseFirstIndex(file));
    }
  }

  /**
   * Returns whether the first invalid record precedes a valid or unreadable one, unlike a torn
   * write.
   */
  boolean hasRecordAfterGap() {
    try {
      return LogRecord.hasLaterRecord(
          file, channel, getSizeBytes(), getLastIndex() + 1, header.salt());
    } catch (IOException e) {
      return true;
    }
  }

  /** Returns the segment files of {@code directory} in log order. */
  static List<Path> listFiles(Path directory) throws IOException {
    return FileIo.listDirectory(directory).stream()
        .filter(file -> FILE_NAME.matcher(file.getFileName().toString()).matches())
        .toList();
  }

  static long parseFirstIndex(Path file) {
    return Long.parseLong(PathUtils.getBaseName(file));
  }

  long getFirstIndex() {
    return header.firstIndex();
  }

  synchronized long getLastIndex() {
    return header.firstIndex() + entryCount - 1;
  }

  synchronized int getSizeBytes() {
    return offsets[entryCount];
  }

  LogEntry readEntry(long index) throws IOException {
    return readValidRecord(index).toEntry();
  }

  private LogRecord readValidRecord(long index) throws IOException {
    LogRecord record = readRecord(index);
    if (record == null) {
      throw new CorruptStorageException(file, "the record of index " + index + " is invalid");
    }
    return record;
  }

  /**
   * Reads the header and the records up to {@code lastIndex} again, and throws if one is damaged.
   */
  void verifyThrough(long lastIndex, LongConsumer rateLimiter) throws IOException {
    if (!Encoding.readChecksummed(file, Header::readFrom).equals(header)) {
      throw new CorruptStorageException(file, "it has the header of another segment");
    }
    for (long index = getFirstIndex(); index <= Math.min(lastIndex, getLastIndex()); index++) {
      rateLimiter.accept(readValidRecord(index).getSizeBytes());
    }
  }

  /** Returns an appender at the end of the last record. */
  FileAppender openAppender(ByteBuffer writeBuffer, Disk disk) throws IOException {
    return new FileAppender(file, getSizeBytes(), disk.getCachePolicy(), writeBuffer);
  }

  /** Writes {@code entries} through this segment's {@code appender} and makes them durable. */
  void appendEntries(List<LogEntry> entries, FileAppender appender, Disk disk) throws IOException {
    int[] recordSizes = new int[entries.size()];
    for (int i = 0; i < recordSizes.length; i++) {
      LogRecord record = LogRecord.encode(entries.get(i), header.salt());
      recordSizes[i] = record.getSizeBytes();
      appender.appendBytes(record.header());
      appender.appendBytes(record.payload());
    }
    appender.flush();
    disk.syncData(appender.getChannel());
    for (int recordSize : recordSizes) {
      addRecord(recordSize);
    }
  }

  /** Durably removes every byte after {@code lastIndex}, so that no old record can reappear. */
  void truncateAfter(long lastIndex) throws IOException {
    synchronized (this) {
      entryCount = Math.toIntExact(lastIndex + 1 - header.firstIndex());
    }
    channel.truncate(getSizeBytes());
    channel.force(true);
  }

  void delete() throws IOException {
    close();
    deleteFile(file);
  }

  /** Each deletion is durable before the next, so that a power loss leaves no gap in the log. */
  static void deleteFile(Path file) throws IOException {
    Files.delete(file);
    DurableFiles.syncParent(file);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private @Nullable LogRecord readRecord(long index) throws IOException {
    return LogRecord.read(file, channel, getOffset(index), index, header.salt());
  }

  private synchronized int getOffset(long index) {
    return offsets[Math.toIntExact(index - header.firstIndex())];
  }

  private synchronized void addRecord(int sizeBytes) {
    if (entryCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[entryCount + 1] = offsets[entryCount] + sizeBytes;
    entryCount++;
  }
}
