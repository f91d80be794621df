package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.wallet.Schema.SentReply;
import org.offpay.wallet.store.StoreTransaction;

/** A reply that can be sent again to the holder of {@code payeeKey} without paying twice. */
public record UnacknowledgedReply(WalletKey payeeKey, PaymentReply reply) {
  static List<UnacknowledgedReply> listReplies(
      Device device, StoreTransaction rows, Duration maxAge) {
    long minTimeMillis =
        new BankClock(device.clock(), rows).estimateTimeMillis() - maxAge.toMillis();
    List<UnacknowledgedReply> replies = new ArrayList<>();
    for (SentReply sent : Schema.UNACKNOWLEDGED_REPLIES.scanAll(rows).collect(toList())) {
      new PaymentHistory(rows)
          .findByRequest(sent.reply().getRequestId())
          .filter(record -> !record.isDeclined() && record.state() != PaymentState.REJECTED)
          .filter(record -> record.getPayment().createdAtMillis() >= minTimeMillis)
          .ifPresent(record -> replies.add(new UnacknowledgedReply(sent.payeeKey(), sent.reply())));
    }
    return replies;
  }
}
