package org.offpay.ledger.api.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;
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
  /** The rest of a wallet's 48-bit number is its directory shard, which makes the id unique. */
  public static final int HASH_BITS = 38;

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

  /**
   * The hash is part of the stored format: a registration is found only on the shard that it
   * selects.
   */
  public static int selectShard(String externalReference, int shardCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(externalReference.getBytes(UTF_8));
    return (int) (checksum.getValue() % shardCount);
  }

  /** Returns the shard that holds the registration of {@code wallet}. */
  public static int getDirectoryShard(WalletId wallet) {
    return (int) (wallet.value() >>> HASH_BITS) & (Limits.MAX_SHARD_COUNT - 1);
  }

  /** Returns this registration with the home shard that it has under {@code shardCount}. */
  public RegisterWallet withShardCount(int shardCount) {
    return new RegisterWallet(
        externalReference, selectShard(externalReference, shardCount), displayName, publicKey);
  }

  /** The wallet of the reference, and whether it was registered before. */
  public record Result(WalletId wallet, boolean repeated) {}
}
