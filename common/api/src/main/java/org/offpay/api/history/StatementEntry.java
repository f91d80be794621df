package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.api.wallet.RefundId;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** A ledger event as one wallet sees it. All changes sum to the wallet's balance and escrow. */
public record StatementEntry(
    long timeMillis,
    @JsonPropertyDescription(
            "A wallet sees a transfer as a deposit or withdrawal with a counterparty.")
        EventType type,
    long amount,
    long balanceChange,
    long escrowChange,
    @Nullable WalletId counterparty,
    @JsonPropertyDescription(
            "The external reference, allowance id or payment id, according to the type.")
        String reference,
    @JsonPropertyDescription(
            "The payer's serial, for a payment, an overspend or a refund with an id.")
        @Nullable Long serial,
    @JsonPropertyDescription("The request that the payment answered.")
        @Nullable RequestId requestId,
    @JsonPropertyDescription("The time of sale, as the payer signed it.")
        @Nullable Long createdAtMillis,
    @Nullable RefundId refundId,
    @JsonPropertyDescription("A wallet sees the names of its payees, never of its payers.")
        @Nullable String counterpartyName,
    @JsonPropertyDescription("This wallet's device that received the payment or made the refund.")
        @Nullable DeviceId deviceId,
    @JsonPropertyDescription("Absent for the primary key.") @Nullable String deviceName,
    @JsonPropertyDescription(
            "Of a payment, or of a claim that was paid. Only with signed_payments=true.")
        @Nullable SignedPayment signedPayment,
    @JsonPropertyDescription("Of a transfer or a chargeback.") @Nullable String narrative,
    @JsonPropertyDescription("Marks a refund as a chargeback, and is its external reference.")
        @Nullable String chargebackReference,
    @JsonPropertyDescription("Who in the bank caused the entry. Wallets do not see it.")
        @Nullable String actor,
    @JsonPropertyDescription("The actor's reason. Wallets do not see it.") @Nullable String reason,
    @JsonPropertyDescription("The second person, if there was one. Wallets do not see it.")
        @Nullable String approver) {

  /**
   * Returns the entry for the wallet's phone, without the names and the device, which {@code event}
   * does not hold.
   */
  public static StatementEntry of(WalletId wallet, LedgerEvent event) {
    return of(
        wallet,
        event,
        new Annotations(null, null, null, event.signedPayment(), /* isForBank= */ false));
  }

  public static StatementEntry of(WalletId wallet, LedgerEvent event, Annotations annotations) {
    SignedPayment signedPayment = event.signedPayment();
    RefundDetails refund = event.refund();
    Long serial = null;
    RequestId requestId = null;
    Long createdAtMillis = null;
    if (signedPayment != null) {
      serial = signedPayment.payment().serial();
      requestId = signedPayment.payment().requestId();
      createdAtMillis = Validation.clampInteger(signedPayment.payment().createdAtMillis());
    } else if (refund != null) {
      // After a restore, a phone repeats as its own each refund whose serial it has seen.
      serial =
          event.findChargebackReference() == null || annotations.isForBank()
              ? refund.serial()
              : null;
      requestId = refund.requestId();
      createdAtMillis = refund.createdAtMillis();
    }
    BankInstruction instruction = event.instruction();
    BankInstruction disclosed = annotations.isForBank() ? instruction : null;
    return new StatementEntry(
        event.timeMillis(),
        annotations.isForBank() ? event.type() : getTypeForPhone(wallet, event),
        event.amount(),
        event.computeBalanceChange(wallet),
        event.computeEscrowChange(wallet),
        event.findCounterparty(wallet),
        event.reference(),
        serial,
        requestId,
        createdAtMillis,
        refund == null ? null : refund.refundId(),
        annotations.counterpartyName(),
        annotations.deviceId(),
        annotations.deviceName(),
        annotations.signedPayment(),
        instruction == null ? null : instruction.narrative(),
        event.findChargebackReference(),
        disclosed == null ? null : disclosed.actor(),
        disclosed == null ? null : disclosed.reason(),
        disclosed == null ? null : disclosed.approver());
  }

  /** Phones before release 0.8.0 refuse a page with a type that they do not know. */
  private static EventType getTypeForPhone(WalletId wallet, LedgerEvent event) {
    if (event.type() != EventType.TRANSFER) {
      return event.type();
    }
    return wallet.equals(event.wallet()) ? EventType.WITHDRAWAL : EventType.DEPOSIT;
  }

  /** The fields of an entry that depend on its reader, or on rows outside the archive. */
  public record Annotations(
      @Nullable String counterpartyName,
      @Nullable DeviceId deviceId,
      @Nullable String deviceName,
      @Nullable SignedPayment signedPayment,
      boolean isForBank) {}
}
