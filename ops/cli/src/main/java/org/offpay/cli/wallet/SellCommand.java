package org.offpay.cli.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.cli.common.DurationText;
import org.offpay.protocol.Payment;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.radio.Radio;
import org.offpay.radio.RelaySchedule;
import org.offpay.radio.SaleTerms;
import org.offpay.radio.SellerListener;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sell",
    description = {
      "Take payments over Bluetooth, from 'buy'.",
      "With AMOUNT, print a request, and exit with 0 once it is paid. Otherwise serve every buyer"
          + " who has the stall code, and relay."
    })
final class SellCommand extends RadioSubcommand {
  /** For the acknowledgement to leave, before the process closes its links. */
  private static final long DEPARTURE_TIMEOUT_MILLIS = 5_000;

  @Parameters(arity = "0..1", paramLabel = "AMOUNT", description = "The amount of one sale.")
  private @Nullable String amount;

  @Option(
      names = "--order",
      paramLabel = "REFERENCE",
      description = "Your name for the one sale. A repeat offers the same request, until paid.")
  private @Nullable String orderReference;

  @Option(
      names = "--price",
      paramLabel = "AMOUNT",
      description = "What every buyer pays (default: each names an amount).")
  private @Nullable String price;

  @Option(names = "--compare", description = "Also serve 'buy --compare', which needs no code.")
  private boolean comparesCodes;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "Stop after this time, such as 2m (default: at Ctrl-C).")
  private @Nullable Long durationMillis;

  @Mixin private QrOption qr;

  @Override
  void runWithRadio(Wallet wallet, Radio radio) throws IOException {
    if (amount == null ? orderReference != null : price != null) {
      throw new IllegalArgumentException("--order needs AMOUNT, and --price excludes it");
    }
    Currency currency = wallet.getCurrency();
    if (amount != null) {
      sellOnce(wallet, radio, currency.parseAmount(amount));
      return;
    }
    startSelling(
        radio,
        wallet,
        price == null ? SaleTerms.forAnyAmount() : SaleTerms.forPrice(currency.parseAmount(price)));
    radio.startRelaying(RelaySchedule.MAINS);
    awaitEvent(new CompletableFuture<>(), durationMillis);
  }

  private void sellOnce(Wallet wallet, Radio radio, long minorUnits) throws IOException {
    PaymentRequest request =
        orderReference == null
            ? wallet.requestPayment(minorUnits)
            : wallet.requestPayment(minorUnits, orderReference);
    SalePrinter printer = startSelling(radio, wallet, SaleTerms.forRequest(request));
    record Request(String requestId, long amount, String message) {}
    String message = PeerText.formatMessage(request);
    output.printEvent(
        new Request(request.terms().requestId().toString(), minorUnits, message),
        qr.renderMessage(message));
    if (awaitEvent(printer.paid, durationMillis).isEmpty()) {
      throw new IllegalArgumentException(
          "the sale is not paid; its request stays open for 'accept', until 'cancel'");
    }
    awaitEvent(printer.departed, DEPARTURE_TIMEOUT_MILLIS);
  }

  private SalePrinter startSelling(Radio radio, Wallet wallet, SaleTerms terms) {
    SalePrinter printer =
        new SalePrinter(radio, wallet, comparesCodes ? terms.withComparison() : terms);
    printer.offerTerms();
    return printer;
  }

  private final class SalePrinter implements SellerListener {
    final CompletableFuture<Boolean> paid = new CompletableFuture<>();
    final CompletableFuture<Boolean> departed = new CompletableFuture<>();
    private final BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, UTF_8));
    private final Radio radio;
    private final Wallet wallet;
    private final Currency currency;
    private final SaleTerms terms;

    SalePrinter(Radio radio, Wallet wallet, SaleTerms terms) {
      this.radio = radio;
      this.wallet = wallet;
      this.terms = terms;
      currency = wallet.getCurrency();
    }

    void offerTerms() {
      radio.startSelling(terms, this);
      printNotice("Waiting for buyers over Bluetooth.");
    }

    @Override
    public void onPayment(Acceptance acceptance, SaleResult result) {
      printSale(acceptance, result);
      if (result == SaleResult.PAID) {
        paid.complete(true);
      } else if (result == SaleResult.OTHER_REQUEST) {
        askSamePurchase(acceptance);
      }
    }

    private void printSale(Acceptance acceptance, SaleResult result) {
      record Sale(String saleResult, String status, String paymentId, long amount) {}
      Payment payment = acceptance.payment();
      output.printEvent(
          new Sale(
              ApiJson.formatEnum(result),
              ApiJson.formatEnum(acceptance.getStatus()),
              payment.computeId().toString(),
              payment.amount()),
          AcceptCommand.describeSale(currency, acceptance, result, terms.amount()));
    }

    /** The sale is not on offer meanwhile, or the buyer could pay it too. */
    private void askSamePurchase(Acceptance acceptance) {
      radio.stopSelling();
      printNotice("Same purchase, whose price you have entered again? [y/N]");
      // The radio's thread must not wait for the user.
      CompletableFuture.runAsync(
              () -> {
                if (readConfirmation()) {
                  wallet.cancelRequest(requireNonNull(terms.request()).terms().requestId());
                  printSale(acceptance, SaleResult.PAID);
                  departed.complete(true);
                  paid.complete(true);
                } else {
                  offerTerms();
                }
              })
          .exceptionally(
              failure -> {
                paid.completeExceptionally(failure);
                return null;
              });
    }

    private boolean readConfirmation() {
      try {
        String answer = input.readLine();
        return answer != null && answer.strip().matches("(?i)y|yes");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onComparison(String comparisonCode, RequestTerms offered) {
      record Comparison(String comparisonCode, long amount) {}
      output.printEvent(
          new Comparison(comparisonCode, offered.amount()),
          "Show the buyer: %s, for %s"
              .formatted(comparisonCode, currency.formatAmount(offered.amount())));
    }

    @Override
    public void onBuyerLeft(@Nullable String comparisonCode) {
      if (paid.isDone()) {
        departed.complete(true);
      }
    }
  }
}
