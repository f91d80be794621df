package org.offpay.relay.store;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.offpay.client.LockFile;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * A store in one append-only file of checksummed records. A torn or damaged record ends the log:
 * wallets keep their own packets, so whatever follows it can be obtained again.
 */
public final class FileRelayStore implements RelayStore, Closeable {
  private static final int MAGIC = 0x4f50524c; // "OPRL"
  private static final int VERSION = 1;
  private static final int FILE_HEADER_LENGTH = 2 * Integer.BYTES;
  private static final int RECORD_HEADER_LENGTH = 2 * Integer.BYTES;

  private final Path file;
  private final LockFile lock;

  /** Opens {@code file}, and blocks while another process has it open. */
  public FileRelayStore(Path file) throws IOException {
    this(file, /* waitsForOtherProcess= */ true);
  }

  private FileRelayStore(Path file, boolean waitsForOtherProcess) throws IOException {
    this.file = file.toAbsolutePath();
    lock = LockFile.lockStore(file, waitsForOtherProcess);
  }

  /** Opens {@code file}, unless it is open elsewhere. */
  public static Optional<FileRelayStore> tryOpen(Path file) throws IOException {
    try {
      return Optional.of(new FileRelayStore(file, /* waitsForOtherProcess= */ false));
    } catch (LockFile.ConflictException e) {
      return Optional.empty();
    }
  }

  /** Reads {@code file} without its lock. Changes to the returned store are not saved. */
  public static RelayStore openSnapshot(Path file) throws IOException {
    return Files.exists(file)
        ? new SnapshotRelayStore(parseRecords(file, ByteBuffer.wrap(Files.readAllBytes(file))))
        : VOLATILE;
  }

  @Override
  public List<RelayRecord> readRecords() throws IOException {
    if (!Files.exists(file)) {
      replaceRecords(List.of());
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    boolean isRepaired = hasDamagedHeader(content.duplicate());
    List<RelayRecord> records = parseRecords(file, content);
    if (isRepaired) {
      replaceRecords(records);
      return records;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(content.position());
    }
    return records;
  }

  @Override
  public void appendRecords(List<RelayRecord> records) throws IOException {
    Files.write(file, encodeRecords(new ByteWriter(), records), StandardOpenOption.APPEND);
    syncPath(file, StandardOpenOption.WRITE);
  }

  @Override
  public void replaceRecords(List<RelayRecord> records) throws IOException {
    Path temporaryFile = resolveSibling(".tmp");
    Files.write(
        temporaryFile,
        encodeRecords(new ByteWriter().writeInt32(MAGIC).writeInt32(VERSION), records));
    syncPath(temporaryFile, StandardOpenOption.WRITE);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(requireNonNull(file.getParent()), StandardOpenOption.READ);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private Path resolveSibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }

  /** Leaves {@code content} at the end of the last valid record. */
  private static List<RelayRecord> parseRecords(Path file, ByteBuffer content) throws IOException {
    if (hasDamagedHeader(content.duplicate())) {
      ((Buffer) content).position(Math.min(FILE_HEADER_LENGTH, content.limit()));
    } else {
      requireFileHeader(file, content);
    }
    List<RelayRecord> records = new ArrayList<>();
    int validLength = content.position();
    for (byte[] body = readBody(content); body != null; body = readBody(content)) {
      records.add(RelayRecord.decode(body));
      validLength = content.position();
    }
    // Android 8 lacks the override that returns a ByteBuffer.
    ((Buffer) content).position(validLength);
    return records;
  }

  /** Tells damage from another kind of file, and from a later version, whose number is even. */
  private static boolean hasDamagedHeader(ByteBuffer content) {
    if (content.remaining() < FILE_HEADER_LENGTH) {
      return true;
    }
    int magic = content.getInt();
    int version = content.getInt();
    return magic == MAGIC
        ? version != VERSION && (version == 0 || version % 2 != 0)
        : (magic == 0 && version == 0) || readBody(content) != null;
  }

  private static void requireFileHeader(Path file, ByteBuffer content) throws IOException {
    if (content.getInt() != MAGIC) {
      throw new IOException(
          file + " is not a relay store; if it is a damaged one, deleting it loses no own payment");
    }
    int version = content.getInt();
    if (version != VERSION) {
      throw new IOException(
          "relay store " + file + " has unsupported version " + version + ", expected " + VERSION);
    }
  }

  private static byte @Nullable [] readBody(ByteBuffer content) {
    if (content.remaining() < RECORD_HEADER_LENGTH) {
      return null;
    }
    int length = content.getInt();
    int checksum = content.getInt();
    if (length <= 0 || length > content.remaining()) {
      return null;
    }
    byte[] body = new byte[length];
    content.get(body);
    return computeChecksum(body) == checksum ? body : null;
  }

  private static byte[] encodeRecords(ByteWriter writer, List<RelayRecord> records) {
    for (RelayRecord record : records) {
      byte[] body = record.encode();
      writer.writeInt32(body.length).writeInt32(computeChecksum(body)).writeBytes(body);
    }
    return writer.toBytes();
  }

  private static int computeChecksum(byte[] body) {
    CRC32 checksum = new CRC32();
    checksum.update(body, 0, body.length);
    return (int) checksum.getValue();
  }

  private static void syncPath(Path path, StandardOpenOption mode) throws IOException {
    try (FileChannel channel = FileChannel.open(path, mode)) {
      channel.force(true);
    }
  }
}
