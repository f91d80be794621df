package org.offpay.ledger;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.Stream;
import org.offpay.ledger.api.BigEndian;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;

/**
 * Names the posting lists of devices, which exist from entry format 5 on. A key is negative, unlike
 * a wallet id. It is a hash, so a reader must still match each record.
 */
final class DevicePostings {
  private DevicePostings() {}

  /** {@code idField} starts with a device id. The hash is part of the stored format. */
  static long computeKey(long wallet, long idField) {
    long device = idField >>> ((Long.BYTES - DeviceId.LENGTH) * Byte.SIZE);
    return (HashCommon.murmurHash3(wallet) ^ device) | Long.MIN_VALUE;
  }

  static long computeKey(long wallet, byte[] id) {
    return computeKey(wallet, BigEndian.getLong(Arrays.copyOf(id, Long.BYTES), 0));
  }

  /**
   * Returns the key of the wallet's account events. A device's id leaves the second bit unchanged.
   */
  static long computeAccountKey(WalletId wallet) {
    return computeKey(wallet.value(), 0L) ^ (1L << (Long.SIZE - 2));
  }

  /** Returns the keys of the devices whose statements show a refund or a compensation. */
  static long[] listTransferKeys(byte[] record) {
    FeedEvent event = FeedCodec.decode(record);
    if (event instanceof FeedEvent.Compensated payout) {
      return new long[] {
        computeKey(
            payout.recipient().value(),
            BigEndian.getLong(record, FeedCodec.CLAIM_REQUEST_ID_OFFSET))
      };
    }
    RefundOrigin origin = FeedCodec.findRefundOrigin(record);
    return origin == null
        ? new long[0]
        : Stream.of(origin.deviceId(), origin.requestId())
            .mapToLong(id -> computeKey(event.wallet().value(), id))
            .distinct()
            .toArray();
  }
}
