package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.ParityHint;

/**
 * Payments whose signatures nobody has verified. On the wire they are {@code bank_id
 * (signed_payment signing_key_id:u16 hint:u8)*}.
 *
 * @param bankId the bank whose id the payers have signed
 * @param payments records of {@link Decision#PAYMENT_LENGTH} bytes
 * @param hintCodes the code of each payment's {@link ParityHint}
 */
public record VerdictRequest(BankId bankId, byte[] payments, byte[] hintCodes) {
  /** The length of one payment on the wire. */
  public static final int RECORD_LENGTH = Decision.PAYMENT_LENGTH + 1;

  /** Appends one payment, whose verdict the key {@code signingKeyId} signs if it is new. */
  public static void encodePayment(
      ByteBuffer records, byte[] signedPayment, int signingKeyId, ParityHint hint) {
    records.put(signedPayment).putShort((short) signingKeyId).put((byte) hint.getCode());
  }

  static VerdictRequest decode(int shard, ByteBuffer body) {
    byte[] bankId = new byte[BankId.LENGTH];
    body.get(bankId);
    byte[] hintCodes = new byte[ShardMessages.validatePayments(shard, body, RECORD_LENGTH)];
    byte[] payments = new byte[hintCodes.length * Decision.PAYMENT_LENGTH];
    for (int index = 0; index < hintCodes.length; index++) {
      body.get(payments, index * Decision.PAYMENT_LENGTH, Decision.PAYMENT_LENGTH);
      hintCodes[index] = body.get();
    }
    return new VerdictRequest(new BankId(bankId), payments, hintCodes);
  }

  public int getCount() {
    return hintCodes.length;
  }

  public ParityHint getHint(int index) {
    return ParityHint.fromCode(hintCodes[index]);
  }

  public int getSigningKeyId(int index) {
    return ByteBuffer.wrap(payments).getChar((index + 1) * Decision.PAYMENT_LENGTH - Short.BYTES);
  }
}
