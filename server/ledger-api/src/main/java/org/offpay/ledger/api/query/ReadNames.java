package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;

/**
 * Reads the display names of {@code wallets}, and the names of the devices of {@code deviceOwner}.
 */
public record ReadNames(long[] wallets, WalletId deviceOwner, List<byte[]> deviceIds)
    implements ScanQuery<ReadNames.Result> {
  public ReadNames {
    Limits.requireRange(
        "the length of wallets",
        Limits.requirePresent("wallets", wallets).length,
        0,
        Limits.MAX_PAGE_SIZE);
    Limits.requirePresent("device_owner", deviceOwner);
    Limits.requireRange(
        "the length of device_ids",
        Limits.requirePresent("device_ids", deviceIds).size(),
        0,
        Limits.MAX_PAGE_SIZE);
    deviceIds.forEach(id -> Limits.requireLength("device_id", id, DeviceId.LENGTH));
  }

  /** The names in the order of the query. That of an unknown wallet or device is empty. */
  public record Result(List<String> walletNames, List<String> deviceNames) {}
}
