package org.offpay.admin.backup.log;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.io.Checksums;
import org.offpay.io.FileIo;
import org.offpay.transport.Transport;

/**
 * A file of consecutive entries, each stored as {@code checksum:i32 length:i32 bytes}. The checksum
 * also covers the entry's index.
 *
 * @param runIndex the first index of the gapless run of segments that this one belongs to
 */
record SavedSegment(Path file, long runIndex, long firstIndex) {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int CHECKED_HEADER_COUNT = 8;
  private static final Pattern NAME = Pattern.compile("([0-9]{19})-([0-9]{19})\\.log");

  static SavedSegment create(Path directory, long runIndex, long firstIndex) {
    String name = String.format(Locale.ROOT, "%019d-%019d.log", runIndex, firstIndex);
    return new SavedSegment(directory.resolve(name), runIndex, firstIndex);
  }

  /** Returns the segments in order of index. */
  static List<SavedSegment> listSegments(Path directory) throws IOException {
    List<SavedSegment> segments = new ArrayList<>();
    for (Path file : Files.exists(directory) ? FileIo.listDirectory(directory) : List.<Path>of()) {
      Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
      if (name.matches()) {
        segments.add(
            new SavedSegment(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    return segments;
  }

  static void writeEntry(ByteBuffer output, long index, byte[] entry) {
    output.putInt(computeChecksum(index, ByteBuffer.wrap(entry))).putInt(entry.length).put(entry);
  }

  /** Returns the next entry, or null unless it is intact and has {@code index}. */
  static byte @Nullable [] readEntry(InputStream input, long index) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
    int length = header.limit() == HEADER_BYTES ? header.getInt(Integer.BYTES) : -1;
    if (length < 0 || length > Transport.MAX_PAYLOAD_BYTES) {
      return null;
    }
    byte[] entry = input.readNBytes(length);
    return entry.length == length
            && computeChecksum(index, ByteBuffer.wrap(entry)) == header.getInt(0)
        ? entry
        : null;
  }

  /** Returns the offset of the intact entry {@code index}, without relying on earlier entries. */
  OptionalInt findEntryOffset(long index) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    for (int offset = 0; offset <= content.limit() - HEADER_BYTES; offset++) {
      int length = content.getInt(offset + Integer.BYTES);
      if (length <= content.limit() - offset - HEADER_BYTES
          && hasValidLengths(content, offset)
          && computeChecksum(index, content.slice(offset + HEADER_BYTES, length))
              == content.getInt(offset)) {
        return OptionalInt.of(offset);
      }
    }
    return OptionalInt.empty();
  }

  /** Follows a few headers, which excludes nearly every offset without computing a checksum. */
  private static boolean hasValidLengths(ByteBuffer content, int firstOffset) {
    int offset = firstOffset;
    for (int count = 0;
        count < CHECKED_HEADER_COUNT && offset <= content.limit() - HEADER_BYTES;
        count++) {
      int length = content.getInt(offset + Integer.BYTES);
      if (length < 0 || length > Transport.MAX_PAYLOAD_BYTES) {
        return false;
      }
      offset += HEADER_BYTES + length;
    }
    return true;
  }

  InputStream openInput() throws IOException {
    return new BufferedInputStream(Files.newInputStream(file));
  }

  private static int computeChecksum(long index, ByteBuffer entry) {
    return Checksums.computeCrc32c(ByteBuffer.allocate(Long.BYTES).putLong(0, index), entry);
  }
}
