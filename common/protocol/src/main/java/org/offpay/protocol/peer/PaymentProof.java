package org.offpay.protocol.peer;

import java.util.List;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.BankId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;

/**
 * The plaintext of a reply: all that a payee needs to verify a payment and rebuild its packet, even
 * if the bank has rotated its keys since she was last online.
 */
public sealed interface PaymentProof permits TicketProof, HpkeProof {
  SignedPayment payment();

  /** Returns the allowance. Only {@link #verifyChain} shows that the bank issued it. */
  Allowance terms();

  /** Returns the bank's signature on the allowance, without verifying it. */
  AllowanceCertificate computeCertificate();

  List<KeyCertificate> listCertificates();

  /** Verifies all signatures, and that the bank can open the packet until the upload deadline. */
  boolean verifyChain(CryptoProvider crypto, BankKeys keys);

  /** Returns the packet. Payer and payee each compute it, and get the same bytes. */
  byte[] sealPacket(CryptoProvider crypto, BankId bankId);

  byte[] encode();
}
