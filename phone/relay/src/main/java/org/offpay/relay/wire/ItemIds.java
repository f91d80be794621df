package org.offpay.relay.wire;

import java.nio.ByteBuffer;
import org.offpay.protocol.VerdictSubject;

/**
 * The 64-bit ids of packets and verdicts within one contact. The high half is a salted hash of the
 * payment id or verdict subject, so a relay sees from a packet's id that it holds its verdict. The
 * low half is a salted hash of the packet digest, or zero for a verdict. A collision only postpones
 * a transfer to the next contact, which has another salt.
 */
public record ItemIds(long salt) {
  /** Returns the first 64 bits of {@code subject}, the input of the other methods. */
  public static long getPrefix(VerdictSubject subject) {
    return ByteBuffer.wrap(subject.toBytes()).getLong();
  }

  public static boolean isPacket(long id) {
    return getDigestHash(id) != 0;
  }

  public static int getSubjectHash(long id) {
    return (int) (id >>> Integer.SIZE);
  }

  public static int getDigestHash(long id) {
    return (int) id;
  }

  /** The SplitMix64 step: a bijection in which every output bit depends on every input bit. */
  public static long mixBits(long value) {
    long mixed = value + 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  /** Returns a hash that is never zero. */
  public int computeHash(long prefix) {
    return (int) mixBits(mixBits(prefix ^ salt) + salt) | 1;
  }

  public long computeVerdictId(long subjectPrefix) {
    return (long) computeHash(subjectPrefix) << Integer.SIZE;
  }

  public long computePacketId(long paymentIdPrefix, long digestPrefix) {
    return computeVerdictId(paymentIdPrefix) | Integer.toUnsignedLong(computeHash(digestPrefix));
  }
}
