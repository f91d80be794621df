package org.offpay.protocol;

import org.offpay.protocol.encoding.FixedBytes;

/** A node of the Merkle tree over an allowance's tickets. */
public final class TicketHash extends FixedBytes {
  public static final int LENGTH = 16;

  public TicketHash(byte[] bytes) {
    super("ticket hash", LENGTH, bytes);
  }
}
