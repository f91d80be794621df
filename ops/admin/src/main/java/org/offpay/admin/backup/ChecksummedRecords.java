package org.offpay.admin.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.offpay.io.Checksums;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.api.Cbor;

/** Files of one record: {@code checksum:i32 version:u8}, then {@link Cbor}. */
final class ChecksummedRecords {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private ChecksummedRecords() {}

  static void writeRecord(Path file, Object value) throws IOException {
    byte[] body = Cbor.encode(value);
    ByteBuffer content =
        ByteBuffer.allocate(HEADER_BYTES + body.length).putInt(0).put(FORMAT_VERSION).put(body);
    DurableFiles.write(file, content.putInt(0, computeChecksum(content.array())).array());
  }

  static <T> T readRecord(Path file, Class<T> type) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (content.length < HEADER_BYTES
        || ByteBuffer.wrap(content).getInt() != computeChecksum(content)) {
      throw new CorruptStorageException(file, "its checksum does not match");
    }
    if (content[Integer.BYTES] != FORMAT_VERSION) {
      throw new IOException(
          file + " has format version " + content[Integer.BYTES] + ", expected " + FORMAT_VERSION);
    }
    return Cbor.decode(Arrays.copyOfRange(content, HEADER_BYTES, content.length), type);
  }

  private static int computeChecksum(byte[] content) {
    return Checksums.computeCrc32c(content, Integer.BYTES, content.length - Integer.BYTES);
  }
}
