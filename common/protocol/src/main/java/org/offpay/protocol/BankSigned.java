package org.offpay.protocol;

/** A message signed by one of the bank's online signing keys. */
public sealed interface BankSigned
    permits AllowanceCertificate, PayeeCertificate, Verdict, DenyList {
  Domain getDomain();

  int signingKeyId();

  Signature signature();

  /** Returns the encoding without the signature. */
  byte[] encodeBody();

  default byte[] encode() {
    return signature().appendTo(encodeBody());
  }
}
