package org.offpay.localcluster.sample;

import java.security.SecureRandom;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.PacketSealer;

/** A wallet with an allowance. It pays offline, and checks neither serials nor amounts. */
public record SamplePayer(
    SampleWallet wallet, Allowance allowance, BankId bankId, PacketSealer sealer) {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Signs and seals a payment with the allowance's serial number {@code serialIndex}, from 0. */
  public SamplePayment createPayment(int serialIndex, SampleWallet payee, long amount) {
    Payment body =
        new Payment(
            wallet.id(),
            allowance.id(),
            allowance.firstSerial() + serialIndex,
            allowance.payerKey(),
            payee.address(),
            amount,
            Math.min(System.currentTimeMillis(), allowance.expiresAtMillis()),
            RequestId.generate(RANDOM),
            Nonce.generate(RANDOM));
    return new SamplePayment(body, sealPayment(body, wallet.key()));
  }

  /** Returns the same payment in a new packet, for which no cache holds a verdict. */
  public SamplePayment resealPayment(SamplePayment payment) {
    return new SamplePayment(payment.body(), sealPayment(payment.body(), wallet.key()));
  }

  /** Returns a new packet that holds {@code body}, signed with any key. */
  public byte[] sealPayment(Payment body, SigningKey key) {
    return sealer.sealPayment(
        body.sign(bankId, key), allowance.uploadDeadlineMillis(), SecretBytes.generate(RANDOM));
  }
}
