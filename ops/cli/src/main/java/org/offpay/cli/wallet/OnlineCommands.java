package org.offpay.cli.wallet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.EventType;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.cli.common.DebitCall;
import org.offpay.cli.common.TextTable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.PaymentId;
import org.offpay.relay.Relay;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.AllowanceRecord;
import org.offpay.wallet.ClaimRecord;
import org.offpay.wallet.Direction;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.SyncResult;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary;
import org.offpay.wallet.WriteResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that need the bank. */
final class OnlineCommands {
  private static final String REPEAT_NOTICE =
      "This call repeated an earlier one, and the money has moved only once. To move it a second"
          + " time, run the command again.";

  private OnlineCommands() {}

  @Command(name = "load", description = "Move money to escrow, to spend it offline.")
  static final class Load extends WalletSubcommand {
    @Parameters(paramLabel = "AMOUNT", description = "For example 50 or 49,99.")
    private String amount;

    @Option(
        names = "--payments",
        paramLabel = "COUNT",
        description = "The most payments that it can make (default: the bank's policy).")
    private @Nullable Integer serialCount;

    @Option(
        names = "--reference",
        paramLabel = "TEXT",
        description = "Names the load. Each reference loads once, however often it is repeated.")
    private @Nullable String reference;

    private record Result(
        String allowanceId,
        long ceiling,
        int serialCount,
        long expiresAtMillis,
        long uploadDeadlineMillis,
        long returnsAtMillis,
        boolean repeated,
        long spendable) {}

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      Wallet wallet = directory.openWallet();
      OnlineWallet online = directory.connectWallet();
      Currency currency = online.refreshBankInfo().currency();
      AllowanceRequest request =
          new AllowanceRequest(currency.parseAmount(amount), serialCount, null, null, null);
      long earlierAmount = wallet.getSummary().computeSpendableAmount();
      WriteResult<Allowance> loaded;
      try {
        loaded =
            DebitCall.executeDebit(
                currency.formatAmount(request.ceiling()),
                () ->
                    online.loadAllowance(
                        request,
                        reference,
                        result -> printLoad(wallet, request.ceiling(), result)));
      } catch (IOException | ApiException failure) {
        long spendableAmount = wallet.getSummary().computeSpendableAmount();
        if (spendableAmount < earlierAmount) {
          printNotice(
              describeSpendable(currency, spendableAmount) + " 'balance' shows where the rest is.");
        }
        throw failure;
      }
      if (loaded.isRepetition()
          && reference == null
          && wallet.getSummary().computeSpendableAmount() < request.ceiling()) {
        throw new IllegalArgumentException(
            "the money of the earlier load is no longer on this phone");
      }
    }

    private void printLoad(Wallet wallet, long loadedAmount, WriteResult<Allowance> result) {
      Currency currency = wallet.getCurrency();
      Allowance allowance = result.answer();
      WalletSummary summary = wallet.getSummary();
      Optional<AllowanceRecord> usable =
          summary.allowances().stream()
              .filter(record -> record.getTerms().equals(allowance))
              .filter(record -> record.isUsableAt(summary.timeMillis()))
              .findFirst();
      int paymentCount = usable.map(AllowanceRecord::getRemainingPaymentCount).orElse(0);
      long remainingAmount = usable.map(AllowanceRecord::getRemainingAmount).orElse(0L);
      String text =
          result.isRepetition() && remainingAmount < loadedAmount
              ? "An earlier call loaded %s. %s"
                  .formatted(
                      currency.formatAmount(loadedAmount),
                      describeSpendable(currency, summary.computeSpendableAmount()))
              : "Loaded %s%s for up to %d payments until %s.%nWhat is unspent returns after %s."
                  .formatted(
                      currency.formatAmount(loadedAmount),
                      remainingAmount > loadedAmount
                          ? ", which makes " + currency.formatAmount(remainingAmount)
                          : "",
                      paymentCount,
                      WalletText.formatTime(allowance.expiresAtMillis()),
                      WalletText.formatTime(summary.computeReturnMillis(allowance)));
      if (result.isRepetition()) {
        printNotice(
            reference == null
                ? REPEAT_NOTICE
                : "Reference '" + reference + "' was used before. The money has moved only once.");
      }
      output.printResult(
          new Result(
              allowance.id().toString(),
              allowance.ceiling(),
              paymentCount,
              allowance.expiresAtMillis(),
              allowance.uploadDeadlineMillis(),
              summary.computeReturnMillis(allowance),
              result.isRepetition(),
              summary.computeSpendableAmount()),
          text);
      requireWrittenOutput();
    }

