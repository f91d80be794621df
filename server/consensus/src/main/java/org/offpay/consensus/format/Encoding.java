package org.offpay.consensus.format;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.offpay.io.Checksums;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;

/** Converts small values to and from bytes. */
public final class Encoding {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_READ_ATTEMPTS = 3;
  private static final long READ_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The bytes that {@link #encodeChecksummed} adds to a value. */
  public static final int ENVELOPE_BYTES = 3 * Integer.BYTES;

  /** Writes one value. */
  public interface Encoder {
    void writeTo(DataOutput output) throws IOException;
  }

  /** Reads one value. */
  public interface Decoder<T> {
    T readFrom(DataInput input) throws IOException;
  }

  private Encoding() {}

  public static byte[] encode(Encoder encoder) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      encoder.writeTo(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Decodes the remaining bytes of {@code buffer}. */
  public static <T> T decode(ByteBuffer buffer, Decoder<T> decoder) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    try {
      return decoder.readFrom(new DataInputStream(new ByteArrayInputStream(bytes)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decode a value of " + bytes.length + " bytes", e);
    }
  }

  /** Encodes {@code format_version:i32 value_length:i32 value crc32c:i32}. */
  public static byte[] encodeChecksummed(Encoder encoder) {
    byte[] value = encode(encoder);
    byte[] bytes = new byte[ENVELOPE_BYTES + value.length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putInt(FORMAT_VERSION).putInt(value.length).put(value);
    buffer.putInt(Checksums.computeCrc32c(buffer.slice(0, buffer.position())));
    return bytes;
  }

  /**
   * Reads the value that {@link #encodeChecksummed} wrote at the start of {@code file}.
   *
   * @throws CorruptStorageException if the value is incomplete or damaged. An intact value of an
   *     unknown format version is a plain {@code IOException}, so that it is never set aside.
   */
  public static <T> T readChecksummed(Path file, Decoder<T> decoder) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      int valueBytes = readStoredBytes(file, channel, Integer.BYTES, Integer.BYTES).getInt();
      if (valueBytes < 0 || valueBytes > channel.size()) {
        throw new CorruptStorageException(file, "invalid value_length " + valueBytes);
      }
      ByteBuffer buffer = readStoredBytes(file, channel, 0, ENVELOPE_BYTES + valueBytes);
      int checksumOffset = buffer.limit() - Integer.BYTES;
      if (buffer.getInt(checksumOffset)
          != Checksums.computeCrc32c(buffer.slice(0, checksumOffset))) {
        throw new CorruptStorageException(file, "checksum mismatch");
      }
      if (buffer.getInt(0) != FORMAT_VERSION) {
        throw new IOException(
            "%s: format version %d is not supported; expected %d"
                .formatted(file, buffer.getInt(0), FORMAT_VERSION));
      }
      return decode(buffer.slice(2 * Integer.BYTES, valueBytes), decoder);
    } catch (EOFException | NoSuchFileException e) {
      throw new CorruptStorageException(file, "missing or truncated");
    }
  }

  /**
   * Reads from the open {@code file}. A device error that repeats is an unreadable sector, and
   * becomes the cause of a {@link CorruptStorageException}.
   */
  public static ByteBuffer readStoredBytes(
      Path file, FileChannel channel, long offset, int byteCount) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return FileIo.readFully(channel, offset, byteCount);
      } catch (EOFException | ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw new CorruptStorageException(file, offset, e);
        }
        LockSupport.parkNanos(READ_RETRY_DELAY_NANOS);
      }
    }
  }
}
