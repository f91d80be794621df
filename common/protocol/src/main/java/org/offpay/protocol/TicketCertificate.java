package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteWriter;

/**
 * The bank's statement that it issued an allowance, and that it can open the packets of the tickets
 * under {@code root}. Only the signature is sent: a verifier recomputes the rest.
 */
public record TicketCertificate(
    Allowance allowance, int sealingKeyId, TicketHash root, int signingKeyId, Signature signature)
    implements BankSigned {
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
