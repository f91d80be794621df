package org.offpay.ledger.api.command;

import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Locks out a device. An unknown name is refused and reserved, so that no delayed {@link AddDevice}
 * takes it.
 */
public record RevokeDevice(WalletId wallet, String name) implements Command<DeviceRecord> {
  public RevokeDevice {
    Limits.requirePresent("wallet", wallet);
    Limits.requireText("name", name);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
