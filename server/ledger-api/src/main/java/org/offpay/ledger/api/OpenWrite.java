package org.offpay.ledger.api;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;

/**
 * A write that cannot be applied yet and is not refused, because a restore may have lost what it
 * depends on.
 *
 * @param wallet null for a compensation, and if the write names its wallet by {@code
 *     walletReference}
 * @param reference with the kind and the wallet, the write's idempotency key
 * @param details what else it takes to send the write again: nothing for a transaction, except the
 *     time of a {@code SetOrderedStatus}; the instruction of a refund, transfer or chargeback; the
 *     signed payment of a compensation; and otherwise the encoded command
 */
public record OpenWrite(
    OpenWriteType kind,
    @Nullable WalletId wallet,
    @Nullable String walletReference,
    String reference,
    long amount,
    byte[] details) {
  public static final int ID_LENGTH = 16;

  /**
   * A stored write.
   *
   * @param cause the refusal that its latest attempt would have got
   * @param isHeld whether only the operator can tell if it is to be applied
   */
  public record Entry(OpenWrite write, Reply.Refusal cause, long openedAtMillis, boolean isHeld) {}

  public OpenWrite {
    Limits.requirePresent("kind", kind);
    Limits.requirePresent("reference", reference);
    Limits.requirePresent("details", details);
  }

  public static OpenWrite ofTransaction(
      ExternalTransaction.Kind kind,
      @Nullable WalletId wallet,
      @Nullable String walletReference,
      String reference,
      long amount) {
    return new OpenWrite(
        OpenWriteType.valueOf(kind.name()),
        wallet,
        walletReference,
        reference,
        amount,
        new byte[0]);
  }

  public static OpenWrite ofTransfer(
      @Nullable WalletId wallet,
      @Nullable String walletReference,
      TransferInstruction instruction) {
    return new OpenWrite(
        OpenWriteType.valueOf(instruction.getKind().name()),
        wallet,
        walletReference,
        instruction.externalReference(),
        instruction.amount(),
        Cbor.encode(instruction));
  }

  public static OpenWrite ofRefund(RefundInstruction refund) {
    return new OpenWrite(
        OpenWriteType.REFUND,
        refund.wallet(),
        null,
        HexFormat.of().formatHex(refund.refundId()),
        refund.amount(),
        Cbor.encode(refund));
  }

  public static OpenWrite ofCompensation(PaymentId paymentId, long amount, byte[] signedPayment) {
    return new OpenWrite(
        OpenWriteType.COMPENSATION, null, null, paymentId.toString(), amount, signedPayment);
  }

  public static OpenWrite ofCommand(
      OpenWriteType kind, WalletId wallet, String reference, long amount, ShardRequest<?> command) {
    return new OpenWrite(kind, wallet, null, reference, amount, ShardCodec.encodeRequest(command));
  }

  public OpenWrite withReference(String newReference) {
    return new OpenWrite(kind, wallet, walletReference, newReference, amount, details);
  }

  /**
   * Returns the id, which all attempts of the write share. A wallet's transactions share their
   * references.
   */
  public byte[] computeId() {
    OpenWriteType namespace = kind.isTransaction() ? OpenWriteType.DEPOSIT : kind;
    return Arrays.copyOf(
        Sha256.computeDigest(
            Cbor.encode(Arrays.asList(namespace, wallet, walletReference, reference))),
        ID_LENGTH);
  }
}
