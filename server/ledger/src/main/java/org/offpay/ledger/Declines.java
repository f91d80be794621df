package org.offpay.ledger;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.command.RecordDecline;
import org.offpay.ledger.api.query.ListDeclines;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** The settled payments that devices have declined, each until it is refunded in full. */
record Declines(RowStore rows, Wallets wallets, Devices devices) {
  long recordDecline(RecordDecline command) {
    devices.getByName(command.wallet(), command.deviceName());
    long refundDue = computeRefundDue(command);
    if (refundDue > 0) {
      rows.put(createKey(command.wallet(), command.paymentId()), Cbor.encode(command));
    }
    return refundDue;
  }

  ListDeclines.Result listDeclines(ListDeclines query) {
    wallets.getProfile(query.wallet());
    long wallet = query.wallet().value();
    return new ListDeclines.Result(
        Rows.list(
            rows,
            Table.DECLINE.createKey(wallet),
            Table.DECLINE.createKey(wallet + 1),
            query.limit(),
            (key, value) -> {
              RecordDecline decline = Cbor.decode(value, RecordDecline.class);
              return new ListDeclines.Entry(decline, computeRefundDue(decline));
            }));
  }

  /** Writes nothing if there is no such row, as in every entry format before 5. */
  static void deleteDecline(RowStore rows, WalletId wallet, byte[] paymentId) {
    byte[] key = createKey(wallet, paymentId);
    if (rows.get(key) != null) {
      rows.delete(key);
    }
  }

  private long computeRefundDue(RecordDecline decline) {
    byte[] key = Table.REFUND_TOTAL.createKey(decline.paymentId());
    return Math.max(0, CappedTotal.read(rows, key, decline.paymentAmount()).getRemaining());
  }

  private static byte[] createKey(WalletId wallet, byte[] paymentId) {
    return Table.DECLINE.createKey(paymentId, wallet.value());
  }
}
