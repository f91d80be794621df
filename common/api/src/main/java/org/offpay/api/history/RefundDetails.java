package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.api.wallet.RefundId;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.RequestId;

/** A refund's id and device, and the sale that it belongs to. */
public record RefundDetails(
    RefundId refundId,
    @JsonPropertyDescription("The device that signed the refund; zeros for a chargeback.")
        DeviceId deviceId,
    long serial,
    RequestId requestId,
    long createdAtMillis) {}
