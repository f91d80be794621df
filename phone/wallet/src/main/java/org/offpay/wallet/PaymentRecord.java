package org.offpay.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * A payment that this wallet has sent or accepted. Records are never deleted.
 *
 * @param number counts this wallet's payments from 1
 * @param uploadDeadlineMillis the packet must reach the bank by this time
 * @param packet empty once the payment is settled or rejected
 */
public record PaymentRecord(
    long number,
    Direction direction,
    SignedPayment signedPayment,
    String payeeName,
    long uploadDeadlineMillis,
    PaymentState state,
    byte[] packet,
    @Nullable Verdict verdict) {
  public Payment getPayment() {
    return signedPayment.payment();
  }

  public PaymentId computeId() {
    return getPayment().computeId();
  }

  PaymentRecord withState(PaymentState newState) {
    return withProgress(newState, packet, verdict);
  }

  PaymentRecord withProgress(
      PaymentState newState, byte[] newPacket, @Nullable Verdict newVerdict) {
    return new PaymentRecord(
        number,
        direction,
        signedPayment,
        payeeName,
        uploadDeadlineMillis,
        newState,
        newPacket,
        newVerdict);
  }

  static PaymentRecord readFrom(ByteReader reader) {
    return new PaymentRecord(
        reader.readInt64(),
        reader.readBoolean() ? Direction.RECEIVED : Direction.SENT,
        SignedPayment.readFrom(reader),
        reader.readText(),
        reader.readInt64(),
        reader.readCode("payment state", PaymentState.values(), PaymentState::getCode),
        reader.readSizedBytes(),
        reader.readBoolean() ? Verdict.readFrom(reader) : null);
  }

  byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeInt64(number)
            .writeBoolean(direction == Direction.RECEIVED)
            .writeBytes(signedPayment.encode())
            .writeText(payeeName)
            .writeInt64(uploadDeadlineMillis)
            .writeUint8(state.getCode())
            .writeSizedBytes(packet)
            .writeBoolean(verdict != null);
    return (verdict == null ? writer : writer.writeBytes(verdict.encode())).toBytes();
  }
}
