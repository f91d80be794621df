package org.offpay.relay.store;

import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * A verified verdict.
 *
 * @param issuedAtMillis the estimated device time at which a gateway returned it
 */
public record StoredVerdict(Verdict verdict, Relevance relevance, long issuedAtMillis)
    implements RelayRecord {
  static final int TYPE = 2;

  /** Why the relay holds a verdict, in order of eviction. */
  public enum Relevance {
    /** Any other verdict. Anyone can obtain these in any number, by uploading invalid packets. */
    OTHER(1),
    /** The receipt of a packet that this relay held, whose other holders are probably near. */
    CARRIED(2),
    /** About the wallet's own packet and not yet delivered to the wallet. Never evicted. */
    OWN(3);

    private final int code;

    Relevance(int code) {
      this.code = code;
    }
  }

  @Override
  public byte[] encode() {
    return new ByteWriter()
        .writeUint8(TYPE)
        .writeBytes(verdict.encode())
        .writeUint8(relevance.code)
        .writeInt64(issuedAtMillis)
        .toBytes();
  }

  static StoredVerdict readFields(ByteReader reader) {
    return new StoredVerdict(
        Verdict.readFrom(reader),
        reader.readCode("relevance", Relevance.values(), value -> value.code),
        reader.readInt64());
  }
}
