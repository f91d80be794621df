package org.offpay.cli.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.cli.common.DurationText;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.PurchaseListener;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.Radio;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "buy",
    description = "Pay a 'sell' over Bluetooth. Exits with 0 only if a new payment is accepted.")
final class BuyCommand extends RadioSubcommand {
  @Parameters(arity = "0..1", paramLabel = "CODE", description = "A request or a stall code.")
  private @Nullable String codeText;

  @Option(names = "--compare", description = "Instead of CODE, compare six digits with the seller.")
  private boolean comparesCodes;

  @Option(
      names = "--amount",
      paramLabel = "AMOUNT",
      description = "What to pay at a stall (default: the seller's price).")
  private @Nullable String amountText;

  @Option(
      names = {"-y", "--yes"},
      description = "Pay the seller of CODE without asking for confirmation.")
  private boolean isConfirmed;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "How long to try to reach the seller (default: 30s).")
  private long timeoutMillis = Radio.DEFAULT_PURCHASE_TIMEOUT.toMillis();

  @Override
  void runWithRadio(Wallet wallet, Radio radio) throws IOException {
    if (comparesCodes ? codeText != null || isConfirmed : codeText == null) {
      throw new IllegalArgumentException("pass either CODE, or --compare without --yes");
    }
    long amount =
        amountText == null ? StallCode.NO_AMOUNT : wallet.getCurrency().parseAmount(amountText);
    WalletText text = new WalletText(wallet.getCurrency());
    Prompt prompt = new Prompt(text, radio);
    if (codeText == null) {
      radio.startComparison(amount, Duration.ofMillis(timeoutMillis), prompt);
    } else {
      radio.startPurchase(parseCode(codeText, amount), Duration.ofMillis(timeoutMillis), prompt);
    }
    if (awaitEvent(prompt.result, null).isEmpty()) {
      radio.cancelPurchase();
    }
    printOutcome(text, prompt.result.join());
  }

  private static PeerMessage parseCode(String text, long amount) {
    PeerMessage code = PeerText.parseMessage(text);
    if (amount == StallCode.NO_AMOUNT) {
      return code;
    }
    if (code instanceof StallCode stall) {
      return stall.withAmount(amount);
    }
    throw new IllegalArgumentException("--amount needs a stall code: a request has its own");
  }

  private void printOutcome(WalletText text, PurchaseResult result) {
    PaymentRecord payment = result.payment();
    if (payment != null) {
      record Result(String status, PaymentOutput payment) {}
      output.printResult(
          new Result(ApiJson.formatEnum(result.status()), PaymentOutput.of(payment)),
          text.describePayment(payment));
    }
    String failure =
        switch (result.status()) {
          case PAID -> null;
          case EARLIER_PAYMENT_CONFIRMED ->
              "no new payment: the seller has now confirmed this interrupted one";
          case DECLINED ->
              "the seller declined: "
                  + requireNonNull(requireNonNull(payment).acceptanceStatus()).getDescription();
          case UNCONFIRMED ->
              "the seller has not confirmed; repeat the command within an hour, which pays nothing"
                  + " more, or give her 'accept' this reply: "
                  + PeerText.formatMessage(requireNonNull(result.reply()));
          case SELLER_NOT_FOUND -> "nothing was paid: the seller is not in range, or not selling";
          case SELLER_BUSY -> "nothing was paid: the seller is serving another buyer";
          case SALE_CLOSED -> "nothing was paid: the seller no longer offers this sale";
          case AMOUNT_REQUIRED -> "nothing was paid: the seller has no price, so pass --amount";
          case AMOUNT_REFUSED -> "nothing was paid: the seller does not take this amount";
          case CANCELLED -> "not confirmed; nothing was paid";
          case WALLET_FAILED -> throw requireNonNull(result.cause());
        };
    if (failure != null) {
      throw new IllegalArgumentException(failure);
    }
  }

  private final class Prompt implements PurchaseListener {
    final CompletableFuture<PurchaseResult> result = new CompletableFuture<>();
    private final BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, UTF_8));
    private final WalletText text;
    private final Radio radio;

    Prompt(WalletText text, Radio radio) {
      this.text = text;
      this.radio = radio;
    }

    @Override
    public void onOffer(Offer offer) {
      if (isConfirmed) {
        offer.confirm();
        return;
      }
      String code = offer.getComparisonCode();
      printNotice(
          "Pay %s%s? [y/N]"
              .formatted(
                  text.describeRequest(offer.getTerms()),
                  code == null ? "" : ", whose screen must show " + code));
      // The radio's thread must not wait for the user.
      CompletableFuture.runAsync(() -> readDecision(offer));
    }

    @Override
    public void onResult(PurchaseResult newResult) {
      result.complete(newResult);
    }

    private void readDecision(Offer offer) {
      try {
        String answer = input.readLine();
        if (answer == null) {
          radio.cancelPurchase();
        } else if (answer.strip().matches("(?i)y|yes")) {
          offer.confirm();
        } else {
          offer.reject();
        }
      } catch (IOException e) {
        result.completeExceptionally(e);
      }
    }
  }
}
