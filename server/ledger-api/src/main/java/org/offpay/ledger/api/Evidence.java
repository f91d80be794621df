package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Outcome;

/**
 * Signed proof that a payer broke the terms of an allowance.
 *
 * @param outcome {@code SERIAL_CONFLICT} or {@code OVERSPEND}
 * @param rejectedPayment the signed payment that got that outcome
 * @param recordedPayment for a conflict, the other signed payment with the same serial. The proof
 *     of an overspend is completed by the allowance's settled payments.
 */
public record Evidence(
    Outcome outcome,
    long timeMillis,
    AllowanceTerms allowance,
    byte[] rejectedPayment,
    byte @Nullable [] recordedPayment) {}
