package org.offpay.cli.wallet;

import java.io.Console;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The offline steps of a payment. Each prints the next step's message on standard output. */
final class ExchangeCommands {
  private ExchangeCommands() {}

  @Command(name = "request", description = "As the payee, print a request for the payer's 'pay'.")
  static final class Request extends WalletSubcommand {
    @Parameters(paramLabel = "AMOUNT", description = "For example 12.50, 12,5 or '12.50 EUR'.")
    private String amount;

    @Option(
        names = "--order",
        paramLabel = "REFERENCE",
        description = "Your name for the sale. A repeat prints the same request, until it is paid.")
    private @Nullable String orderReference;

    @Mixin private QrOption qr;

    @Override
    void runCommand(WalletDirectory directory) {
      Wallet wallet = directory.openWallet();
      long minorUnits = wallet.getCurrency().parseAmount(amount);
      PaymentRequest request =
          orderReference == null
              ? wallet.requestPayment(minorUnits)
              : wallet.requestPayment(minorUnits, orderReference);

      record Result(String requestId, long amount, String message) {}
      String message = PeerText.formatMessage(request);
      output.printResult(
          new Result(request.terms().requestId().toString(), minorUnits, message),
          qr.renderMessage(message));
    }
  }

  @Command(
      name = "pay",
      description = "Pay a request and print the reply for the payee's 'accept'. Safe to repeat.")
  static final class Pay extends WalletSubcommand {
    @Mixin private MessageParameter input;

    @Option(
        names = {"-y", "--yes"},
        description = "Pay without asking for confirmation.")
    private boolean confirmed;

    @Mixin private QrOption qr;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      Wallet wallet = directory.openWallet();
      WalletText text = new WalletText(wallet.getCurrency());
      PaymentRequest request = input.readMessage(PaymentRequest.class);
      RequestTerms terms = wallet.verifyRequest(request);
      if (!confirmed && wallet.findPayment(terms.requestId()).isEmpty()) {
        requireConfirmation(text.describeRequest(terms));
      }
      String message = PeerText.formatMessage(wallet.payRequest(request));
      PaymentRecord record = wallet.findPayment(terms.requestId()).orElseThrow();

      record Result(PaymentOutput payment, String message) {}
      printNotice(text.describePayment(record));
      output.printResult(new Result(PaymentOutput.of(record), message), qr.renderMessage(message));
    }

    @SuppressWarnings("SystemConsoleNull") // Console.isTerminal does not exist in Java 17.
    private static void requireConfirmation(String description) {
      Console console = System.console();
      if (console == null) {
        throw new IllegalArgumentException(
            "no terminal to confirm on: pass --yes to pay " + description);
      }
      String answer = console.readLine("Pay %s? [y/N] ", description);
      if (answer == null || !answer.strip().matches("(?i)y|yes")) {
        throw new IllegalArgumentException("not confirmed; nothing was paid");
      }
    }
  }

  @Command(name = "confirm", description = "As the payer, record the payee's acknowledgement.")
  static final class Confirm extends WalletSubcommand {
    @Mixin private MessageParameter input;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      Wallet wallet = directory.openWallet();
      Acknowledgement acknowledgement = input.readMessage(Acknowledgement.class);
      PaymentRecord record = wallet.confirmPayment(acknowledgement);
      String reason =
          record.isDeclined() ? " (" + acknowledgement.status().getDescription() + ")" : "";
      output.printResult(
          PaymentOutput.of(record),
          new WalletText(wallet.getCurrency()).describePayment(record) + reason);
    }
  }

  @Command(name = "limit", description = "Cap the unsettled amount accepted from one payer.")
  static final class Limit extends WalletSubcommand {
    @Parameters(paramLabel = "AMOUNT", description = "An amount, or 'none'.")
    private String amount;

    @Override
    void runCommand(WalletDirectory directory) {
      Wallet wallet = directory.openWallet();
      Currency currency = wallet.getCurrency();
      Long limit = amount.equalsIgnoreCase("none") ? null : currency.parseAmount(amount);
      wallet.setPayerLimit(limit == null ? Wallet.NO_PAYER_LIMIT : limit);

      record Result(@Nullable Long payerLimit) {}
      output.printResult(
          new Result(limit),
          "Limit per payer: " + (limit == null ? "none" : currency.formatAmount(limit)));
    }
  }
}
