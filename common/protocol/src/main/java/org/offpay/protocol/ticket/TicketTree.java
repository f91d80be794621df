package org.offpay.protocol.ticket;

import static org.bouncycastle.util.Arrays.concatenate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.TicketHash;
import org.offpay.protocol.crypto.Sha256;

/**
 * The Merkle tree over an allowance's tickets. The root has position 1, and position p has the
 * children 2p and 2p + 1. A node with no ticket below it is all zero.
 *
 * <p>Each hash covers the allowance id and its position. A forger thus needs a second preimage of
 * one given hash, so 16 bytes give 128 bits of security.
 */
public final class TicketTree {
  private static final int CONTENT_LENGTH = 2 * TicketHash.LENGTH;
  private static final int CONTENT_OFFSET = AllowanceId.LENGTH + Short.BYTES;

  private final int firstLeafPosition;
  private final byte[] nodes;

  TicketTree(AllowanceId allowanceId, byte[] tickets) {
    int count = tickets.length / Ticket.LENGTH;
    firstLeafPosition = 1 << computeDepth(count);
    nodes = new byte[2 * firstLeafPosition * TicketHash.LENGTH];
    byte[] input = createInput(allowanceId);
    for (int first = firstLeafPosition; first > 0; first /= 2, count = (count + 1) / 2) {
      for (int position = first; position < first + count; position++) {
        byte[] digest =
            first == firstLeafPosition
                ? hashNode(input, position, tickets, (position - first) * Ticket.LENGTH)
                : hashNode(input, position, nodes, position * CONTENT_LENGTH);
        System.arraycopy(digest, 0, nodes, position * TicketHash.LENGTH, TicketHash.LENGTH);
      }
    }
  }

  /** Returns the number of hashes in a path. */
  public static int computeDepth(int ticketCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(ticketCount - 1);
  }

  /** Returns the root under which {@code ticket} is that of {@code serial}, by {@code path}. */
  public static TicketHash computeRoot(
      Allowance allowance, long serial, Ticket ticket, List<TicketHash> path) {
    byte[] input = createInput(allowance.id());
    int position = (1 << computeDepth(allowance.serialCount())) + allowance.getSerialIndex(serial);
    byte[] hash =
        Arrays.copyOf(hashNode(input, position, ticket.exposeBytes(), 0), TicketHash.LENGTH);
    for (TicketHash sibling : path) {
      byte[] children =
          position % 2 == 0
              ? concatenate(hash, sibling.toBytes())
              : concatenate(sibling.toBytes(), hash);
      position /= 2;
      hash = Arrays.copyOf(hashNode(input, position, children, 0), TicketHash.LENGTH);
    }
    return new TicketHash(hash);
  }

  TicketHash getRoot() {
    return getNode(1);
  }

  /** Returns the siblings from the leaf of the ticket at {@code index} upward. */
  List<TicketHash> getPath(int index) {
    List<TicketHash> path = new ArrayList<>();
    for (int position = firstLeafPosition + index; position > 1; position /= 2) {
      path.add(getNode(position ^ 1));
    }
    return path;
  }

  private TicketHash getNode(int position) {
    int offset = position * TicketHash.LENGTH;
    return new TicketHash(Arrays.copyOfRange(nodes, offset, offset + TicketHash.LENGTH));
  }

  /** The 50 bytes fit in one block of SHA-256. */
  private static byte[] createInput(AllowanceId allowanceId) {
    return Arrays.copyOf(allowanceId.toBytes(), CONTENT_OFFSET + CONTENT_LENGTH);
  }

  private static byte[] hashNode(byte[] input, int position, byte[] source, int contentOffset) {
    Pack.shortToBigEndian((short) position, input, AllowanceId.LENGTH);
    System.arraycopy(source, contentOffset, input, CONTENT_OFFSET, CONTENT_LENGTH);
    return Sha256.computeDigest(input);
  }
}
