package org.offpay.banking;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.history.BankInstruction;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.RefundDetails;
import org.offpay.api.wallet.RefundId;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedEvent.AllowanceIssued;
import org.offpay.ledger.api.feed.FeedEvent.Compensated;
import org.offpay.ledger.api.feed.FeedEvent.Deposited;
import org.offpay.ledger.api.feed.FeedEvent.EscrowReleased;
import org.offpay.ledger.api.feed.FeedEvent.PaymentDecided;
import org.offpay.ledger.api.feed.FeedEvent.Refunded;
import org.offpay.ledger.api.feed.FeedEvent.Withdrawn;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.encoding.ByteText;

/** Converts one archive record to its form in the API. */
record EventConversion(
    int shard,
    long position,
    FeedEvent event,
    @Nullable RefundOrigin refundOrigin,
    @Nullable EventNote note) {
  static LedgerEvent convertRecord(int shard, FeedRecord record) {
    return new EventConversion(
            shard,
            record.position(),
            record.decode(),
            FeedCodec.findRefundOrigin(record.bytes()),
            FeedCodec.findNote(record.bytes()))
        .convertEvent();
  }

  private LedgerEvent convertEvent() {
    if (event instanceof PaymentDecided payment) {
      boolean isSettled = payment.decision().outcome() == Outcome.SETTLED;
      return createEvent(
          isSettled ? EventType.PAYMENT : EventType.OVERSPEND,
          isSettled ? payment.payee() : null,
          PaymentId.compute(payment.signedPayment(), 0).toString(),
          SignedPayment.decode(payment.signedPayment()),
          null);
    }
    if (event instanceof AllowanceIssued issue) {
      Allowance allowance = AllowanceService.toAllowance(issue.terms());
      return createEvent(EventType.ALLOWANCE, null, allowance.id().toString(), null, allowance);
    }
    if (event instanceof Deposited deposit) {
      return createEvent(EventType.DEPOSIT, null, deposit.externalReference());
    }
    if (event instanceof Withdrawn withdrawal) {
      return createEvent(EventType.WITHDRAWAL, null, withdrawal.externalReference());
    }
    if (event instanceof EscrowReleased release) {
      return createEvent(EventType.ESCROW_RELEASE, null, ByteText.encodeHex(release.allowanceId()));
    }
    if (event instanceof Refunded refund) {
      return createEvent(
          EventType.REFUND, refund.recipient(), ByteText.encodeHex(refund.paymentId()));
    }
    if (event instanceof FeedEvent.Transferred transfer) {
      return createEvent(EventType.TRANSFER, transfer.recipient(), transfer.externalReference());
    }
    if (event instanceof FeedEvent.Registered registration) {
      return createEvent(EventType.REGISTRATION, null, registration.externalReference());
    }
    if (event instanceof FeedEvent.StatusChanged change) {
      return createEvent(
          EventType.STATUS_CHANGE,
          null,
          requireNonNullElse(change.cause().externalReference(), ""));
    }
    if (event instanceof FeedEvent.KeyChanged change) {
      return createEvent(EventType.KEY_CHANGE, null, Integer.toString(change.keyVersion()));
    }
    if (event instanceof FeedEvent.DeviceChanged change) {
      return createEvent(
          change.isRevoked() ? EventType.DEVICE_REVOCATION : EventType.DEVICE_ADDITION,
          null,
          change.name());
    }
    if (event instanceof FeedEvent.Amended change) {
      return createEvent(EventType.valueOf(change.change().name()), null, change.value());
    }
    if (event instanceof FeedEvent.DoubleSpent conflict) {
      return createEvent(
          EventType.DOUBLE_SPEND,
          null,
          PaymentId.compute(conflict.signedPayment(), 0).toString(),
          SignedPayment.decode(conflict.signedPayment()),
          null);
    }
    Compensated compensation = (Compensated) event;
    return createEvent(
        EventType.COMPENSATION,
        compensation.recipient(),
        ByteText.encodeHex(compensation.paymentId()));
  }

  private LedgerEvent createEvent(EventType type, @Nullable WalletId recipient, String reference) {
    return createEvent(type, recipient, reference, null, null);
  }

  private LedgerEvent createEvent(
      EventType type,
      @Nullable WalletId recipient,
      String reference,
      @Nullable SignedPayment payment,
      @Nullable Allowance allowance) {
    StatusCause cause = event instanceof FeedEvent.StatusChanged change ? change.cause() : null;
    return new LedgerEvent(
        shard,
        position,
        event.timeMillis(),
        type,
        event.wallet(),
        Validation.clampInteger(event.amount()),
        recipient,
        reference,
        payment,
        allowance,
        refundOrigin == null ? null : describeRefund(refundOrigin),
        note == null ? null : describeNote(note),
        cause == null ? null : AccountStatus.valueOf(cause.status().name()),
        cause == null ? null : cause.fraud(),
        payment == null || recipient != null ? null : payment.payment().payee().wallet(),
        null,
        null);
  }

  static BankInstruction describeNote(EventNote note) {
    String reason = note.attribution().reason();
    return new BankInstruction(
        note.attribution().actor(),
        reason.isEmpty() ? null : reason,
        note.narrative().isEmpty() ? null : note.narrative(),
        note.chargebackReference(),
        note.attribution().approver().isEmpty() ? null : note.attribution().approver());
  }

  private static RefundDetails describeRefund(RefundOrigin origin) {
    return new RefundDetails(
        new RefundId(origin.refundId()),
        new DeviceId(origin.deviceId()),
        origin.serial(),
        new RequestId(origin.requestId()),
        Validation.clampInteger(origin.createdAtMillis()));
  }
}
