package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.claim.OpenWriteDecision;
import org.offpay.api.claim.OpenWriteDetails;
import org.offpay.api.claim.OpenWriteDetails.State;
import org.offpay.api.claim.OpenWritePage;
import org.offpay.api.fraud.CompensationRequest;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.AddOpenWrite;
import org.offpay.ledger.api.command.Amendment;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.CloseOpenWrite;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.FileClaim;
import org.offpay.ledger.api.command.HoldClaim;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.query.ListOpenWrites;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/**
 * Lists the writes that stay open after a restore, and sends them again or cancels them for the
 * operator.
 */
public record OpenWriteService(
    BankContext bank,
    Transactions transactions,
    TransferService transfers,
    AccountService accounts,
    PaymentRefunds refunds,
    Compensations compensations,
    Claims claims) {
  public static final String FIRST_ID = WriteId.createFirst(0).toString();
  private static final int PAGE_SIZE = 500;

  /** Lists writes of the shard in {@code fromId}. */
  public CompletableFuture<OpenWritePage> listWrites(String fromId) {
    WriteId from = WriteId.parse(fromId);
    return bank.readShardCount()
        .thenCompose(
            shardCount ->
                readEntries(from, PAGE_SIZE + 1)
                    .thenCombine(
                        bank.ledger().callShard(from.shard(), new ReadRestoreStatus()),
                        (entries, restore) -> {
                          Boolean isRecovering = restore.isRecovering() ? true : null;
                          List<OpenWriteDetails> writes =
                              entries.stream()
                                  .map(entry -> describeListedWrite(from.shard(), entry))
                                  .toList();
                          if (writes.size() > PAGE_SIZE) {
                            return new OpenWritePage(
                                writes.subList(0, PAGE_SIZE),
                                writes.get(PAGE_SIZE).id(),
                                isRecovering);
                          }
                          int nextShard = from.shard() + 1;
                          return new OpenWritePage(
                              writes,
                              nextShard < shardCount
                                  ? WriteId.createFirst(nextShard).toString()
                                  : null,
                              isRecovering);
                        }));
  }

  public CompletableFuture<OpenWriteDetails> decideWrite(
      OpenWriteDecision decision, Attribution attribution) {
    WriteId id = WriteId.parse(decision.id());
    return readEntries(id, 1)
        .thenApply(
            entries ->
                entries.stream()
                    .filter(entry -> Arrays.equals(entry.write().computeId(), id.digest()))
                    .findAny()
                    .orElseThrow(() -> createNotOpen(id)))
        .thenCompose(
            entry -> {
              if (decision.cancel()) {
                return cancelWrite(id, entry);
              }
              return needsApproval(entry) && !Boolean.TRUE.equals(decision.overrideHold())
                  ? completedFuture(describeListedWrite(id.shard(), entry))
                  : repeatWrite(id, entry, attribution);
            });
  }

  private CompletableFuture<List<OpenWrite.Entry>> readEntries(WriteId from, int limit) {
    return bank.ledger()
        .checkShardExists(from.shard())
        .thenCompose(
            exists ->
                exists
                    ? bank.ledger()
                        .callShard(from.shard(), new ListOpenWrites(from.digest(), limit))
                        .thenApply(ListOpenWrites.Result::entries)
                    : completedFuture(List.of()));
  }

  private CompletableFuture<OpenWriteDetails> cancelWrite(WriteId id, OpenWrite.Entry entry) {
    return bank.ledger()
        .callShard(id.shard(), new CloseOpenWrite(id.digest(), true))
        .thenApply(
            wasOpen -> {
              if (!wasOpen) {
                throw createNotOpen(id);
              }
              return describeWrite(id.shard(), entry, State.CANCELLED, entry.cause().message());
            });
  }

  private CompletableFuture<OpenWriteDetails> repeatWrite(
      WriteId id, OpenWrite.Entry entry, Attribution attribution) {
    OpenWrite write = entry.write();
    CompletableFuture<WalletId> wallet =
        write.walletReference() == null
            ? completedFuture(findWallet(write))
            : bank.ledger().findRegistration(write.walletReference());
    return wallet
        .thenCompose(found -> executeWrite(found, entry, attribution))
        .handle(
            (result, error) -> {
              if (error == null) {
                return describeWrite(id.shard(), entry, State.APPLIED, entry.cause().message());
              }
              Reply.Refusal refusal = FinalRefusals.requireRefusal(error);
              // No shard has stored the refusal of a look-up or of a claim.
              boolean staysOpen =
                  wallet.isCompletedExceptionally()
                      || write.kind() == OpenWriteType.CLAIM
                      || refusal.code() == RefusalCode.WRITE_OPEN
                      || refusal.code() == RefusalCode.APPROVAL_REQUIRED;
              return describeWrite(
                  id.shard(), entry, staysOpen ? State.OPEN : State.REFUSED, refusal.message());
            })
        .thenCompose(
            details -> {
              // Once its wallet is known, a write that stays open has an entry on that wallet's
              // shard.
              boolean isReplaced =
                  write.walletReference() != null && !wallet.isCompletedExceptionally();
              return details.state() == State.OPEN && !isReplaced
                  ? completedFuture(details)
                  : bank.ledger()
                      .callShard(id.shard(), new CloseOpenWrite(id.digest(), false))
                      .thenApply(wasOpen -> details);
            });
  }

  /** A transfer keeps its sender's attribution. Any other write gets that of the operator. */
  private CompletableFuture<?> executeWrite(
      WalletId wallet, OpenWrite.Entry entry, Attribution attribution) {
    OpenWrite write = entry.write();
    return switch (write.kind()) {
      case DEPOSIT ->
          transactions.depositFunds(
              TransactionRequest.of(wallet, write.amount(), write.reference()), attribution);
      case WITHDRAWAL, ADVANCE ->
          transactions.withdrawFunds(
              TransactionRequest.of(wallet, write.amount(), write.reference()), attribution);
      case TRANSFER, CHARGEBACK ->
          transfers.executeInstruction(
              wallet, null, Cbor.decode(write.details(), TransferInstruction.class));
      case AMENDMENT ->
          accounts.applyAmendment(
              wallet, null, Cbor.decode(write.details(), Amendment.class), attribution);
      case ACTIVATION -> changeStatus(wallet, AccountStatus.ACTIVE, entry, attribution);
      case BLOCK -> changeStatus(wallet, AccountStatus.BLOCKED, entry, attribution);
      case FREEZE -> changeStatus(wallet, AccountStatus.FROZEN, entry, attribution);
      case REFUND -> executeRefund(wallet, entry);
      case COMPENSATION ->
          compensations.compensatePayee(
              new CompensationRequest(
                  SignedPayment.decode(write.details()),
                  "open-write-" + UUID.randomUUID(),
                  write.amount()),
              attribution);
      case CLAIM -> {
        FileClaim claim = (FileClaim) ShardCodec.decodeRequest(write.details());
        yield write.reference().startsWith(HoldClaim.REFERENCE_PREFIX)
            ? claims.approveFiling(claim)
            : claims.executeFiling(claim);
      }
      case DEVICE, KEY_REPLACEMENT ->
          bank.ledger()
              .callHomeShard(
                  wallet,
                  Attributed.wrap(
                      (Command<?>) ShardCodec.decodeRequest(write.details()), attribution));
    };
  }

  /** The operator's approval makes a held change a new one, unless it states its time. */
  private CompletableFuture<?> changeStatus(
      WalletId wallet, AccountStatus status, OpenWrite.Entry entry, Attribution attribution) {
    OpenWrite write = entry.write();
    Long appliedAtMillis = null;
    if (write.details().length > 0) {
      appliedAtMillis = Cbor.decode(write.details(), Long.class);
    } else if (entry.isHeld()) {
      appliedAtMillis = 0L;
    }
    return transactions.changeStatus(
        wallet, new StatusChange(status, write.reference(), appliedAtMillis), attribution);
  }

  /**
   * The operator's approval makes a held refund an open one, whose key the shard does not check.
   */
  private CompletableFuture<?> executeRefund(WalletId wallet, OpenWrite.Entry entry) {
    RefundInstruction refund = Cbor.decode(entry.write().details(), RefundInstruction.class);
    CompletableFuture<Done> approval =
        entry.isHeld()
            ? bank.ledger()
                .callHomeShard(wallet, new AddOpenWrite(OpenWrite.ofRefund(refund), entry.cause()))
            : completedFuture(new Done());
    return approval.thenCompose(done -> refunds.executeRefund(refund, true));
  }

  /**
   * The sender of a new transaction may have taken {@code write_open} for a failure, and paid
   * nothing out or returned the money. Only that sender knows whether a restore lost the request.
   */
  private static boolean needsApproval(OpenWrite.Entry entry) {
    return switch (entry.write().kind()) {
      case DEPOSIT, WITHDRAWAL, TRANSFER, CHARGEBACK, COMPENSATION -> true;
      default -> entry.isHeld();
    };
  }

  private static OpenWriteDetails describeListedWrite(int shard, OpenWrite.Entry entry) {
    return describeWrite(
        shard, entry, needsApproval(entry) ? State.HELD : State.OPEN, entry.cause().message());
  }

  private static @Nullable WalletId findWallet(OpenWrite write) {
    return write.kind() == OpenWriteType.COMPENSATION
        ? SignedPayment.decode(write.details()).payment().payer()
        : write.wallet();
  }

  private static @Nullable WalletId findRecipient(OpenWrite write) {
    return switch (write.kind()) {
      case REFUND -> Cbor.decode(write.details(), RefundInstruction.class).payer();
      case COMPENSATION -> SignedPayment.decode(write.details()).payment().payee().wallet();
      case TRANSFER, CHARGEBACK ->
          Cbor.decode(write.details(), TransferInstruction.class).recipient();
      default -> null;
    };
  }

  private static OpenWriteDetails describeWrite(
      int shard, OpenWrite.Entry entry, State state, String cause) {
    OpenWrite write = entry.write();
    return new OpenWriteDetails(
        new WriteId(shard, write.computeId()).toString(),
        write.kind(),
        findWallet(write),
        write.walletReference(),
        findRecipient(write),
        write.kind() == OpenWriteType.TRANSFER
            ? Cbor.decode(write.details(), TransferInstruction.class).recipientReference()
            : null,
        write.reference(),
        write.amount(),
        entry.openedAtMillis(),
        state,
        cause);
  }

  private static ApiException createNotOpen(WriteId id) {
    return new ApiException(ErrorCode.NOT_FOUND, "write " + id + " is not open");
  }
}
