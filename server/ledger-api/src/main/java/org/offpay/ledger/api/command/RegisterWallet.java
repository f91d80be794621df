package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Assigns a wallet id to {@code externalReference} on its directory shard, and creates the wallet
 * if that shard is also its home. If the returned id has another home shard, the caller sends
 * {@link CreateWallet} there, also when {@code repeated} is true.
 *
 * @param homeShard the home of a new wallet; ignored if the reference is already registered
 */
public record RegisterWallet(
    String externalReference, int homeShard, String displayName, byte @Nullable [] publicKey)
    implements Command<RegisterWallet.Result> {
  public RegisterWallet {
    Limits.requireText("external_reference", externalReference);
    Limits.requireShard("home_shard", homeShard);
    if (!Limits.requirePresent("display_name", displayName).isEmpty()) {
      Limits.requireText("display_name", displayName);
    }
    if (publicKey != null) {
      Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
    }
  }

  /** The wallet of the reference, and whether it was registered before. */
  public record Result(WalletId wallet, boolean repeated) {}
}