    private static String describeSpendable(Currency currency, long amount) {
      return "This phone now has " + currency.formatAmount(amount) + " to spend.";
    }
  }

  @Command(
      name = "sync",
      description =
          "Upload own and carried payments, reconcile with the bank, and refund declines.")
  static final class Sync extends WalletSubcommand {
    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      Wallet wallet = directory.openWallet();
      // A snapshot, so that no other command waits while this one waits for the network.
      OffpayPhone phone = directory.openWithRelaySnapshot();
      Relay snapshot = phone.updateRelay();
      int uploadedCount = snapshot.getPacketCount();
      SyncResult result;
      try {
        result = phone.synchronize();
      } finally {
        directory.runWithRelay(stored -> stored.updateRelay().addVerdicts(snapshot.listVerdicts()));
      }
      List<PaymentRecord> decided = result.decidedPayments();
      result
          .refundRefusals()
          .forEach(
              refusal ->
                  printNotice("A refund stays due, because the bank answered " + refusal.code()));
      long claimCount =
          wallet.listClaims().stream()
              .filter(claim -> claim.state() == ClaimRecord.State.FILED)
              .count();
      if (claimCount > 0) {
        printNotice(
            "Rejected payments that the bank lost in a restore, and has recorded as claims: "
                + claimCount);
      }
      int pendingCount = wallet.listPendingPayments().size();
      String resumedWrite = ApiJson.formatEnum(result.resumedWrite());

      record Result(
          int uploadedCount,
          List<PaymentOutput> decidedPayments,
          int pendingCount,
          String resumedWrite,
          List<Decline> deviceDeclines) {}
      output.printResult(
          new Result(
              uploadedCount,
              PaymentOutput.ofAll(decided),
              pendingCount,
              resumedWrite,
              result.deviceDeclines()),
          new WalletText(wallet.getCurrency()).describePayments(decided)
              + (result.resumedWrite() == SyncResult.ResumedWrite.NONE
                  ? ""
                  : (wallet.getKeptAmount() > 0 ? "Automatic or interrupted" : "Interrupted")
                      + " load or refund: "
                      + resumedWrite
                      + "\n")
              + describeDeclines(wallet.getCurrency(), result.deviceDeclines())
              + KeepCommand.describeKeptAmount(wallet)
              + "Packets uploaded: %d. Own payments pending: %d."
                  .formatted(uploadedCount, pendingCount));
    }

    private static String describeDeclines(Currency currency, List<Decline> declines) {
      return declines.stream()
          .map(
              decline ->
                  "Device %s declined a payment that settled. To be refunded: %s of payment %s%n"
                      .formatted(
                          DisplayNames.sanitize(decline.deviceName()),
                          currency.formatAmount(decline.refundDue()),
                          decline.paymentId()))
          .collect(Collectors.joining());
    }
  }

  @Command(name = "refund", description = "Return all or part of a settled payment to its payer.")
  static final class Refund extends WalletSubcommand {
    @Parameters(
        index = "0",
        paramLabel = "PAYMENT",
        description = "A number from 'list', or a payment id from 'statement'.")
    private String payment;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "AMOUNT",
        description = "Default: the whole payment.")
    private @Nullable String amount;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      Wallet wallet = directory.openWallet();
      Currency currency = wallet.getCurrency();
      OnlineWallet online = directory.connectWallet();
      // The bank refunds only a payment that it has settled.
      online.uploadPayments();
      RefundRequest whole =
          payment.matches("\\d{1,18}") ? findByNumber(wallet) : findInStatement(online);
      refundPayment(online, whole, currency);
    }

    private void printRefund(
        RefundRequest whole, Currency currency, WriteResult<RefundResult> result) {
      if (result.isRepetition()) {
        printNotice(REPEAT_NOTICE);
      }
      output.printResult(
          result.answer(),
          "Refunded %s to %s (%s of %s in total)."
              .formatted(
                  currency.formatAmount(result.answer().amount()),
                  whole.payer(),
                  currency.formatAmount(result.answer().refundedTotal()),
                  currency.formatAmount(whole.amount())));
      requireWrittenOutput();
    }

    private void refundPayment(OnlineWallet online, RefundRequest whole, Currency currency)
        throws IOException {
      long refundAmount = amount == null ? whole.amount() : currency.parseAmount(amount);
      RefundRequest request =
          new RefundRequest(whole.payer(), whole.serial(), whole.paymentId(), refundAmount);
      try {
        DebitCall.executeDebit(
            currency.formatAmount(refundAmount),
            () -> online.refundPayment(request, result -> printRefund(whole, currency, result)));
      } catch (ApiException refusal) {
        if (refusal.hasCode(ErrorCode.LIMIT_EXCEEDED)) {
          throw new ApiException(
              ErrorCode.LIMIT_EXCEEDED,
              "the refunds of this payment would total more than its "
                  + currency.formatAmount(whole.amount()));
        }
        throw refusal;
      }
    }

    private RefundRequest findByNumber(Wallet wallet) {
      long number = Long.parseLong(payment);
      return wallet.listPayments(number, 1).stream()
          .filter(record -> record.number() == number && record.direction() == Direction.RECEIVED)
          .map(record -> RefundRequest.of(record.getPayment(), record.getPayment().amount()))
          .findFirst()
          .orElseThrow(this::createNotFoundError);
    }

    private RefundRequest findInStatement(OnlineWallet online) throws IOException {
      PaymentId paymentId = PaymentId.parse(payment);
      for (StatementPage page = online.getStatement(null, PagePrinter.PAGE_SIZE);
          page != null;
          page = readNextPage(online, page)) {
        for (StatementEntry entry : page.entries()) {
          if (isSale(entry) && entry.reference().equals(paymentId.toString())) {
            return new RefundRequest(
                requireNonNull(entry.counterparty()),
                requireNonNull(entry.serial()),
                paymentId,
                entry.amount());
          }
        }
      }
      throw createNotFoundError();
    }

    private static boolean isSale(StatementEntry entry) {
      return entry.balanceChange() > 0
          && (entry.type() == EventType.PAYMENT
              || (entry.type() == EventType.COMPENSATION && entry.serial() != null));
    }

    private IllegalArgumentException createNotFoundError() {
      return new IllegalArgumentException("this wallet did not receive payment " + payment);
    }
  }

  @Command(name = "statement", description = "Print the bank's statement, oldest first.")
  static final class Statement extends WalletSubcommand {
    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      OnlineWallet online = directory.connectWallet();
      WalletText text = new WalletText(directory.openWallet().getCurrency());
      TextTable table = WalletText.createStatementTable();
      StatementPage page = online.getStatement(null, PagePrinter.PAGE_SIZE);
      PagePrinter printer = createPagePrinter();
      printer.printJson(
          json -> {
            json.writeStartObject();
            json.writeArrayFieldStart("entries");
          });
      boolean isTruncated = false;
      for (; page != null; page = readNextPage(online, page)) {
        printer.printPage(page.entries(), text.addStatementRows(table, page.entries()));
        isTruncated |= page.truncated();
      }
      printEnd(printer, isTruncated);
    }

    private void printEnd(PagePrinter printer, boolean isTruncated) throws IOException {
      printer.printJson(
          json -> {
            json.writeEndArray();
            json.writeBooleanField("truncated", isTruncated);
            json.writeEndObject();
          });
      printer.finishOutput();
      if (isTruncated) {
        printNotice("Older entries are past the bank's retention period.");
      }
    }
  }

  private static @Nullable StatementPage readNextPage(OnlineWallet online, StatementPage page)
      throws IOException {
    return page.hasMore() ? online.getStatement(page.nextCursor(), PagePrinter.PAGE_SIZE) : null;
  }
}
