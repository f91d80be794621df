package org.offpay.node.warmup;

import java.nio.ByteBuffer;
import java.util.List;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.crypto.SigningKey;

/** Signs the payments of a {@link SyntheticPayer} whose allowance names {@code publicKey}. */
public record SigningPayer(SyntheticPayer payer, BankId bankId, SigningKey key, byte[] publicKey) {
  /** A signed payment with its hint. */
  public record HintedPayment(byte[] signedPayment, ParityHint hint) {}

  /** Signs a payment to the payer's own wallet. A hint takes longer than the signature. */
  public HintedPayment signPayment(long serial, long amount, boolean hasHint) {
    ByteBuffer record = ByteBuffer.allocate(Decision.PAYMENT_LENGTH);
    payer.appendPayment(record, serial, payer.wallet());
    byte[] body = new byte[PaymentLayout.BODY_LENGTH];
    record
        .put(PaymentLayout.PAYER_KEY_OFFSET, publicKey)
        .putLong(PaymentLayout.AMOUNT_OFFSET, amount)
        .get(0, body);
    byte[] message = Domain.PAYMENT.bindMessage(bankId, body);
    SignatureWithHint signed =
        hasHint
            ? key.signWithHint(message)
            : new SignatureWithHint(key.sign(message), ParityHint.UNKNOWN);
    byte[] signedPayment = new byte[PaymentLayout.SIGNED_LENGTH];
    ByteBuffer.wrap(signedPayment).put(body).put(signed.signature());
    return new HintedPayment(signedPayment, signed.hint());
  }

  public VerdictRequest createRequest(List<HintedPayment> payments, int signingKeyId) {
    byte[] records = new byte[payments.size() * Decision.PAYMENT_LENGTH];
    byte[] hintCodes = new byte[payments.size()];
    ByteBuffer buffer = ByteBuffer.wrap(records);
    for (int index = 0; index < hintCodes.length; index++) {
      buffer.put(payments.get(index).signedPayment()).putShort((short) signingKeyId);
      hintCodes[index] = (byte) payments.get(index).hint().getCode();
    }
    return new VerdictRequest(bankId, records, hintCodes);
  }
}
