package org.offpay.protocol.sync;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.UploadCodec;

/**
 * Packets to decide, and a wallet's questions.
 *
 * @param tokenCount how many new datagram tokens the phone asks for
 * @param holdings null in a datagram, or if the phone needs no updates
 * @param extensions null in version 1
 */
public record SyncRequest(
    List<byte[]> packets,
    int tokenCount,
    @Nullable SyncHoldings holdings,
    @Nullable SyncSection section,
    @Nullable SyncExtensions extensions) {
  public static final int MAX_TOKEN_COUNT = 16;

  /** Enough for all but the packets and a long statement cursor. */
  private static final int EXPECTED_OVERHEAD = 256;

  public SyncRequest {
    Protocol.requireRange("packet count", packets.size(), 0, UploadCodec.MAX_PACKET_COUNT);
    Protocol.requireRange("token_count", tokenCount, 0, MAX_TOKEN_COUNT);
  }

  /** Creates a request of version 1. */
  public SyncRequest(
      List<byte[]> packets,
      int tokenCount,
      @Nullable SyncHoldings holdings,
      @Nullable SyncSection section) {
    this(packets, tokenCount, holdings, section, null);
  }

  public boolean hasExtension(SyncExtensions.Tag tag) {
    return extensions != null && extensions.contains(tag);
  }

  public @Nullable SyncLoad findLoad() {
    byte[] encoded = extensions == null ? null : extensions.find(SyncExtensions.Tag.LOAD);
    return encoded == null ? null : SyncLoad.decode(encoded);
  }

  public static SyncRequest decode(byte[] encoded) {
    return ByteReader.parseMessage("sync request", encoded, SyncRequest::readFrom);
  }

  public byte[] encode() {
    return encodePadded(0);
  }

  /** Returns an encoding of at least {@code minLength} bytes. */
  public byte[] encodePadded(int minLength) {
    ByteWriter writer =
        SyncExtensions.startMessage(
                extensions, EXPECTED_OVERHEAD + packets.size() * PacketHeader.PACKET_LENGTH)
            .writeUint16(packets.size());
    packets.forEach(writer::writeSizedBytes);
    writer
        .writeUint8(tokenCount)
        .writeOptional(holdings, SyncHoldings::encode)
        .writeOptional(section, SyncSection::encode);
    if (extensions != null) {
      extensions.writeTo(writer);
    }
    int paddingLength = Math.max(0, minLength - writer.getLength() - Short.BYTES);
    return writer.writeSizedBytes(new byte[paddingLength]).toBytes();
  }

  private static SyncRequest readFrom(ByteReader reader) {
    boolean hasExtensions = SyncExtensions.readVersion(reader);
    SyncRequest request =
        new SyncRequest(
            reader.readList(UploadCodec.MAX_PACKET_COUNT, ByteReader::readSizedBytes),
            reader.readUint8(),
            reader.readOptional(SyncHoldings::readFrom),
            reader.readOptional(SyncSection::readFrom),
            hasExtensions ? SyncExtensions.readFrom(reader) : null);
    byte[] padding = reader.readSizedBytes();
    if (!Arrays.equals(padding, new byte[padding.length])) {
      throw new MalformedMessageException("sync request has padding that is not zero");
    }
    return request;
  }
}
