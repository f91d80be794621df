package org.offpay.cli.wallet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.protocol.Payment;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerText;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "accept",
    description =
        "Check a reply and print the acknowledgement. Exits with 1 unless it pays the sale.")
final class AcceptCommand extends WalletSubcommand {
  @Mixin private MessageParameter input;

  @Option(
      names = "--amount",
      paramLabel = "AMOUNT",
      description = "The sale is the latest request for AMOUNT (default: the latest request).")
  private @Nullable String amount;

  @Option(
      names = "--order",
      paramLabel = "REFERENCE",
      description = "The sale is this order's request.")
  private @Nullable String orderReference;

  @Mixin private QrOption qr;

  record Result(String saleResult, String status, String paymentId, long amount, String message) {}

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    // In a pipeline, the request is stored only by the time that its reply has been read.
    PaymentReply reply = input.readMessage(PaymentReply.class);
    Wallet wallet = directory.openWallet();
    if (amount != null && orderReference != null) {
      throw new IllegalArgumentException("pass either --amount or --order");
    }
    PaymentRequest order = orderReference == null ? null : getOrderRequest(wallet, orderReference);
    long saleAmount = order == null ? readSaleAmount(wallet) : order.terms().amount();
    Acceptance acceptance = directory.openWithRelaySnapshot().acceptPayment(reply);
    SaleResult saleResult =
        order == null ? acceptance.evaluateSale(saleAmount) : acceptance.evaluateSale(order);
    printAcknowledgement(acceptance, saleResult);
    String description = describeSale(wallet.getCurrency(), acceptance, saleResult, saleAmount);
    if (saleResult != SaleResult.PAID) {
      throw new IllegalArgumentException(description);
    }
    printNotice(description);
  }

  private long readSaleAmount(Wallet wallet) {
    return amount != null
        ? wallet.getCurrency().parseAmount(amount)
        : wallet
            .findLatestRequestAmount()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "this wallet has no current sale: run 'request', or pass --amount"));
  }

  private void printAcknowledgement(Acceptance acceptance, SaleResult saleResult) {
    Payment payment = acceptance.payment();
    String message = PeerText.formatMessage(acceptance.acknowledgement());
    output.printResult(
        new Result(
            ApiJson.formatEnum(saleResult),
            ApiJson.formatEnum(acceptance.getStatus()),
            payment.computeId().toString(),
            payment.amount(),
            message),
        qr.renderMessage(message));
  }

  static String describeSale(
      Currency currency, Acceptance acceptance, SaleResult saleResult, long saleAmount) {
    String payment =
        currency.formatAmount(acceptance.payment().amount())
            + " from "
            + acceptance.payment().payer();
    String status = acceptance.getStatus().getDescription();
    return switch (saleResult) {
      case PAID -> payment + ": " + status;
      case DECLINED ->
          "declined %s: %s. If it settles, 'sync' refunds it".formatted(payment, status);
      case REFUSED_BY_BANK ->
          "not paid: the bank's verdict on %s is %s"
              .formatted(
                  payment, ApiJson.formatEnum(requireNonNull(acceptance.verdict()).outcome()));
      case REPEATED_REPLY -> "no new payment: " + payment + " was already counted; see 'list'";
      case AMOUNT_MISMATCH, OTHER_REQUEST ->
          "the sale of %s is not paid by this reply: it pays another request, %s, which is stored"
              .formatted(currency.formatAmount(saleAmount), payment);
    };
  }
}
