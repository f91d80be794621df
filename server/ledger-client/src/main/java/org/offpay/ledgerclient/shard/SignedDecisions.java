package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.Verdict;

/**
 * The answers to a {@link VerdictRequest}: {@code (decision:i64 signer_id:u16 signature)*}. With
 * its payment's id, a signed answer is a verdict. Threads may write different answers concurrently.
 */
public record SignedDecisions(byte[] bytes) {
  /** Stands for the decision of a payment whose payer's signature is invalid. */
  public static final long INVALID_SIGNATURE = 0xC;

  /** Stands for the decision of a payment that the leader had no capacity to verify. */
  public static final long REFUSED = 0xD;

  /** The signer id of an answer without a signature. Key ids start at 1. */
  public static final int UNSIGNED = 0;

  /** The length of a signer id with its signature. */
  public static final int SIGNER_PART_LENGTH = Short.BYTES + Signature.LENGTH;

  public static final int RECORD_LENGTH = Long.BYTES + SIGNER_PART_LENGTH;

  public static SignedDecisions allocate(int count) {
    return new SignedDecisions(new byte[count * RECORD_LENGTH]);
  }

  /** Returns the offset in {@link #bytes} of an answer's signer id and signature. */
  public static int getSignerOffset(int index) {
    return index * RECORD_LENGTH + Long.BYTES;
  }

  public int getCount() {
    return bytes.length / RECORD_LENGTH;
  }

  /** Returns a packed {@link Decision}, {@link Decision#DEFERRED} or a constant of this class. */
  public long getDecision(int index) {
    return BigEndian.getLong(bytes, index * RECORD_LENGTH);
  }

  public int getSignerId(int index) {
    return ByteBuffer.wrap(bytes).getChar(getSignerOffset(index));
  }

  /** Returns the verdict of a signed answer. */
  public Verdict getVerdict(int index, PaymentId paymentId) {
    Decision decision = Decision.unpack(getDecision(index));
    int offset = getSignerOffset(index) + Short.BYTES;
    return new Verdict(
        paymentId,
        decision.outcome(),
        decision.decidedAtMillis(),
        getSignerId(index),
        new Signature(Arrays.copyOfRange(bytes, offset, offset + Signature.LENGTH)));
  }

  /** Sets an answer without a signature. */
  public void setDecision(int index, long decision) {
    BigEndian.setLong(bytes, index * RECORD_LENGTH, decision);
    ByteBuffer.wrap(bytes).putShort(getSignerOffset(index), (short) UNSIGNED);
  }

  /** Adds the signature of {@code verdict} to an answer. */
  public void setSignature(int index, Verdict verdict) {
    ByteBuffer.wrap(bytes)
        .position(getSignerOffset(index))
        .putShort((short) verdict.signingKeyId())
        .put(verdict.signature().toBytes());
  }

  public void copyAnswer(int index, SignedDecisions target, int targetIndex) {
    System.arraycopy(
        bytes, index * RECORD_LENGTH, target.bytes, targetIndex * RECORD_LENGTH, RECORD_LENGTH);
  }
}
