package org.offpay.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.peer.AcceptanceStatus;

/**
 * The facts that this wallet holds about a payment. Records are never deleted.
 *
 * @param number counts this wallet's payments from 1
 * @param uploadDeadlineMillis the packet must reach the bank by this time; 0 if it is unknown
 * @param acceptanceStatus the payee's decision; null until this phone has made or verified it
 * @param packet empty once the payment has a receipt or a rejection
 * @param onStatement whether the bank's statement lists the payment as settled
 */
public record PaymentRecord(
    long number,
    Direction direction,
    SignedPayment signedPayment,
    String payeeName,
    long uploadDeadlineMillis,
    @Nullable AcceptanceStatus acceptanceStatus,
    byte[] packet,
    @Nullable Verdict verdict,
    boolean onStatement,
    long refundedAmount) {

  public Payment getPayment() {
    return signedPayment.payment();
  }

  public PaymentId computeId() {
    return getPayment().computeId();
  }

  public PaymentState state() {
    if (onStatement) {
      return PaymentState.SETTLED;
    }
    if (verdict != null) {
      return PaymentState.fromVerdict(verdict);
    }
    if (acceptanceStatus == null) {
      return PaymentState.UNCONFIRMED;
    }
    return isDeclined() ? PaymentState.DECLINED : PaymentState.ACCEPTED;
  }

  /** Returns whether the payee refused the payment, even if it has settled. */
  public boolean isDeclined() {
    return acceptanceStatus != null && !acceptanceStatus.isAccepted();
  }

  /** Returns whether this payee knows the payment from the statement alone. */
  public boolean isUnscanned() {
    return direction == Direction.RECEIVED && acceptanceStatus == null;
  }

  /** Returns what the payee still has to return of a declined payment that settled. */
  public long getRefundDue() {
    return isDeclined() && state() == PaymentState.SETTLED
        ? getPayment().amount() - refundedAmount
        : 0;
  }

  /** Returns whether the wallet uploads the packet and offers it to relays. */
  public boolean awaitsVerdict() {
    return verdict == null && !isDeclined() && packet.length > 0;
  }

  /** Returns whether this payee holds the packet of a declined payment that has not settled. */
  boolean isReturnable() {
    return direction == Direction.RECEIVED && state() == PaymentState.DECLINED && packet.length > 0;
  }

  PaymentRecord withAcceptanceStatus(AcceptanceStatus status) {
    return new PaymentRecord(
        number,
        direction,
        signedPayment,
        payeeName,
        uploadDeadlineMillis,
        status,
        packet,
        verdict,
        onStatement,
        refundedAmount);
  }

  PaymentRecord withPacket(byte[] newPacket, long deadlineMillis) {
    return new PaymentRecord(
        number,
        direction,
        signedPayment,
        payeeName,
        deadlineMillis,
        acceptanceStatus,
        newPacket,
        verdict,
        onStatement,
        refundedAmount);
  }

  PaymentRecord withVerdict(@Nullable Verdict newVerdict) {
    return withBankFacts(newVerdict, onStatement, refundedAmount);
  }

  PaymentRecord withStatementEntry() {
    return withBankFacts(verdict, true, refundedAmount);
  }

  /** Refund answers and statement pages arrive in any order, so the total never decreases. */
  PaymentRecord withRefundedTotal(long total) {
    return withBankFacts(verdict, onStatement, Math.max(refundedAmount, total));
  }

  PaymentRecord withBankFacts(
      @Nullable Verdict newVerdict, boolean isOnStatement, long refundedTotal) {
    return new PaymentRecord(
        number,
        direction,
        signedPayment,
        payeeName,
        uploadDeadlineMillis,
        acceptanceStatus,
        packet,
        newVerdict,
        isOnStatement,
        refundedTotal);
  }

  static PaymentRecord readFrom(ByteReader reader) {
    return new PaymentRecord(
        reader.readInt64(),
        reader.readCode("direction", Direction.values(), Direction::getCode),
        SignedPayment.readFrom(reader),
        reader.readText(),
        reader.readInt64(),
        reader.readBoolean()
            ? reader.readCode("status", AcceptanceStatus.values(), AcceptanceStatus::getCode)
            : null,
        reader.readSizedBytes(),
        reader.readBoolean() ? Verdict.readFrom(reader) : null,
        reader.readBoolean(),
        reader.readInt64());
  }

  byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeInt64(number)
            .writeUint8(direction.getCode())
            .writeBytes(signedPayment.encode())
            .writeText(payeeName)
            .writeInt64(uploadDeadlineMillis)
            .writeBoolean(acceptanceStatus != null);
    if (acceptanceStatus != null) {
      writer.writeUint8(acceptanceStatus.getCode());
    }
    writer.writeSizedBytes(packet).writeBoolean(verdict != null);
    if (verdict != null) {
      writer.writeBytes(verdict.encode());
    }
    return writer.writeBoolean(onStatement).writeInt64(refundedAmount).toBytes();
  }
}
