package org.offpay.protocol.peer;

import java.util.List;
import java.util.Optional;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Signature;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.keys.BankKeys;

/** The first message of a payment, from payee to payer. */
public record PaymentRequest(RequestTerms terms, Signature signature) implements PeerMessage {
  static final int TYPE = 1;

  static PaymentRequest readFields(ByteReader reader) {
    return new PaymentRequest(RequestTerms.readFields(reader), Signature.readFrom(reader));
  }

  @Override
  public byte[] encode() {
    return signature.appendTo(terms.encodeBody());
  }

  /**
   * Verifies the chain from the root of {@code keys} through the payee certificate to the terms.
   */
  public boolean verifyChain(CryptoProvider crypto, BankKeys keys) {
    Optional<BankKeys> extendedKeys = keys.tryAddCertificates(crypto, List.of(terms.signingKey()));
    return terms.bankId().equals(keys.getBankId())
        && extendedKeys.isPresent()
        && extendedKeys.get().verifySignature(crypto, terms.payee())
        && terms
            .payee()
            .key()
            .verifySignature(
                crypto, Domain.PAYMENT_REQUEST, terms.bankId(), terms.encodeBody(), signature);
  }
}
