package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DeviceId;

/** A device beside the wallet's primary key. It receives payments, and cannot load or spend. */
public record WalletDevice(
    String name,
    @JsonPropertyDescription("Absent until the device has a key.") @Nullable DeviceId deviceId,
    boolean mayRefund,
    DeviceStatus status) {

  /** The stages of a device, in order. */
  public enum DeviceStatus {
    AWAITING_ENROLMENT,
    ACTIVE,
    REVOKED
  }
}
