package org.offpay.protocol;

import org.offpay.protocol.encoding.ByteReader;

/** Either form of the bank's signature on an allowance. Their lengths tell them apart. */
public sealed interface AllowanceCertificate extends BankSigned
    permits SignedAllowance, TicketCertificate {
  Allowance allowance();

  static AllowanceCertificate decode(byte[] encoded) {
    return encoded.length == SignedAllowance.LENGTH
        ? SignedAllowance.decode(encoded)
        : ByteReader.parseMessage("ticket certificate", encoded, TicketCertificate::readFrom);
  }
}
