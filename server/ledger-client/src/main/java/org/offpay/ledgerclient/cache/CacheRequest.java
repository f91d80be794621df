package org.offpay.ledgerclient.cache;

import java.util.List;
import org.offpay.ledgerclient.cache.CacheAnswer.Hit;
import org.offpay.ledgerclient.cache.CacheAnswer.Miss;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.encoding.MalformedMessageException;

/**
 * One call to a node's verdict cache: {@code version:u8 generation:u16 count:u16 (digest verdict)*
 * count:u16 digest*}. The response is {@code count:u16 (code:u8 verdict?)*}, one for each lookup.
 *
 * @param claimsMisses whether a lookup that misses claims its digest; version 1 does, version 2
 *     does not
 */
public record CacheRequest(
    boolean claimsMisses, int generation, List<Store> stores, List<PacketDigest> lookups) {
  /** The most stores, and the most lookups, in a request. */
  public static final int MAX_ITEM_COUNT = 16_384;

  private static final int CLAIMING_VERSION = 1;
  private static final int UNCLAIMING_VERSION = 2;
  private static final byte HIT = 0;
  private static final byte CLAIMED = 1;
  private static final byte BUSY = 2;
  private static final byte ABSENT = 3;

  /** A verdict for other gateways. */
  public record Store(PacketDigest digest, byte[] verdict) {}

  /** Creates a request whose lookups make claims. */
  public CacheRequest(int generation, List<Store> stores, List<PacketDigest> lookups) {
    this(true, generation, stores, lookups);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter(
            1
                + 3 * Short.BYTES
                + stores.size() * (PacketDigest.LENGTH + Verdict.LENGTH)
                + lookups.size() * PacketDigest.LENGTH);
    writer
        .writeUint8(claimsMisses ? CLAIMING_VERSION : UNCLAIMING_VERSION)
        .writeUint16(generation)
        .writeUint16(stores.size());
    stores.forEach(store -> writer.writeBytes(store.digest()).writeBytes(store.verdict()));
    writer.writeUint16(lookups.size());
    lookups.forEach(writer::writeBytes);
    return writer.toBytes();
  }

  static CacheRequest decode(byte[] encoded) {
    boolean claimsMisses = encoded.length > 0 && encoded[0] == CLAIMING_VERSION;
    return ByteReader.parseMessage(
        "verdict cache request",
        encoded,
        reader ->
            new CacheRequest(
                claimsMisses,
                reader
                    .requireVersion(claimsMisses ? CLAIMING_VERSION : UNCLAIMING_VERSION)
                    .readUint16(),
                reader.readList(
                    MAX_ITEM_COUNT,
                    item -> new Store(readDigest(item), item.readBytes(Verdict.LENGTH))),
                reader.readList(MAX_ITEM_COUNT, CacheRequest::readDigest)));
  }

  static byte[] encodeAnswers(List<CacheAnswer> answers) {
    ByteWriter writer = new ByteWriter().writeUint16(answers.size());
    for (CacheAnswer answer : answers) {
      if (answer instanceof Hit hit) {
        writer.writeUint8(HIT).writeBytes(hit.verdict());
      } else {
        writer.writeUint8(
            switch ((Miss) answer) {
              case CLAIMED -> CLAIMED;
              case BUSY -> BUSY;
              case ABSENT -> ABSENT;
            });
      }
    }
    return writer.toBytes();
  }

  /** Decodes the response to a request with {@code lookupCount} lookups. */
  public static List<CacheAnswer> decodeAnswers(byte[] response, int lookupCount) {
    List<CacheAnswer> answers =
        ByteReader.parseMessage(
            "verdict cache response",
            response,
            reader -> reader.readList(MAX_ITEM_COUNT, CacheRequest::readAnswer));
    Protocol.requireRange("verdict cache answer count", answers.size(), lookupCount, lookupCount);
    return answers;
  }

  private static CacheAnswer readAnswer(ByteReader reader) {
    int code = reader.readUint8();
    return switch (code) {
      case HIT -> new Hit(reader.readBytes(Verdict.LENGTH));
      case CLAIMED -> Miss.CLAIMED;
      case BUSY -> Miss.BUSY;
      case ABSENT -> Miss.ABSENT;
      default ->
          throw new MalformedMessageException("verdict cache response has unknown code " + code);
    };
  }

  private static PacketDigest readDigest(ByteReader reader) {
    return new PacketDigest(reader.readBytes(PacketDigest.LENGTH));
  }
}
