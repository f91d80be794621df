package org.offpay.banking;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransferRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.command.ChargeBack;
import org.offpay.ledger.api.command.Debit;
import org.offpay.ledger.api.command.RecordRefusal;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/** The bank's transfers and chargebacks, which share the debited wallet's external references. */
public record TransferService(
    LedgerClient ledger, Transactions transactions, PaymentRefunds refunds) {

  public CompletableFuture<Transaction> transferFunds(
      TransferRequest request, Attribution attribution) {
    return executeInstruction(
        request.wallet(),
        request.walletReference(),
        new TransferInstruction(
            request.externalReference(),
            request.amount(),
            request.recipient(),
            request.recipientReference(),
            null,
            requireNonNullElse(request.narrative(), ""),
            attribution));
  }

  public CompletableFuture<Transaction> chargeBack(
      ChargebackRequest request, Attribution attribution) {
    TransferInstruction instruction =
        new TransferInstruction(
            request.externalReference(),
            request.amount(),
            request.payer(),
            null,
            new TransferInstruction.DisputedSale(request.serial(), request.paymentId().toBytes()),
            requireNonNullElse(request.narrative(), ""),
            attribution);
    // The payer's next synchronization asks her home shard alone whether she has a refund.
    return executeInstruction(request.payee(), null, instruction)
        .thenCompose(
            applied ->
                ledger
                    .tryDeliverCredits(request.payee().shard(), request.payer().shard())
                    .thenApply(done -> applied));
  }

  /** Exactly one of {@code wallet} and {@code walletReference} names the debited wallet. */
  CompletableFuture<Transaction> executeInstruction(
      @Nullable WalletId wallet,
      @Nullable String walletReference,
      TransferInstruction instruction) {
    return transactions.decideWrite(
        OpenWrite.ofTransfer(wallet, walletReference, instruction),
        debited -> createDebit(debited, instruction).thenCompose(ledger::executeDebit),
        (debited, refusal) -> new RecordRefusal.OfTransfer(debited, instruction, refusal));
  }

  private CompletableFuture<Debit<ExternalTransaction>> createDebit(
      WalletId wallet, TransferInstruction instruction) {
    TransferInstruction.DisputedSale sale = instruction.sale();
    if (sale == null) {
      return readRecipient(instruction)
          .thenApply(recipient -> new TransferFunds(wallet, instruction, recipient));
    }
    return refunds
        .readSettledPayment(
            wallet,
            new RefundRequest(
                requireNonNull(instruction.recipient()),
                sale.serial(),
                new PaymentId(sale.paymentId()),
                instruction.amount()))
        .thenCompose(refunds::deliverCredit)
        .thenApply(
            payment ->
                new ChargeBack(
                    wallet,
                    instruction,
                    payment.amount(),
                    payment.requestId().toBytes(),
                    payment.createdAtMillis()));
  }

  private CompletableFuture<ReadRecipient.Result> readRecipient(TransferInstruction instruction) {
    WalletId id = instruction.recipient();
    return (id == null
            ? ledger.findRegistration(requireNonNull(instruction.recipientReference()))
            : completedFuture(id))
        .thenCompose(recipient -> ledger.callHomeShard(recipient, new ReadRecipient(recipient)));
  }
}
