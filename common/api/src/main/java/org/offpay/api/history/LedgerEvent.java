package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.bank.AccountStatus;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** One record of the ledger feed, identified by {@code shard} and {@code position}. */
public record LedgerEvent(
    int shard,
    @JsonPropertyDescription("Counts from 0 on each shard. Only a restore leaves a gap.")
        long position,
    long timeMillis,
    EventType type,
    WalletId wallet,
    @JsonPropertyDescription("An overspend above 2^53 - 1 is shown as that value.") long amount,
    @JsonPropertyDescription("The wallet credited by a payment, refund, compensation or transfer.")
        @Nullable WalletId recipient,
    @JsonPropertyDescription(
            "The external reference, allowance id, payment id, key version, device name or profile, according to the type. Empty for a status change after fraud.")
        String reference,
    @JsonPropertyDescription("For a payment, an overspend or a double spend.")
        @Nullable SignedPayment signedPayment,
    @JsonPropertyDescription("For an allowance.") @Nullable Allowance allowance,
    @JsonPropertyDescription("For a refund that has an id.") @Nullable RefundDetails refund,
    @JsonPropertyDescription("For an event that the bank caused, from release 0.8.0 on.")
        @Nullable BankInstruction instruction,
    @JsonPropertyDescription("The status that a status change has set.")
        @Nullable AccountStatus status,
    @JsonPropertyDescription("serial_conflict or overspend, if it caused a status change.")
        @Nullable Outcome fraud,
    @JsonPropertyDescription("The wallet that an overspend or double spend did not pay.")
        @Nullable WalletId unpaidPayee,
    @JsonPropertyDescription("The external reference of wallet, with references=true.")
        @Nullable String walletReference,
    @JsonPropertyDescription("That of recipient or unpaid_payee, with references=true.")
        @Nullable String recipientReference) {
  @JsonCreator
  public LedgerEvent {}

  /** Creates an event with the fields of release 0.7.0. */
  public LedgerEvent(
      int shard,
      long position,
      long timeMillis,
      EventType type,
      WalletId wallet,
      long amount,
      @Nullable WalletId recipient,
      String reference,
      @Nullable SignedPayment signedPayment,
      @Nullable Allowance allowance,
      @Nullable RefundDetails refund) {
    this(
        shard,
        position,
        timeMillis,
        type,
        wallet,
        amount,
        recipient,
        reference,
        signedPayment,
        allowance,
        refund,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** Returns the event with its wallets' references, which {@code references} may lack. */
  public LedgerEvent withReferences(Map<WalletId, String> references) {
    return new LedgerEvent(
        shard,
        position,
        timeMillis,
        type,
        wallet,
        amount,
        recipient,
        reference,
        signedPayment,
        allowance,
        refund,
        instruction,
        status,
        fraud,
        unpaidPayee,
        references.get(wallet),
        references.get(recipient == null ? unpaidPayee : recipient));
  }

  /** Returns the external reference of a refund that the bank started, and otherwise null. */
  public @Nullable String findChargebackReference() {
    return instruction == null ? null : instruction.chargebackReference();
  }

  /** Returns what this event added to the balance of {@code subject}; negative for a debit. */
  public long computeBalanceChange(WalletId subject) {
    return (subject.equals(wallet) ? type.balanceSign * amount : 0)
        + (subject.equals(recipient) ? amount : 0);
  }

  /** Returns what this event added to the escrow of {@code subject}; negative for a debit. */
  public long computeEscrowChange(WalletId subject) {
    return subject.equals(wallet) ? type.escrowSign * amount : 0;
  }

  /** Returns the other wallet of an event that involves {@code subject}, if it has two. */
  public @Nullable WalletId findCounterparty(WalletId subject) {
    return subject.equals(wallet) ? recipient : wallet;
  }
}
