package org.offpay.protocol.ticket;

import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Signature;
import org.offpay.protocol.TicketCertificate;
import org.offpay.protocol.TicketHash;
import org.offpay.protocol.encoding.ByteReader;

/**
 * The tickets of one allowance, in serial order, with the signature of their certificate. Secret.
 */
public final class TicketBook {
  private static final int FIXED_LENGTH = 1 + 3 * Short.BYTES + Signature.LENGTH;

  private final int sealingKeyId;
  private final byte[] tickets;
  private final int signingKeyId;
  private final Signature signature;

  TicketBook(int sealingKeyId, byte[] tickets, int signingKeyId, Signature signature) {
    Protocol.requireRange(
        "ticket count", tickets.length / Ticket.LENGTH, 1, Allowance.MAX_SERIAL_COUNT);
    this.sealingKeyId = sealingKeyId;
    this.tickets = tickets;
    this.signingKeyId = signingKeyId;
    this.signature = signature;
  }

  public static TicketBook decode(byte[] encoded) {
    return ByteReader.parseMessage("ticket book", encoded, TicketBook::readFrom);
  }

  public static TicketBook readFrom(ByteReader reader) {
    return new TicketBook(
        reader.requireVersion(Protocol.VERSION).readUint16(),
        reader.readBytes(reader.readUint16() * Ticket.LENGTH),
        reader.readUint16(),
        Signature.readFrom(reader));
  }

  public byte[] encode() {
    return Protocol.startMessage(FIXED_LENGTH + tickets.length)
        .writeUint16(sealingKeyId)
        .writeUint16(tickets.length / Ticket.LENGTH)
        .writeBytes(tickets)
        .writeUint16(signingKeyId)
        .writeBytes(signature)
        .toBytes();
  }

  public int getSealingKeyId() {
    return sealingKeyId;
  }

  public int getSigningKeyId() {
    return signingKeyId;
  }

  public Signature getSignature() {
    return signature;
  }

  public Ticket getTicket(Allowance allowance, long serial) {
    return new Ticket(sealingKeyId, tickets, allowance.getSerialIndex(serial) * Ticket.LENGTH);
  }

  /** Returns the hashes that connect the ticket of {@code serial} to the signed root. */
  public List<TicketHash> computePath(Allowance allowance, long serial) {
    return new TicketTree(allowance.id(), tickets).getPath(allowance.getSerialIndex(serial));
  }

  /** Returns the certificate, which verifies only if these are the tickets of {@code allowance}. */
  public TicketCertificate computeCertificate(Allowance allowance) {
    return new TicketCertificate(
        allowance,
        sealingKeyId,
        new TicketTree(allowance.id(), tickets).getRoot(),
        signingKeyId,
        signature);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TicketBook book && MessageDigest.isEqual(encode(), book.encode());
  }

  @Override
  public int hashCode() {
    return signature.hashCode();
  }

  @Override
  public String toString() {
    return "TicketBook[sealingKeyId=" + sealingKeyId + ", signingKeyId=" + signingKeyId + "]";
  }
}
