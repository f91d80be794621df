package org.offpay.localcluster.sample;

import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.ticket.TicketBook;
import org.offpay.protocol.ticket.TicketNonce;

/** A wallet with an allowance. It pays offline, and checks neither serials nor amounts. */
public record SamplePayer(
    SampleWallet wallet,
    Allowance allowance,
    BankId bankId,
    PacketSealer sealer,
    @Nullable TicketBook tickets) {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Creates a payer without tickets. */
  public SamplePayer(SampleWallet wallet, Allowance allowance, BankId bankId, PacketSealer sealer) {
    this(wallet, allowance, bankId, sealer, null);
  }

  /**
   * Signs a payment with the allowance's serial number {@code serialIndex}, from 0, and seals it
   * with its ticket if there is one.
   */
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
    if (tickets == null || !allowance.containsSerial(body.serial())) {
      return new SamplePayment(body, sealPayment(body, wallet.key()));
    }
    SignedPayment signed = body.sign(bankId, wallet.key());
    Ticket ticket = tickets.getTicket(allowance, body.serial());
    return new SamplePayment(
        body,
        ticket.sealPayment(
            AesGcm.createCipher(),
            signed.encode(),
            signed.computeHint(bankId),
            allowance.uploadDeadlineMillis(),
            TicketNonce.generate(RANDOM)));
  }

  /** Returns the same payment in a new HPKE packet, for which no cache holds a verdict. */
  public SamplePayment resealPayment(SamplePayment payment) {
    return new SamplePayment(payment.body(), sealPayment(payment.body(), wallet.key()));
  }

  /** Returns a new HPKE packet that holds {@code body}, signed with any key. */
  public byte[] sealPayment(Payment body, SigningKey key) {
    return sealer.sealPayment(
        body.sign(bankId, key), allowance.uploadDeadlineMillis(), SecretBytes.generate(RANDOM));
  }
}
