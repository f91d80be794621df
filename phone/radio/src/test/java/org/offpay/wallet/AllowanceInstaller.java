package org.offpay.wallet;

import org.offpay.protocol.SignedAllowance;

/** Loads a wallet without a gateway. */
public final class AllowanceInstaller {
  private AllowanceInstaller() {}

  public static void installAllowance(Device device, SignedAllowance allowance) {
    device.updateStore(rows -> new StoredAccount(device, rows).storeIssuedAllowance(allowance));
  }
}
