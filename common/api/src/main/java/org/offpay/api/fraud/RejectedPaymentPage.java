package org.offpay.api.fraud;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.PaymentDetails;
import org.offpay.protocol.WalletId;

/**
 * Double spends and overspends in order of payer and serial. A page before the last may be empty.
 */
public record RejectedPaymentPage(
    List<PaymentDetails> payments,
    @JsonPropertyDescription("Absent on the last page.") @Nullable WalletId nextWallet,
    long nextSerial,
    @JsonPropertyDescription("With consistency=available, the shard that this page skipped.")
        @Nullable Integer unavailableShard) {}
