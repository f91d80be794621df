package org.offpay.ledger.api.query;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;

/**
 * A {@link ReadStatement} with filters and a direction. Both ranges exclude their end.
 *
 * @param deviceId if present, selects the payments that this device received, their refunds and its
 *     refunds. A page may then be empty before the range is exhausted.
 * @param paymentIdPrefix if present, selects in the same way the payments whose hexadecimal id
 *     starts with it, their refunds and their compensations
 */
public record ScanStatement(
    WalletId wallet,
    long fromPosition,
    long toPosition,
    long fromMillis,
    long toMillis,
    byte @Nullable [] deviceId,
    @Nullable String paymentIdPrefix,
    boolean newestFirst,
    int limit)
    implements ScanQuery<ScanStatement.Result> {
  public ScanStatement {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePageSize(limit);
    if (deviceId != null) {
      Limits.requireLength("device_id", deviceId, DeviceId.LENGTH);
    }
  }

  /**
   * A page and the retained positions that lie in both ranges. With {@code newestFirst}, the page's
   * {@code nextPosition} is the next {@code toPosition}.
   */
  public record Result(FeedPage page, long fromPosition, long toPosition) {}
}
