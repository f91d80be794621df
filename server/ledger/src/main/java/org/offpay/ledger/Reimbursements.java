package org.offpay.ledger;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** Online transfers that refer to a payment: refunds and compensation. */
final class Reimbursements {
  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;
  private final Transfers transfers;
  private final Feed feed;

  Reimbursements(RowStore rows, ShardClock clock, Wallets wallets, Transfers transfers, Feed feed) {
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.transfers = transfers;
    this.feed = feed;
  }

  Refund.Result refund(Refund command) {
    long amount = command.amount();
    long timeMillis = clock.getTimeMillis();
    CappedTotal refunds =
        CappedTotal.read(
            rows, Table.REFUND_TOTAL.createKey(command.paymentId()), command.paymentAmount());
    refunds.requireRemaining(amount, "refunds of this payment");
    moveMoney(
        new FeedEvent.Refunded(
            timeMillis, command.wallet(), amount, command.payer(), command.paymentId()),
        command.payer());
    return new Refund.Result(refunds.add(amount), timeMillis);
  }

  Compensate.Result compensate(Compensate command) {
    byte[] key = Table.COMPENSATION.createKey(command.paymentId());
    Compensate.Result stored = Rows.read(rows, key, Compensate.Result.class);
    if (stored != null) {
      return new Compensate.Result(stored.amount(), stored.timeMillis(), true);
    }
    CappedTotal byAllowance =
        CappedTotal.read(
            rows,
            Table.ALLOWANCE_COMPENSATION_TOTAL.createKey(command.allowanceId()),
            command.allowanceCap());
    CappedTotal byPayee =
        CappedTotal.read(
            rows,
            Table.PAYEE_COMPENSATION_TOTAL.createKey(command.payee().value()),
            command.payeeCap());
    byAllowance.requireRemaining(1, "compensations for this allowance");
    byPayee.requireRemaining(1, "compensations of this payee");
    long amount =
        Math.min(command.amount(), Math.min(byAllowance.getRemaining(), byPayee.getRemaining()));
    long timeMillis = clock.getTimeMillis();
    moveMoney(
        new FeedEvent.Compensated(
            timeMillis, command.wallet(), amount, command.payee(), command.paymentId()),
        command.payee());
    byAllowance.add(amount);
    byPayee.add(amount);
    Compensate.Result result = new Compensate.Result(amount, timeMillis, false);
    rows.put(key, Cbor.encode(result));
    return result;
  }

  /** Refuses before its first write, so a caller writes its own rows afterwards. */
  private void moveMoney(FeedEvent event, WalletId recipient) {
    wallets.getUnfrozenProfile(event.wallet());
    if (!transfers.canReach(recipient.value())) {
      throw new RefusalException(
          RefusalCode.UNKNOWN_WALLET, "the shard of wallet " + recipient + " does not exist");
    }
    wallets.updateAccount(event.wallet(), account -> account.debit(event.amount()));
    transfers.addCredit(recipient.value(), event.amount());
    feed.append(event, recipient);
  }
}
