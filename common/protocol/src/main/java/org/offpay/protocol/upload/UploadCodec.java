package org.offpay.protocol.upload;

import java.util.List;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** The request and response bodies of {@code POST /v1/packets}. Results are in packet order. */
public final class UploadCodec {
  public static final String CONTENT_TYPE = "application/octet-stream";
  public static final int MAX_PACKET_COUNT = 1024;

  /** The longest request body, about three times a full request of well-formed packets. */
  public static final int MAX_REQUEST_LENGTH = 1 << 20;

  public static final int MAX_RESULT_LENGTH = 1 + Verdict.LENGTH;

  private static final int STATUS_DECIDED = 0;
  private static final int STATUS_PENDING = 1;
  private static final int STATUS_RETRY = 2;
  private static final int PREFIX_LENGTH = 3;

  private UploadCodec() {}

  public static byte[] encodeRequest(List<byte[]> packets) {
    Protocol.requireRange("packet count", packets.size(), 0, MAX_PACKET_COUNT);
    ByteWriter writer =
        Protocol.startMessage(
                PREFIX_LENGTH + packets.size() * (Short.BYTES + PacketHeader.PACKET_LENGTH))
            .writeUint16(packets.size());
    packets.forEach(writer::writeSizedBytes);
    return writer.toBytes();
  }

  /** Returns the packets, of any length: a damaged packet gets its own verdict. */
  public static List<byte[]> decodeRequest(byte[] body) {
    Protocol.requireRange("upload request length", body.length, 0, MAX_REQUEST_LENGTH);
    return ByteReader.parseMessage(
        "upload request",
        body,
        reader ->
            reader
                .requireVersion(Protocol.VERSION)
                .readList(MAX_PACKET_COUNT, ByteReader::readSizedBytes));
  }

  public static byte[] encodeResponse(List<? extends UploadResult> results) {
    return writeResults(
            Protocol.startMessage(PREFIX_LENGTH + results.size() * MAX_RESULT_LENGTH), results)
        .toBytes();
  }

  /** Writes {@code list<result>}, and returns {@code writer}. */
  public static ByteWriter writeResults(ByteWriter writer, List<? extends UploadResult> results) {
    writer.writeUint16(results.size());
    for (UploadResult result : results) {
      if (result instanceof Decided decided) {
        writer.writeUint8(STATUS_DECIDED).writeBytes(decided.encodedVerdict());
      } else {
        writer.writeUint8(result == Undecided.PENDING ? STATUS_PENDING : STATUS_RETRY);
      }
    }
    return writer;
  }

  public static List<UploadResult> decodeResponse(byte[] body) {
    return ByteReader.parseMessage(
        "upload response", body, reader -> readResults(reader.requireVersion(Protocol.VERSION)));
  }

  public static List<UploadResult> readResults(ByteReader reader) {
    return reader.readList(MAX_PACKET_COUNT, UploadCodec::readResult);
  }

  private static UploadResult readResult(ByteReader reader) {
    int status = reader.readUint8();
    return switch (status) {
      case STATUS_DECIDED -> new Decided(reader.readBytes(Verdict.LENGTH));
      case STATUS_PENDING -> Undecided.PENDING;
      case STATUS_RETRY -> Undecided.RETRY;
      default ->
          throw new MalformedMessageException("upload response has unknown status " + status);
    };
  }
}
