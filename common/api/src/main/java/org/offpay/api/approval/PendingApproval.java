package org.offpay.api.approval;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.bank.Transaction;
import org.offpay.api.history.BankInstruction;
import org.offpay.protocol.WalletId;

/** A transaction that got {@code approval_required}, and has no answer yet. */
public record PendingApproval(
    WalletId wallet,
    String externalReference,
    Transaction.TransactionType type,
    long amount,
    @JsonPropertyDescription("Of a transfer or chargeback.") @Nullable WalletId recipient,
    @JsonPropertyDescription(
            "It has an approver if the transaction is approved, but open after a restore.")
        BankInstruction instruction,
    long requestedAtMillis) {}
