package org.offpay.protocol;

import org.offpay.protocol.crypto.Sha256;

/** The SHA-256 of all bytes of a packet, well-formed or not. */
public final class PacketDigest extends VerdictSubject {
  public PacketDigest(byte[] bytes) {
    super("packet digest", bytes);
  }

  public static PacketDigest compute(byte[] packet) {
    return new PacketDigest(Sha256.computeDigest(packet));
  }
}
