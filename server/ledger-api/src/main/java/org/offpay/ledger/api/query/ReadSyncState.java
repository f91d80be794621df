package org.offpay.ledger.api.query;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.protocol.WalletId;

/** Reads on a wallet's home shard all that tells a phone whether it is up to date. */
public record ReadSyncState(WalletId wallet, byte[] publicKey)
    implements Query<ReadSyncState.Result> {
  public ReadSyncState {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
  }

  /** The use of an unreleased allowance. */
  public record Usage(long firstSerial, long unspent, int decidedCount) {}

  /**
   * The wallet as the holder of {@code publicKey} needs it.
   *
   * @param device the added device with that key, possibly revoked
   * @param transferTotal changes with each credit from another wallet that reaches this shard, each
   *     refund or claim that the wallet pays, and each release of an allowance; -1 until the shard
   *     has log entry format 4
   */
  public record Result(
      WalletProfile profile,
      @Nullable DeviceRecord device,
      List<Usage> allowances,
      long transferTotal,
      int shardCount,
      long timeMillis,
      boolean blocksSales) {}
}
