package org.offpay.ledger;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.ledger.store.RowStore;

/**
 * Gives each refund id one answer, whichever of a wallet's keys sends it. A paid refund's answer is
 * kept for ever. A refusal costs its sender nothing, so each wallet's refusals are kept in a ring.
 */
final class RefundAnswers {
  static final int MAX_REFUSALS_PER_WALLET = 4096;

  /** Far longer than the validity of a signed attempt that could still be in flight. */
  static final long MIN_REFUSAL_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final RowStore rows;
  private final ShardClock clock;
  private final Devices devices;
  private final Reimbursements reimbursements;
  private final OpenWrites openWrites;
  private final RestoreState restore;

  record RefusalSlot(byte[] refundId, long timeMillis) {}

  RefundAnswers(
      RowStore rows,
      ShardClock clock,
      Devices devices,
      Reimbursements reimbursements,
      OpenWrites openWrites,
      RestoreState restore) {
    this.openWrites = openWrites;
    this.restore = restore;
    this.rows = rows;
    this.clock = clock;
    this.devices = devices;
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

  /** Stores the reply that {@code decision} returns. A refusal that it throws is not stored. */
  private Refund.Result decideOnce(
      Command<Refund.Result> command, RefundInstruction instruction, Supplier<Reply> decision) {
    AnswerRow answer =
        new AnswerRow(
            rows,
            Table.REFUND_ANSWER.createKey(instruction.refundId(), instruction.wallet().value()),
            Cbor.encode(
                List.of(
                    instruction.payer(),
                    instruction.serial(),
                    instruction.paymentId(),
                    instruction.amount())));
    Refund.Result repeated = answer.replayAnswer(command);
    if (repeated != null) {
      return repeated;
    }
    OpenWrite write = describeWrite(instruction);
    OpenWrite open = openWrites.findWrite(write);
    // The operator repeats an open refund as it was authorized when it was opened.
    if (open == null || !Arrays.equals(open.details(), write.details())) {
      devices.requireRefundRight(instruction.wallet(), instruction.signerKey());
      WalletRequests.requireUnexpired(instruction.expiresAtMillis(), clock);
    }
    return answer.storeAnswer(command, openWrites.runAttempt(write, decision));
  }

  /** A refund under an allowance from after the restore repeats nothing. */
  private void deferRefusal(RecordRefusal.OfRefundById command, boolean isRepeated) {
    RefundInstruction instruction = command.instruction();
    OpenWrite write = describeWrite(instruction);
    RefusalCode code = command.refusal().code();
    boolean isDeferred =
        openWrites.isDeferred(write, code) || (isRepeated && code != RefusalCode.LIMIT_EXCEEDED);
    if (!isDeferred || !restore.precedesRestore(instruction.serial())) {
      return;
    }
    if (openWrites.findWrite(write) == null) {
      CappedTotal count =
          CappedTotal.read(
              rows,
              Table.OPEN_REFUND_COUNT.createKey(
                  instruction.wallet().value(), restore.getPoint().serialFloor()),
              MAX_REFUSALS_PER_WALLET);
      if (count.getRemaining() == 0) {
        throw new RefusalException(
            RefusalCode.REFUSAL_QUOTA_EXCEEDED,
            "wallet "
                + instruction.wallet()
                + " has opened "
                + count.cap()
                + " refunds since the restore");
      }
      count.add(1);
    }
    throw openWrites.openWrite(write, command.refusal());
  }

  private static OpenWrite describeWrite(RefundInstruction refund) {
    return new OpenWrite(
        OpenWrite.Kind.REFUND,
        refund.wallet(),
        null,
        HexFormat.of().formatHex(refund.refundId()),
        refund.amount(),
        Cbor.encode(refund));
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
