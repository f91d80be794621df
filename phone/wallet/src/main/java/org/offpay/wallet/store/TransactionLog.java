package org.offpay.wallet.store;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.offpay.client.LockFile;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * An append-only file of checksummed records. Its header holds the committed length, so a write
 * that a crash interrupted is told apart from damage: losing a committed payment would reuse its
 * serial.
 */
final class TransactionLog implements Closeable {
  /** "OPWL" and format version 1. */
  private static final long MAGIC = 0x4f50574c_00000001L;

  private static final int HEADER_LENGTH = 3 * Long.BYTES;

  private final Path file;
  private final LockFile lock;
  private long lengthBytes;

  TransactionLog(Path file) throws IOException {
    this.file = file.toAbsolutePath();
    lock = LockFile.lockStore(file, /* waitsForOtherProcess= */ false);
  }

  List<byte[]> readRecords() throws IOException {
    if (!Files.exists(file)) {
      activateTemporaryFile(writeTemporaryFile(new byte[0]));
    }
    byte[] content = Files.readAllBytes(file);
    try {
      return ByteReader.parseMessage(
          "content", content, reader -> parseRecords(reader, content.length));
    } catch (MalformedMessageException e) {
      throw new IOException(
          "wallet store " + file + " is damaged or of another format: " + e.getMessage(), e);
    }
  }

  long getLengthBytes() {
    return lengthBytes;
  }

  /** Uses no channel, which an interrupt of the calling thread would close. */
  void appendRecord(byte[] body) throws IOException {
    requireOpen();
    byte[] record = encodeRecord(body);
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rwd")) {
      output.seek(lengthBytes);
      output.write(record);
      commitLength(output, lengthBytes + record.length);
    }
  }

  /**
   * Returns false, with the log unchanged, if the new file cannot be written, as on a full disk.
   */
  boolean tryReplaceRecords(byte[] body) throws IOException {
    requireOpen();
    long newLengthBytes;
    try {
      newLengthBytes = writeTemporaryFile(encodeRecord(body));
    } catch (IOException e) {
      // Its space may be what the next transaction needs.
      boolean unused = getTemporaryFile().toFile().delete();
      return false;
    }
    activateTemporaryFile(newLengthBytes);
    return true;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private List<byte[]> parseRecords(ByteReader reader, int fileLength) {
    long magic = reader.readInt64();
    lengthBytes = reader.readInt64();
    if (magic != MAGIC || reader.readInt64() != ~lengthBytes) {
      throw new MalformedMessageException("invalid header");
    }
    List<byte[]> records = new ArrayList<>();
    int offset = HEADER_LENGTH;
    while (offset < lengthBytes) {
      int bodyLength = reader.readInt32();
      Protocol.requireRange("record length", bodyLength, 1, lengthBytes - offset);
      byte[] body = reader.readBytes(bodyLength);
      if (reader.readInt64() != computeChecksum(body)) {
        throw new MalformedMessageException("wrong checksum at offset " + offset);
      }
      records.add(body);
      offset += Integer.BYTES + bodyLength + Long.BYTES;
    }
    // The rest was never committed, and the next append overwrites it.
    reader.readBytes(fileLength - offset);
    return records;
  }

  private void commitLength(RandomAccessFile output, long newLengthBytes) throws IOException {
    try {
      output.seek(0);
      output.write(encodeHeader(newLengthBytes).toBytes());
      lengthBytes = newLengthBytes;
    } catch (IOException e) {
      // Only reading the file again can tell whether the commit took effect.
      close();
      throw e;
    }
  }

  private Path getTemporaryFile() {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Returns the file's length in bytes. */
  private long writeTemporaryFile(byte[] records) throws IOException {
    byte[] content =
        encodeHeader(HEADER_LENGTH + (long) records.length).writeBytes(records).toBytes();
    Files.deleteIfExists(getTemporaryFile());
    Files.write(
        getTemporaryFile(), content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    return content.length;
  }

  private void activateTemporaryFile(long newLengthBytes) throws IOException {
    Files.move(getTemporaryFile(), file, StandardCopyOption.ATOMIC_MOVE);
    lengthBytes = newLengthBytes;
    try (FileChannel directory = FileChannel.open(requireNonNull(file.getParent()))) {
      directory.force(true);
    }
  }

  private void requireOpen() throws IOException {
    if (!lock.isHeld()) {
      throw new IOException("wallet store " + file + " is closed");
    }
  }

  private static ByteWriter encodeHeader(long committedBytes) {
    return new ByteWriter()
        .writeInt64(MAGIC)
        .writeInt64(committedBytes)
        .writeInt64(~committedBytes);
  }

  private static byte[] encodeRecord(byte[] body) {
    return new ByteWriter()
        .writeInt32(body.length)
        .writeBytes(body)
        .writeInt64(computeChecksum(body))
        .toBytes();
  }

  private static long computeChecksum(byte[] body) {
    return ByteBuffer.wrap(Sha256.computeDigest(body)).getLong();
  }
}
