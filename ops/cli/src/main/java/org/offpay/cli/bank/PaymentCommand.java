package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.PaymentSearch;
import org.offpay.api.ApiJson;
import org.offpay.api.history.PaymentDetails;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows one recorded payment. */
@Command(name = "payment", description = "Look up a payment through its payer or its payee.")
final class PaymentCommand extends BankApiCommand {
  static final String PAYMENT_DESCRIPTION =
      "The payment id, at least its first 8 digits, or the payer's serial.";
  static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(10);

  @Parameters(index = "0", paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
  private String walletText;

  @Parameters(index = "1", paramLabel = "PAYMENT", description = PAYMENT_DESCRIPTION)
  private String paymentText;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    PaymentSearch.Match match =
        new PaymentSearch(bank, SEARCH_TIMEOUT)
            .findPayment(bank.resolveWallet(walletText).wallet(), paymentText);
    PaymentDetails payment = match.details();
    if (payment == null) {
      throw new IllegalArgumentException(
          "only a refund or compensation of payment "
              + match.paymentId()
              + " is on record; see the wallet's statement");
    }
    output.printResult(
        payment,
        new TextTable("Payment", payment.paymentId().toString())
            .addRow("Outcome", ApiJson.formatEnum(payment.outcome()))
            .addRow("Amount", bank.formatAmount(payment.amount()))
            .addRow("Payer", payment.payer() + ", serial " + payment.serial())
            .addRow("Payee", payment.payee())
            .addRow("Created", Instant.ofEpochMilli(payment.createdAtMillis()))
            .addRow("Decided", Instant.ofEpochMilli(payment.decidedAtMillis())));
  }
}
