package org.offpay.ledger.api.query;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.protocol.WalletId;

/** The {@link ReadSyncState} of release 0.7.0, whose gateways refuse a longer result. */
public record ReadLegacySyncState(WalletId wallet, byte[] publicKey)
    implements Query<ReadLegacySyncState.Result> {
  public ReadLegacySyncState {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
  }

  /** The first components of {@link ReadSyncState.Result}. */
  public record Result(
      WalletProfile profile,
      @Nullable DeviceRecord device,
      List<ReadSyncState.Usage> allowances,
      long transferTotal,
      int shardCount,
      long timeMillis) {}
}
