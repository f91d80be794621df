package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Outcome;

/**
 * What gave a wallet its status: fraud, or a request of the bank.
 *
 * @param fraud {@code SERIAL_CONFLICT} or {@code OVERSPEND}; null for a request
 * @param externalReference the request's; null for fraud
 */
public record StatusCause(
    WalletStatus status,
    long timeMillis,
    @Nullable Outcome fraud,
    @Nullable String externalReference) {}
