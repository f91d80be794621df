package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.WalletKey;

/** A new device of a wallet. One without {@code publicKey} gets its key when it enrols. */
public record DeviceRegistration(
    @JsonPropertyDescription("Unique within the wallet for ever, and the idempotency key.")
        String name,
    boolean mayRefund,
    @Nullable WalletKey publicKey) {
  public DeviceRegistration {
    Validation.checkDeviceName("name", name);
    Validation.checkKey("public_key", publicKey);
  }
}
