package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.protocol.WalletId;

/** Lists a payer's retained decisions for a range of serials, in order of serial. */
public record ListPayments(WalletId payer, long firstSerial, int serialCount)
    implements ScanQuery<ListPayments.Result> {
  public ListPayments {
    Limits.requirePresent("payer", payer);
    Limits.requireRange("serial", firstSerial, 0, Long.MAX_VALUE - Limits.MAX_SERIAL_COUNT);
    Limits.requireRange("serial_count", serialCount, 1, Limits.MAX_SERIAL_COUNT);
  }

  /** Records that each decode to a {@code PaymentDecided}. */
  public record Result(List<FeedRecord> records) {}
}
