package org.offpay.protocol.sync;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * The tagged fields that version 2 adds to a sync message. A reader skips the tags that it does not
 * know, so a further field needs no further version. Immutable.
 */
public final class SyncExtensions {
  public static final SyncExtensions EMPTY = new SyncExtensions(new EnumMap<>(Tag.class));

  private static final int VERSION = 2;
  private static final int FIELD_HEADER_LENGTH = 1 + Integer.BYTES;

  /** The known fields. */
  public enum Tag {
    /** In a request over HTTPS: a {@link SyncLoad}. */
    LOAD(1),
    /** In a response: whether its refusal is for the gateway or for a shard. */
    REFUSAL_SCOPE(2),
    /** In a response: the gateways that a phone should avoid. */
    GATEWAYS(3),
    /** In a request over HTTPS, and empty: a credit in transit also outdates the statement. */
    CREDITS_IN_TRANSIT(4);

    private final int code;

    Tag(int code) {
      this.code = code;
    }
  }

  private final Map<Tag, byte[]> fields;

  private SyncExtensions(Map<Tag, byte[]> fields) {
    this.fields = fields;
  }

  public byte @Nullable [] find(Tag tag) {
    return fields.get(tag);
  }

  public boolean contains(Tag tag) {
    return fields.containsKey(tag);
  }

  /** Returns these extensions with {@code value}, which must not be modified afterwards. */
  public SyncExtensions with(Tag tag, byte[] value) {
    Map<Tag, byte[]> extended = new EnumMap<>(fields);
    extended.put(tag, value);
    return new SyncExtensions(extended);
  }

  /** Starts a message of version 2, or of version 1 if {@code extensions} is null. */
  static ByteWriter startMessage(@Nullable SyncExtensions extensions, int expectedLength) {
    return new ByteWriter(expectedLength)
        .writeUint8(extensions == null ? Protocol.VERSION : VERSION);
  }

  /** Reads a message's version, and returns whether that version has extensions. */
  static boolean readVersion(ByteReader reader) {
    int version = reader.readUint8();
    if (version != Protocol.VERSION && version != VERSION) {
      throw new MalformedMessageException(
          "sync message has unsupported version " + version + ", expected 1 or " + VERSION);
    }
    return version == VERSION;
  }

  static SyncExtensions readFrom(ByteReader reader) {
    Map<Tag, byte[]> fields = new EnumMap<>(Tag.class);
    for (int remainingCount = reader.readUint8(); remainingCount > 0; remainingCount--) {
      int code = reader.readUint8();
      byte[] value = reader.readBytes(reader.readInt32());
      for (Tag tag : Tag.values()) {
        if (tag.code == code && fields.put(tag, value) != null) {
          throw new MalformedMessageException("sync message repeats extension " + code);
        }
      }
    }
    return fields.isEmpty() ? EMPTY : new SyncExtensions(fields);
  }

  void writeTo(ByteWriter writer) {
    writer.writeUint8(fields.size());
    fields.forEach(
        (tag, value) -> writer.writeUint8(tag.code).writeInt32(value.length).writeBytes(value));
  }

  int computeLength() {
    int length = 1;
    for (byte[] value : fields.values()) {
      length += FIELD_HEADER_LENGTH + value.length;
    }
    return length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SyncExtensions extensions
        && Arrays.stream(Tag.values())
            .allMatch(tag -> Arrays.equals(find(tag), extensions.find(tag)));
  }

  @Override
  public int hashCode() {
    return fields.keySet().hashCode();
  }

  @Override
  public String toString() {
    return "SyncExtensions" + fields.keySet();
  }
}
