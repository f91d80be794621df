package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.ChargeBack;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;

/**
 * The bank's transfers and chargebacks. One log entry on the debited wallet's shard decides each,
 * and its credit travels in the outbox like a payment's.
 */
record BankTransfers(
    RowStore rows,
    ShardClock clock,
    Wallets wallets,
    Feed feed,
    ExternalTransactions transactions,
    Reimbursements reimbursements) {

  void addHandlers(RequestHandlers handlers) {
    handlers.add(TransferFunds.class, this::transferFunds);
    handlers.add(ChargeBack.class, this::chargeBack);
    handlers.add(RecordRefusal.OfTransfer.class, this::recordRefusal);
  }

  private ExternalTransaction transferFunds(TransferFunds command) {
    TransferInstruction instruction = command.instruction();
    WalletId recipient = command.recipient().wallet();
    return applyOnce(
        command.wallet(),
        instruction,
        recipient,
        List.of(recipient, command.recipient().externalReference()),
        () ->
            WalletLimits.requireCreditable(
                recipient,
                instruction.amount(),
                command.recipient().maxCredit(),
                command.recipient().isClosed()),
        () -> {
          FeedEvent event =
              new FeedEvent.Transferred(
                  clock.getTimeMillis(),
                  command.wallet(),
                  instruction.amount(),
                  recipient,
                  instruction.externalReference());
          reimbursements.moveMoney(event, FeedCodec.encode(event), recipient);
        });
  }

  /** Its record is a refund's, so that every reader counts it against the payment. */
  private ExternalTransaction chargeBack(ChargeBack command) {
    WalletId payee = command.wallet();
    TransferInstruction instruction = command.instruction();
    return applyOnce(
        payee,
        instruction,
        command.getPayer(),
        List.of(command.getPayer()),
        () -> {},
        () -> {
          FeedEvent.Refunded event =
              new FeedEvent.Refunded(
                  clock.getTimeMillis(),
                  payee,
                  instruction.amount(),
                  command.getPayer(),
                  command.getSale().paymentId());
          RefundOrigin origin =
              new RefundOrigin(
                  computeDigest(payee, instruction.externalReference()),
                  new byte[DeviceId.LENGTH],
                  command.getSale().serial(),
                  command.requestId(),
                  command.createdAtMillis());
          reimbursements.chargeBack(
              event, FeedCodec.encodeRefund(event, origin), command.paymentAmount());
        });
  }

  private ExternalTransaction recordRefusal(RecordRefusal.OfTransfer command) {
    TransferInstruction instruction = command.instruction();
    WalletId wallet = command.wallet();
    ExternalTransaction applied =
        transactions.refuse(
            new RecordRefusal.OfTransaction(
                wallet,
                instruction.externalReference(),
                instruction.getKind(),
                instruction.amount(),
                command.refusal()),
            OpenWrite.ofTransfer(wallet, null, instruction));
    requireSameArguments(wallet, instruction);
    return applied;
  }

  /**
   * Runs {@code movement}, which appends one record, unless the instruction has an answer.
   *
   * @param recipientNames the id and the reference, by either of which a repetition may name it
   */
  private ExternalTransaction applyOnce(
      WalletId wallet,
      TransferInstruction instruction,
      WalletId recipient,
      List<?> recipientNames,
      Runnable limitCheck,
      Runnable movement) {
    ExternalTransaction result =
        transactions.applyOnce(
            wallet,
            instruction.externalReference(),
            instruction.getKind(),
            instruction.amount(),
            () -> {
              requireDistinct(wallet, recipient);
              wallets.getStanding(wallet);
              limitCheck.run();
              Attribution approved =
                  transactions
                      .getApprovals()
                      .requireApproval(
                          wallet,
                          instruction.externalReference(),
                          instruction.getKind(),
                          instruction.amount(),
                          instruction.withRecipient(recipient),
                          instruction.attribution());
              movement.run();
              rows.put(
                  createArgumentsKey(wallet, instruction),
                  Cbor.encode(
                      recipientNames.stream()
                          .map(name -> digestArguments(instruction, name))
                          .toList()));
              feed.annotateLastRecord(
                  wallet,
                  new EventNote(
                      requireNonNullElse(approved, instruction.attribution()),
                      instruction.narrative(),
                      instruction.sale() == null ? null : instruction.externalReference()));
              return clock.getTimeMillis();
            });
    if (result.repeated()) {
      requireSameArguments(wallet, instruction);
    }
    return result;
  }

  private void requireSameArguments(WalletId wallet, TransferInstruction instruction) {
    byte[] digest =
        digestArguments(
            instruction,
            Objects.<Object>requireNonNullElse(
                instruction.recipient(), String.valueOf(instruction.recipientReference())));
    byte[][] accepted = Rows.read(rows, createArgumentsKey(wallet, instruction), byte[][].class);
    if (accepted == null || Stream.of(accepted).noneMatch(other -> Arrays.equals(other, digest))) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "external_reference %s of wallet %s was already used with another %s or narrative"
              .formatted(
                  instruction.externalReference(),
                  wallet,
                  instruction.sale() == null ? "recipient" : "payment"));
    }
  }

  private static void requireDistinct(WalletId wallet, WalletId recipient) {
    if (wallet.equals(recipient)) {
      throw new RefusalException(
          RefusalCode.INVALID_ARGUMENT, "wallet " + wallet + " is also the recipient");
    }
  }

  private static byte[] digestArguments(TransferInstruction instruction, Object recipientName) {
    return computeDigest(recipientName, instruction.sale(), instruction.narrative());
  }

  private static byte[] computeDigest(@Nullable Object... values) {
    return Arrays.copyOf(
        Sha256.computeDigest(Cbor.encode(Arrays.asList(values))), Limits.REFUND_ID_LENGTH);
  }

  private static byte[] createArgumentsKey(WalletId wallet, TransferInstruction instruction) {
    return Table.TRANSFER_ARGUMENTS.createKey(instruction.externalReference(), wallet.value());
  }
}
