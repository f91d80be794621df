package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * The bank's statement that it issued an allowance, and that it can open the packets of the tickets
 * under {@code root}. Only the signature is sent: a verifier recomputes the rest.
 */
public record TicketCertificate(
    Allowance allowance, int sealingKeyId, TicketHash root, int signingKeyId, Signature signature)
    implements AllowanceCertificate {
  static TicketCertificate readFrom(ByteReader reader) {
    Allowance allowance = SignedAllowance.readTerms(reader);
    int signingKeyId = reader.readUint16();
    return new TicketCertificate(
        allowance,
        reader.readUint16(),
        new TicketHash(reader.readBytes(TicketHash.LENGTH)),
        signingKeyId,
        Signature.readFrom(reader));
  }

  @Override
  public Domain getDomain() {
    return Domain.TICKET_CERTIFICATE;
  }

  @Override
  public byte[] encodeBody() {
    return encodeBody(allowance, sealingKeyId, root, signingKeyId);
  }

  static byte[] encodeBody(
      Allowance allowance, int sealingKeyId, TicketHash root, int signingKeyId) {
    return new ByteWriter()
        .writeBytes(SignedAllowance.encodeBody(allowance, signingKeyId))
        .writeUint16(sealingKeyId)
        .writeBytes(root)
        .toBytes();
  }
}
