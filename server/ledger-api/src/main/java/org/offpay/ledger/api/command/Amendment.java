package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.WalletId;

/**
 * A change of a wallet's settings, as its sender gave it. A null field stays unchanged.
 *
 * @param appliedAtMillis the time of its first answer if a restore has lost it, and otherwise 0
 */
public record Amendment(
    String externalReference,
    @Nullable String displayName,
    @Nullable String limitProfile,
    @Nullable Boolean blocksSales,
    boolean closes,
    long appliedAtMillis) {
  public Amendment {
    Limits.requireText("external_reference", externalReference);
    if (displayName != null) {
      Limits.requireText("display_name", displayName);
    }
    if (limitProfile != null) {
      Limits.requireText("limit_profile", limitProfile);
    }
  }

  public OpenWrite describeWrite(@Nullable WalletId wallet, @Nullable String walletReference) {
    return new OpenWrite(
        OpenWriteType.AMENDMENT, wallet, walletReference, externalReference, 0, Cbor.encode(this));
  }
}
