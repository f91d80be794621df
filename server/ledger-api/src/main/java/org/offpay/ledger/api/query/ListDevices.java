package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Lists a wallet's devices in order of name, starting at {@code fromName}, which may be empty. */
public record ListDevices(WalletId wallet, String fromName, int limit)
    implements Query<ListDevices.Result> {
  public ListDevices {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("from_name", fromName);
    Limits.requirePageSize(limit);
  }

  /** Includes revoked devices. */
  public record Result(List<DeviceRecord> devices) {}
}
