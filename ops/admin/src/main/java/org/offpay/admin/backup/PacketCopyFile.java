package org.offpay.admin.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.offpay.io.DurableFiles;

/** A node's file of packet copies in a backup: its content, followed by the CRC-32C of that. */
public record PacketCopyFile(byte[] content, boolean isIntact) {
  private static final int RECORD_HEADER_BYTES = Integer.BYTES + Short.BYTES;

  /** Exceeds the size of any record of a packet. */
  private static final int MAX_PARTIAL_RECORD_BYTES = 512;

  /**
   * Returns whether each {@code crc32c:u32 length:u16 payload} is intact, which shows damage from
   * before the download. The last may be partial, because the node was still appending it.
   */
  public boolean hasIntactRecords() {
    ByteBuffer fields = ByteBuffer.wrap(content);
    int offset = 0;
    while (offset + RECORD_HEADER_BYTES <= content.length) {
      int end = offset + RECORD_HEADER_BYTES + fields.getChar(offset + Integer.BYTES);
      if (end > content.length) {
        return end - offset <= MAX_PARTIAL_RECORD_BYTES;
      }
      if (fields.getInt(offset)
          != computeChecksum(Arrays.copyOfRange(content, offset + Integer.BYTES, end))) {
        return false;
      }
      offset = end;
    }
    return true;
  }

  public static void writeContent(Path file, byte[] content) throws IOException {
    DurableFiles.write(
        file,
        ByteBuffer.allocate(content.length + Integer.BYTES)
            .put(content)
            .putInt(computeChecksum(content))
            .array());
  }

  /** Returns 0 for an absent file. */
  public static long countContentBytes(Path file) {
    return Math.max(0, file.toFile().length() - Integer.BYTES);
  }

  /** A file that a follower has just deleted counts as intact and empty. */
  public static PacketCopyFile readFrom(Path file) throws IOException {
    try {
      return decode(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return new PacketCopyFile(new byte[0], true);
    }
  }

  public static PacketCopyFile decode(byte[] stored) {
    int length = stored.length - Integer.BYTES;
    if (length < 0) {
      return new PacketCopyFile(stored, false);
    }
    byte[] content = Arrays.copyOf(stored, length);
    return new PacketCopyFile(
        content, ByteBuffer.wrap(stored).getInt(length) == computeChecksum(content));
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
