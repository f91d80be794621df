package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Adds a device to a wallet, once per {@code name}. Without {@code publicKey} it awaits {@link
 * EnrolKey}.
 */
public record AddDevice(
    WalletId wallet, String name, boolean mayRefund, byte @Nullable [] publicKey)
    implements Command<DeviceRecord> {
  public AddDevice {
    Limits.requirePresent("wallet", wallet);
    Limits.requireText("name", name);
    if (publicKey != null) {
      Limits.requireLength("public_key", publicKey, Limits.PUBLIC_KEY_LENGTH);
    }
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
