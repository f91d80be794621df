package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Instant;
import org.offpay.api.ApiJson;
import org.offpay.api.Parameter;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementEntry;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows one recorded payment. */
@Command(name = "payment", description = "Look up a payment by its payer and its serial or id.")
final class PaymentCommand extends BankApiCommand {
  private static final int PAYMENT_ID_LENGTH = 64;

  @Parameters(index = "0", paramLabel = "PAYER", description = BankSession.WALLET_DESCRIPTION)
  private String payerText;

  @Parameters(index = "1", paramLabel = "PAYMENT", description = "The serial or the payment id.")
  private String paymentText;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    WalletId payer = bank.resolveWallet(payerText).wallet();
    long serial =
        paymentText.length() == PAYMENT_ID_LENGTH
            ? findSerial(bank, payer)
            : Parameter.SERIAL.parseValue(paymentText);
    PaymentDetails payment = bank.execute(BankCalls.getPayment(payer, serial));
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

  private long findSerial(BankSession bank, WalletId payer) throws IOException {
    StatementEntry entry =
        bank.readPaymentsById(payer).get(PaymentId.parse(paymentText).toString());
    if (entry == null) {
      throw new IllegalArgumentException(
          "wallet " + payer + " has no recorded payment " + paymentText);
    }
    return requireNonNull(entry.serial());
  }
}
