package org.offpay.ledger.api.feed;

/**
 * What the record of a {@code RefundById} adds to {@link FeedEvent.Refunded}: its id, its signer
 * and its sale.
 */
public record RefundOrigin(
    byte[] refundId, byte[] deviceId, long serial, byte[] requestId, long createdAtMillis) {}
