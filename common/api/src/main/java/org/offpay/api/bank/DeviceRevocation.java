package org.offpay.api.bank;

import org.offpay.api.Validation;

/** Locks out one device for good. The payments that it accepted still settle. */
public record DeviceRevocation(String name) {
  public DeviceRevocation {
    Validation.checkDeviceName("name", name);
  }
}
