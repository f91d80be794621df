package org.offpay.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.HoldRefund;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/**
 * Gives each refund id one answer, whichever of a wallet's keys sends it. A paid refund's answer is
 * kept for ever. A refusal costs its sender nothing, so each wallet's refusals are kept in a ring.
 */
final class RefundAnswers {
  static final int MAX_REFUSALS_PER_WALLET = 4096;

  /** Far longer than the validity of a signed attempt that could still be in flight. */
  static final long MIN_REFUSAL_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final RowStore rows;
  private final ShardFormat format;
  private final ShardClock clock;
  private final Devices devices;
  private final WalletKeys keys;
  private final Reimbursements reimbursements;
  private final OpenWrites openWrites;
  private final RestoreState restore;

  record RefusalSlot(byte[] refundId, long timeMillis) {}

  RefundAnswers(
      RowStore rows,
      ShardFormat format,
      ShardClock clock,
      Devices devices,
      WalletKeys keys,
      Reimbursements reimbursements,
      OpenWrites openWrites,
      RestoreState restore) {
    this.openWrites = openWrites;
    this.restore = restore;
    this.rows = rows;
    this.format = format;
    this.clock = clock;
    this.devices = devices;
    this.keys = keys;
    this.reimbursements = reimbursements;
  }

  Refund.Result refund(RefundById command) {
    return decideOnce(command, command.instruction(), () -> new Reply.Success(payRefund(command)));
  }

  Refund.Result refuse(RecordRefusal.OfRefundById command, boolean isRepeated) {
    return decideOnce(
        command,
        command.instruction(),
        () -> {
          deferRefusal(command, isRepeated);
          allocateRefusalSlot(command.instruction());
          return command.refusal();
        });
  }

  /**
   * The key may be a thief's, so it gets an id and a quota that no authorized refund depends on.
   */
  Refund.Result holdRefund(HoldRefund command) {
    RefundInstruction instruction = command.instruction();
    WalletId wallet = instruction.wallet();
    if (!restore.precedesRestore(instruction.serial())
        || !keys.hasLostRefundRight(wallet, instruction.signerKey())) {
      throw Devices.createRefundRefusal(wallet);
    }
    Refund.Result paid = getAnswerRow(instruction).replayAnswer(command);
    if (paid != null) {
      return paid;
    }
    DeviceRecord device = devices.findByKey(wallet, instruction.signerKey());
    Reply.Refusal cause =
        new Reply.Refusal(
            RefusalCode.PAYMENT_NOT_ELIGIBLE,
            "only %s reports this refund of payment %s"
                .formatted(
                    device == null ? "a replaced key" : "revoked device " + device.name(),
                    new PaymentId(instruction.paymentId())));
    OpenWrite held = describeHeldWrite(instruction);
    return openWrites.runAttempt(
        held,
        () -> {
          if (!openWrites.isHeld(held)
              && openWrites.findWrite(OpenWrite.ofRefund(instruction)) == null) {
            countOpenRefund(Table.HELD_REFUND_COUNT, wallet);
            openWrites.holdWrite(held, cause);
          }
          throw OpenWrites.createAnswer(cause);
        });
  }

  private AnswerRow getAnswerRow(RefundInstruction instruction) {
    return new AnswerRow(
        rows,
        Table.REFUND_ANSWER.createKey(instruction.refundId(), instruction.wallet().value()),
        Cbor.encode(
            List.of(
                instruction.payer(),
                instruction.serial(),
                instruction.paymentId(),
                instruction.amount())));
  }

  /** Stores the reply that {@code decision} returns. A refusal that it throws is not stored. */
  private Refund.Result decideOnce(
      Command<Refund.Result> command, RefundInstruction instruction, Supplier<Reply> decision) {
    AnswerRow answer = getAnswerRow(instruction);
    Refund.Result repeated = answer.replayAnswer(command);
    if (repeated != null) {
      return repeated;
    }
    OpenWrite write = OpenWrite.ofRefund(instruction);
    OpenWrite open = openWrites.findWrite(write);
    // The operator repeats an open refund as it was authorized when it was opened.
    if (open == null || !Arrays.equals(open.details(), write.details())) {
      devices.requireRefundRight(instruction.wallet(), instruction.signerKey());
      WalletRequests.requireUnexpired(instruction.expiresAtMillis(), clock);
    }
    openWrites.removeWrite(describeHeldWrite(instruction));
    return answer.storeAnswer(command, openWrites.runAttempt(write, decision));
  }

