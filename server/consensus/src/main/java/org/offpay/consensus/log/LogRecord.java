package org.offpay.consensus.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.Members;
import org.offpay.io.Checksums;
import org.offpay.io.FileIo;

/**
 * The stored form of an entry: {@code checksum:i32 payload_length:i32 term:i64 index:i64 type:u8
 * payload}. The checksum covers everything after it and is XORed with the segment's random salt,
 * which invalidates the records that a recycled file held before.
 */
record LogRecord(ByteBuffer header, ByteBuffer payload) {
  static final int HEADER_BYTES = 25;
  private static final int LENGTH_OFFSET = 4;
  private static final int TERM_OFFSET = 8;
  private static final int INDEX_OFFSET = 16;
  private static final int TYPE_OFFSET = 24;
  private static final byte DATA = 1;
  private static final byte CONFIGURATION = 2;

  static LogRecord encode(LogEntry entry, int salt) {
    boolean isData = entry.getType() == EntryType.ENTRY_TYPE_DATA;
    ByteBuffer payload =
        isData
            ? entry.sliceData()
            : ByteBuffer.wrap(
                Encoding.encode(Members.from(entry.getPeers(), entry.getOldPeers())::writeTo));
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(LENGTH_OFFSET, payload.remaining())
            .putLong(TERM_OFFSET, entry.getId().getTerm())
            .putLong(INDEX_OFFSET, entry.getId().getIndex())
            .put(TYPE_OFFSET, isData ? DATA : CONFIGURATION);
    LogRecord record = new LogRecord(header, payload);
    header.putInt(0, record.computeChecksum(salt));
    return record;
  }

  /** Returns the record at {@code offset}, or null unless it is intact and holds {@code index}. */
  static @Nullable LogRecord read(Path file, FileChannel channel, long offset, long index, int salt)
      throws IOException {
    try {
      ByteBuffer header = Encoding.readStoredBytes(file, channel, offset, HEADER_BYTES);
      int payloadBytes = header.getInt(LENGTH_OFFSET);
      if (header.getLong(INDEX_OFFSET) != index
          || payloadBytes < 0
          || payloadBytes > RaftGroup.MAX_ENTRY_BYTES) {
        return null;
      }
      LogRecord record =
          new LogRecord(
              header, Encoding.readStoredBytes(file, channel, offset + HEADER_BYTES, payloadBytes));
      return record.computeChecksum(salt) == header.getInt(0) ? record : null;
    } catch (EOFException e) {
      return null;
    }
  }

  /**
   * Returns whether an intact record of a later index than {@code index} follows {@code offset}.
   */
  static boolean hasLaterRecord(Path file, FileChannel channel, long offset, long index, int salt)
      throws IOException {
    ByteBuffer bytes = FileIo.readFully(channel, offset, Math.toIntExact(channel.size() - offset));
    for (int position = HEADER_BYTES; position + HEADER_BYTES <= bytes.limit(); position++) {
      byte type = bytes.get(position + TYPE_OFFSET);
      long laterIndex =
          type == DATA || type == CONFIGURATION ? bytes.getLong(position + INDEX_OFFSET) : 0;
      if (laterIndex > index
          && laterIndex <= index + position / HEADER_BYTES
          && read(file, channel, offset + position, laterIndex, salt) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the bytes at {@code offset} name {@code index}, whatever their checksum. */
  static boolean hasIndex(FileChannel channel, long offset, long index) throws IOException {
    return channel.size() >= offset + HEADER_BYTES
        && FileIo.readFully(channel, offset, HEADER_BYTES).getLong(INDEX_OFFSET) == index;
  }

  int getSizeBytes() {
    return HEADER_BYTES + payload.limit();
  }

  LogEntry toEntry() {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(header.getLong(INDEX_OFFSET), header.getLong(TERM_OFFSET)));
    if (header.get(TYPE_OFFSET) == DATA) {
      entry.setData(payload);
      return entry;
    }
    Members members = Encoding.decode(payload, Members::readFrom);
    entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setPeers(members.getCurrentPeers());
    entry.setOldPeers(members.getPreviousPeers());
    return entry;
  }

  private int computeChecksum(int salt) {
    ByteBuffer fields = header.slice(LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET);
    return Checksums.computeCrc32c(fields, payload) ^ salt;
  }
}
