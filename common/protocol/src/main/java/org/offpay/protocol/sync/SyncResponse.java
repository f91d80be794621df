package org.offpay.protocol.sync;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

/**
 * The answer to a {@link SyncRequest}.
 *
 * @param bankVersion the version of the bank's keys and terms
 * @param retryAfterSeconds 0 unless the gateway lacked capacity for a packet or the section
 * @param results one for each packet, in order
 * @param updates JSON, or empty; in a datagram, at most the deny list's date
 * @param extensions null in version 1
 */
public record SyncResponse(
    long bankVersion,
    int retryAfterSeconds,
    List<UploadResult> results,
    List<DatagramToken> tokens,
    @Nullable SyncRefusal refusal,
    @Nullable SyncStatus status,
    @Nullable SyncBalance balance,
    byte[] updates,
    @Nullable SyncExtensions extensions) {

  /** The version, two list counts, three presence bytes and the fixed-size fields. */
  private static final int BASE_LENGTH = 1 + 2 * Short.BYTES + 3 + Long.BYTES + 1 + Integer.BYTES;

  /** Fits the JSON object with the deny list's date. */
  private static final int MAX_DATAGRAM_UPDATES_LENGTH = 48;

  /** With two tokens for the one that it has used, a phone's supply grows. */
  private static final int MIN_TOKEN_COUNT_BESIDE_UPDATES = 2;

  /** The room that a phone leaves for the extensions in a datagram. */
  private static final int MAX_DATAGRAM_EXTENSIONS_LENGTH = 64;

  /** Creates a response of version 1. */
  public SyncResponse(
      long bankVersion,
      int retryAfterSeconds,
      List<UploadResult> results,
      List<DatagramToken> tokens,
      @Nullable SyncRefusal refusal,
      @Nullable SyncStatus status,
      @Nullable SyncBalance balance,
      byte[] updates) {
    this(bankVersion, retryAfterSeconds, results, tokens, refusal, status, balance, updates, null);
  }

  /** Returns this response in the version of {@code request}, without any extension. */
  public SyncResponse withVersionOf(SyncRequest request) {
    return withExtensions(request.extensions() == null ? null : SyncExtensions.EMPTY);
  }

  /** Returns this response with the extension, or unchanged if it has version 1. */
  public SyncResponse withExtension(SyncExtensions.Tag tag, byte[] value) {
    return extensions == null ? this : withExtensions(extensions.with(tag, value));
  }

  public byte @Nullable [] findExtension(SyncExtensions.Tag tag) {
    return extensions == null ? null : extensions.find(tag);
  }

  /** Returns the length with a verdict on each packet, a refusal of any section, and no token. */
  public static int computeMinLength(SyncRequest request) {
    return BASE_LENGTH
        + request.packets().size() * UploadCodec.MAX_RESULT_LENGTH
        + (request.section() == null ? 0 : SyncRefusal.LENGTH)
        + (request.extensions() == null ? 0 : SyncExtensions.EMPTY.computeLength());
  }

  /** Returns a bound on the length of a complete answer in a datagram. */
  public static int computeMaxLength(SyncRequest request, int allowanceCount) {
    int length = computeMinLength(request) + request.tokenCount() * DatagramToken.LENGTH;
    length += request.extensions() == null ? 0 : MAX_DATAGRAM_EXTENSIONS_LENGTH;
    if (request.section() != null) {
      SyncSection.Claims claims = request.section().claims();
      length +=
          claims.readsStatus()
              ? SyncStatus.computeLength(allowanceCount) + MAX_DATAGRAM_UPDATES_LENGTH
              : 0;
      length += claims.balanceRead() == SyncSection.BalanceRead.NONE ? 0 : SyncBalance.LENGTH;
    }
    return length;
  }

  /** Decodes the answer to {@code request}, without verifying its verdicts. */
  public static SyncResponse decode(SyncRequest request, byte[] encoded) {
    SyncResponse response =
        ByteReader.parseMessage("sync response", encoded, SyncResponse::readFrom);
    int packetCount = request.packets().size();
    Protocol.requireRange("result count", response.results.size(), packetCount, packetCount);
    return response;
  }

  /** Returns what {@code retryAfterSeconds} is for, or null if the response does not say. */
  public @Nullable RefusalScope findRefusalScope() {
    return extensions == null
        ? null
        : RefusalScope.findByExtension(extensions.find(SyncExtensions.Tag.REFUSAL_SCOPE));
  }

  /** Returns bit {@code id % 64} of each gateway that is down or busy. */
  public long getAvoidedGateways() {
    byte[] mask = extensions == null ? null : extensions.find(SyncExtensions.Tag.GATEWAYS);
    return mask == null || mask.length < Long.BYTES ? 0 : ByteBuffer.wrap(mask).getLong();
  }

  public SyncResponse withAvoidedGateways(long mask) {
    return mask == 0
        ? this
        : withExtension(
            SyncExtensions.Tag.GATEWAYS, new ByteWriter(Long.BYTES).writeInt64(mask).toBytes());
  }

  public byte[] encode() {
    ByteWriter writer =
        SyncExtensions.startMessage(extensions, computeLength())
            .writeInt64(bankVersion)
            .writeUint8(retryAfterSeconds);
    UploadCodec.writeResults(writer, results)
        .writeList(tokens, DatagramToken::encode)
        .writeOptional(refusal, SyncRefusal::encode)
        .writeOptional(status, SyncStatus::encode)
        .writeOptional(balance, SyncBalance::encode)
        .writeInt32(updates.length)
        .writeBytes(updates);
    if (extensions != null) {
      extensions.writeTo(writer);
    }
    return writer.toBytes();
  }

  /**
   * Returns a response of at most {@code maxLength} bytes, which must be at least {@link
   * #computeMinLength}. It omits all but two tokens first, then the updates, for which a phone of
   * release 0.6.0 does not pad, then the other tokens, then the answer to the section with the
   * extensions.
   */
  public SyncResponse shortenTo(int maxLength) {
    int excessLength = computeLength() - maxLength;
    if (excessLength <= 0) {
      return this;
    }
    int tokenCount = tokens.size() + Math.floorDiv(-excessLength, DatagramToken.LENGTH);
    if (updates.length > 0 && tokenCount < MIN_TOKEN_COUNT_BESIDE_UPDATES) {
      return new SyncResponse(
              bankVersion,
              retryAfterSeconds,
              results,
              tokens,
              refusal,
              status,
              balance,
              new byte[0],
              extensions)
          .shortenTo(maxLength);
    }
    return tokenCount >= 0
        ? new SyncResponse(
            bankVersion,
            retryAfterSeconds,
            results,
            tokens.subList(0, tokenCount),
            refusal,
            status,
            balance,
            updates,
            extensions)
        : new SyncResponse(
            bankVersion,
            retryAfterSeconds,
            results,
            List.of(),
            new SyncRefusal(SyncRefusal.Reason.REQUEST_TOO_LARGE, 0),
            null,
            null,
            new byte[0],
            extensions == null ? null : SyncExtensions.EMPTY);
  }

  private SyncResponse withExtensions(@Nullable SyncExtensions replacement) {
    return new SyncResponse(
        bankVersion,
        retryAfterSeconds,
        results,
        tokens,
        refusal,
        status,
        balance,
        updates,
        replacement);
  }

  private int computeLength() {
    int length = BASE_LENGTH + tokens.size() * DatagramToken.LENGTH + updates.length;
    for (UploadResult result : results) {
      length += result instanceof UploadResult.Decided ? UploadCodec.MAX_RESULT_LENGTH : 1;
    }
    return length
        + (refusal == null ? 0 : SyncRefusal.LENGTH)
        + (status == null ? 0 : SyncStatus.computeLength(status.allowances().size()))
        + (balance == null ? 0 : SyncBalance.LENGTH)
        + (extensions == null ? 0 : extensions.computeLength());
  }

  private static SyncResponse readFrom(ByteReader reader) {
    boolean hasExtensions = SyncExtensions.readVersion(reader);
    return new SyncResponse(
        reader.readInt64(),
        reader.readUint8(),
        UploadCodec.readResults(reader),
        reader.readList(SyncRequest.MAX_TOKEN_COUNT, DatagramToken::readFrom),
        reader.readOptional(SyncRefusal::readFrom),
        reader.readOptional(SyncStatus::readFrom),
        reader.readOptional(SyncBalance::readFrom),
        reader.readBytes(reader.readInt32()),
        hasExtensions ? SyncExtensions.readFrom(reader) : null);
  }
}
