package org.offpay.ledger;

import java.util.function.Supplier;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.CloseCompensation;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.query.CheckClaim;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/** Online transfers that refer to a payment: refunds and compensation. */
final class Reimbursements {
  private final RowStore rows;
  private final ShardClock clock;
  private final Wallets wallets;
  private final Transfers transfers;
  private final Feed feed;
  private final OpenWrites openWrites;

  Reimbursements(
      RowStore rows,
      ShardClock clock,
      Wallets wallets,
      Transfers transfers,
      Feed feed,
      OpenWrites openWrites) {
    this.openWrites = openWrites;
    this.rows = rows;
    this.clock = clock;
    this.wallets = wallets;
    this.transfers = transfers;
    this.feed = feed;
  }

  Refund.Result refund(Refund command) {
    FeedEvent.Refunded event =
        new FeedEvent.Refunded(
            clock.getTimeMillis(),
            command.wallet(),
            command.amount(),
            command.payer(),
            command.paymentId());
    return refund(event, FeedCodec.encode(event), command.paymentAmount());
  }

  /** Executes {@code event}, whose encoding is {@code record}. */
  Refund.Result refund(FeedEvent.Refunded event, byte[] record, long paymentAmount) {
    return countRefund(event, paymentAmount, () -> moveMoney(event, record, event.recipient()));
  }

  /** As {@link #refund}, but even from a frozen wallet: the bank freezes a suspect payee first. */
  void chargeBack(FeedEvent.Refunded event, byte[] record, long paymentAmount) {
    requireReachable(event.recipient());
    countRefund(event, paymentAmount, () -> transferFunds(event, record, event.recipient()));
  }

  private Refund.Result countRefund(
      FeedEvent.Refunded event, long paymentAmount, Runnable movement) {
    CappedTotal refunds =
        CappedTotal.read(rows, Table.REFUND_TOTAL.createKey(event.paymentId()), paymentAmount);
    refunds.requireRemaining(event.amount(), "refunds of this payment");
    movement.run();
    if (event.amount() == refunds.getRemaining()) {
      Declines.deleteDecline(rows, event.wallet(), event.paymentId());
    }
    return new Refund.Result(refunds.add(event.amount()), event.timeMillis());
  }

  /** A refusal binds one claim, so a payee can claim again once the guarantee wallet is funded. */
  Done checkClaim(CheckClaim claim) {
    AnswerRow.ofDigest(rows, Table.REFUSED_CLAIM, claim).replayAnswer(claim);
    openWrites.requireNotCancelled(describeWrite(claim), claim);
    return new Done();
  }

  Compensate.Result refuseClaim(RecordRefusal.OfClaim command) {
    CheckClaim claim = new CheckClaim(command.paymentId(), command.reference());
    return decideClaimOnce(
        claim,
        () -> {
          if (openWrites.isDeferred(describeWrite(claim), command.refusal().code())) {
            throw OpenWrites.createAnswer(command.refusal());
          }
          return AnswerRow.ofDigest(rows, Table.REFUSED_CLAIM, claim)
              .storeAnswer(command, command.refusal());
        });
  }

  Compensate.Result compensate(Compensate payout, String reference) {
    return decideClaimOnce(
        new CheckClaim(payout.paymentId(), reference), () -> payCompensation(payout));
  }

  long closeCompensation(CloseCompensation command) {
    rows.put(Table.CLOSED_COMPENSATION.createKey(command.paymentId()), Table.NO_VALUE);
    openWrites.removeWrite(describeWrite(new CheckClaim(command.paymentId(), "")));
    Compensate.Result paid =
        Rows.read(rows, Table.COMPENSATION.createKey(command.paymentId()), Compensate.Result.class);
    return paid == null ? 0 : paid.amount();
  }

  boolean isCompensationClosed(byte[] paymentId) {
    return rows.get(Table.CLOSED_COMPENSATION.createKey(paymentId)) != null;
  }

  private Compensate.Result decideClaimOnce(
      CheckClaim claim, Supplier<Compensate.Result> decision) {
    checkClaim(claim);
    byte[] key = Table.COMPENSATION.createKey(claim.paymentId());
    Compensate.Result stored = Rows.read(rows, key, Compensate.Result.class);
    if (stored != null) {
      return new Compensate.Result(stored.amount(), stored.timeMillis(), true);
    }
    if (isCompensationClosed(claim.paymentId())) {
      throw new RefusalException(
          RefusalCode.PAYMENT_NOT_ELIGIBLE,
          "payment " + new PaymentId(claim.paymentId()) + " has a receipt, and is paid as a claim");
    }
    Compensate.Result result = openWrites.runRequest(describeWrite(claim), claim, decision);
    rows.put(key, Cbor.encode(result));
    return result;
  }

  /** Returns a write with the id of the claim's, whose details the gateway adds. */
  private static OpenWrite describeWrite(CheckClaim claim) {
    return OpenWrite.ofCompensation(new PaymentId(claim.paymentId()), 0, Table.NO_VALUE);
  }

  private Compensate.Result payCompensation(Compensate command) {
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
    FeedEvent event =
        new FeedEvent.Compensated(
            timeMillis, command.wallet(), amount, command.payee(), command.paymentId());
    moveMoney(event, FeedCodec.encode(event), command.payee());
    byAllowance.add(amount);
    byPayee.add(amount);
    return new Compensate.Result(amount, timeMillis, false);
  }

  /** Refuses before its first write, so a caller writes its own rows afterwards. */
  void moveMoney(FeedEvent event, byte[] record, WalletId recipient) {

    wallets.getUnfrozenProfile(event.wallet());
    requireReachable(recipient);
    transferFunds(event, record, recipient);
  }

  void requireReachable(WalletId recipient) {
    if (!transfers.canReach(recipient.value())) {
      throw new RefusalException(
          RefusalCode.UNKNOWN_WALLET, "the shard of wallet " + recipient + " does not exist");
    }
  }

  /** Debits even a frozen wallet. The caller has checked that {@code recipient} is reachable. */
  void transferFunds(FeedEvent event, byte[] record, WalletId recipient) {
    wallets.updateAccount(event.wallet(), account -> account.debit(event.amount()));
    transfers.countTransfer(event.wallet(), event.amount());
    transfers.addCredit(recipient.value(), event.amount());
    feed.appendTransfer(record, event.wallet(), recipient);
  }
}
