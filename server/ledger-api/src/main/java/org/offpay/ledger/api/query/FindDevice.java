package org.offpay.ledger.api.query;

import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Reads the device, possibly revoked, that has {@code publicKey}, or fails with {@code NOT_FOUND}.
 */
public record FindDevice(WalletId wallet, byte[] publicKey) implements Query<DeviceRecord> {
  public FindDevice {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
  }
}
