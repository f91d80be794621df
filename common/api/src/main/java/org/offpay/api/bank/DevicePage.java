package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.WalletDevice;

/** A wallet's devices in order of name. */
public record DevicePage(
    List<WalletDevice> devices,
    @JsonPropertyDescription("Absent on the last page.") @Nullable String nextName) {}
