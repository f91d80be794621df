package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.history.PaymentDetails;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows one recorded payment. */
@Command(name = "payment", description = "Look up a payment by its payer and its serial or id.")
final class PaymentCommand extends BankApiCommand {
  @Parameters(index = "0", paramLabel = "PAYER", description = BankSession.WALLET_DESCRIPTION)
  private String payerText;

  @Parameters(index = "1", paramLabel = "PAYMENT", description = "The serial or the payment id.")
  private String paymentText;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    PaymentDetails payment = bank.resolvePayment(payerText, paymentText);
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