  /**
   * A refund under an allowance from after the restore repeats nothing. A new refund waits only for
   * a lost payment or wallet, and is held, because its sender may have given up on it.
   */
  private void deferRefusal(RecordRefusal.OfRefundById command, boolean isRepeated) {
    RefundInstruction instruction = command.instruction();
    OpenWrite write = OpenWrite.ofRefund(instruction);
    RefusalCode code = command.refusal().code();
    boolean isDeferred =
        openWrites.isDeferred(write, code) || (isRepeated && code != RefusalCode.LIMIT_EXCEEDED);
    if (!isDeferred || !restore.precedesRestore(instruction.serial())) {
      return;
    }
    if (openWrites.findWrite(write) == null) {
      boolean isNew = !isRepeated && format.isAtLeast(EntryFormat.V6);
      if (isNew && (code == RefusalCode.INSUFFICIENT_FUNDS || code == RefusalCode.WALLET_FROZEN)) {
        return;
      }
      countOpenRefund(Table.OPEN_REFUND_COUNT, instruction.wallet());
      if (isNew) {
        openWrites.holdWrite(write, command.refusal());
      }
    }
    throw openWrites.openWrite(write, command.refusal());
  }

  private void countOpenRefund(Table table, WalletId wallet) {
    CappedTotal count =
        CappedTotal.read(
            rows,
            table.createKey(wallet.value(), restore.getPoint().serialFloor()),
            MAX_REFUSALS_PER_WALLET);
    if (count.getRemaining() == 0) {
      throw new RefusalException(
          RefusalCode.REFUSAL_QUOTA_EXCEEDED,
          "wallet " + wallet + " has opened " + count.cap() + " refunds since the restore");
    }
    count.add(1);
  }

  private static OpenWrite describeHeldWrite(RefundInstruction refund) {
    OpenWrite write = OpenWrite.ofRefund(refund);
    return write.withReference("revoked:" + write.reference());
  }

  private Refund.Result payRefund(RefundById command) {
    RefundInstruction instruction = command.instruction();
    FeedEvent.Refunded event =
        new FeedEvent.Refunded(
            clock.getTimeMillis(),
            instruction.wallet(),
            instruction.amount(),
            instruction.payer(),
            instruction.paymentId());
    RefundOrigin origin =
        new RefundOrigin(
            instruction.refundId(),
            Devices.computeId(instruction.signerKey()),
            instruction.serial(),
            command.requestId(),
            command.createdAtMillis());
    return reimbursements.refund(
        event, FeedCodec.encodeRefund(event, origin), command.paymentAmount());
  }

  private void allocateRefusalSlot(RefundInstruction instruction) {
    long wallet = instruction.wallet().value();
    CappedTotal count =
        CappedTotal.read(rows, Table.REFUSED_REFUND.createKey(wallet), Long.MAX_VALUE);
    byte[] slotKey =
        Table.REFUSED_REFUND.createKey(wallet, count.total() % MAX_REFUSALS_PER_WALLET);
    RefusalSlot oldest = Rows.read(rows, slotKey, RefusalSlot.class);
    if (oldest != null) {
      if (clock.getTimeMillis() - oldest.timeMillis() < MIN_REFUSAL_AGE_MILLIS) {
        throw new RefusalException(
            RefusalCode.REFUSAL_QUOTA_EXCEEDED,
            "wallet "
                + instruction.wallet()
                + " has had "
                + MAX_REFUSALS_PER_WALLET
                + " refunds refused within a day");
      }
      rows.delete(Table.REFUND_ANSWER.createKey(oldest.refundId(), wallet));
    }
    rows.put(slotKey, Cbor.encode(new RefusalSlot(instruction.refundId(), clock.getTimeMillis())));
    count.add(1);
  }
}
