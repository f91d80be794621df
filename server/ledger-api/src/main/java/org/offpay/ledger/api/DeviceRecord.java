package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;

/**
 * A device beside a wallet's primary key.
 *
 * @param publicKey null until it enrols
 * @param registeredWithKey whether its registration held the key
 */
public record DeviceRecord(
    String name,
    boolean mayRefund,
    byte @Nullable [] publicKey,
    boolean registeredWithKey,
    boolean revoked) {}
