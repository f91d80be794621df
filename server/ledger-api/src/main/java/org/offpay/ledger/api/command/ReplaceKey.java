package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.protocol.WalletId;

/**
 * Sets a wallet's key and increments its key version. Issued allowances keep their own keys.
 *
 * @param publicKey null to remove the key, which locks out a lost phone
 */
public record ReplaceKey(WalletId wallet, int expectedKeyVersion, byte @Nullable [] publicKey)
    implements Command<WalletProfile> {
  /** Precedes the remedy in the message of a stored refusal. */
  public static final String FINAL_REFUSAL_INFIX = "; this refusal is final, so ";

  public ReplaceKey {
    Limits.requirePresent("wallet", wallet);
    if (publicKey != null) {
      Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
    }
  }
}
