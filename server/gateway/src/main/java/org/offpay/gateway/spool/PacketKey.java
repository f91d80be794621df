package org.offpay.gateway.spool;

import java.nio.ByteBuffer;
import org.offpay.protocol.crypto.Sha256;

/** The digest of a packet, in one object. */
public record PacketKey(long first, long second, long third, long fourth) {
  public static final int LENGTH = Sha256.LENGTH;

  public static PacketKey compute(byte[] packet) {
    ByteBuffer digest = ByteBuffer.wrap(Sha256.computeDigest(packet));
    return new PacketKey(digest.getLong(), digest.getLong(), digest.getLong(), digest.getLong());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PacketKey key
        && first == key.first
        && second == key.second
        && third == key.third
        && fourth == key.fourth;
  }

  @Override
  public int hashCode() {
    return (int) fourth;
  }
}
