package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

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
    WalletStatus status) {
  /** Returns the external reference that {@code wallet} has once it is erased. */
  public static String formatErasedReference(WalletId wallet) {
    return "erased:" + wallet;
  }
}
