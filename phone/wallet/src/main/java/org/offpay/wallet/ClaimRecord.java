package org.offpay.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * This phone's claim to a payment that a restore of the bank's ledger may have lost.
 *
 * @param receipt from before the restore; null if the payment had none
 */
public record ClaimRecord(PaymentId paymentId, @Nullable Verdict receipt, State state) {
  /** How far the claim has come. It ends without a trace if the payment settles. */
  public enum State {
    /**
     * The payment is being uploaded again, or the next synchronization files it or its rejection.
     */
    UNFILED(1),
    /** The bank has recorded the claim, and its operator has yet to pay it. */
    FILED(2),
    PAID(3),
    REFUSED(4);

    private final int code;

    State(int code) {
      this.code = code;
    }
  }

  ClaimRecord withState(State newState) {
    return new ClaimRecord(paymentId, receipt, newState);
  }

  static ClaimRecord readFrom(ByteReader reader) {
    return new ClaimRecord(
        new PaymentId(reader.readBytes(PaymentId.LENGTH)),
        reader.readBoolean() ? Verdict.readFrom(reader) : null,
        reader.readCode("claim state", State.values(), state -> state.code));
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeBytes(paymentId).writeBoolean(receipt != null);
    return (receipt == null ? writer : writer.writeBytes(receipt.encode()))
        .writeUint8(state.code)
        .toBytes();
  }
}
