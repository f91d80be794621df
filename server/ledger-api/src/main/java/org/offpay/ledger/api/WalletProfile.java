package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;

/**
 * A wallet's identity.
 *
 * @param publicKey the key that signs its requests; null until a phone enrols
 * @param keyVersion the number of times that the key was replaced
 */
public record WalletProfile(
    String externalReference,
    String displayName,
    byte @Nullable [] publicKey,
    int keyVersion,
    WalletStatus status) {}
