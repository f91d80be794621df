package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.protocol.WalletId;

/**
 * Redeems an enrolment code that the gateway has authenticated. The shard checks the expiry, so a
 * delayed attempt cannot succeed after a refusal.
 *
 * @param keyVersion the version of the primary key, which must be absent; ignored for a device
 * @param deviceName null for the primary key
 */
public record EnrolKey(
    WalletId wallet,
    int keyVersion,
    @Nullable String deviceName,
    byte[] publicKey,
    long expiresAtMillis)
    implements Command<EnrolKey.Result> {
  public EnrolKey {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }

  /** The wallet, and the device unless the key is the primary one. */
  public record Result(WalletProfile profile, @Nullable DeviceRecord device) {}
}
