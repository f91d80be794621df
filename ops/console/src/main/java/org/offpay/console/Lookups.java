package org.offpay.console;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.Currency;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.PaymentDetails;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Reads wallets and payments through the bank API. */
final class Lookups {
  private static final int STATEMENT_PAGE_SIZE = 50;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

  record WalletView(
      Currency currency, WalletDetails wallet, AllowancePage allowances, StatementPage statement) {}

  record PaymentView(Currency currency, PaymentDetails payment) {}

  private interface SessionReader<R> {
    R readData(BankSession bank) throws IOException;
  }

  private final Path configFile;

  Lookups(Path configFile) {
    this.configFile = configFile;
  }

  WalletView readWallet(String walletText) throws IOException {
    return runSession(
        bank -> {
          WalletDetails details = bank.resolveWallet(walletText);
          return new WalletView(
              bank.getCurrency(),
              details,
              bank.execute(BankCalls.listAllowances(details.wallet(), 0)),
              bank.execute(
                  BankCalls.getStatement(details.wallet(), null, null, STATEMENT_PAGE_SIZE)));
        });
  }

  StatementPage readStatement(WalletId wallet, Cursor cursor) throws IOException {
    return runSession(
        bank -> bank.execute(BankCalls.getStatement(wallet, cursor, null, STATEMENT_PAGE_SIZE)));
  }

  PaymentView readPayment(String payerText, String paymentText) throws IOException {
    return runSession(
        bank -> new PaymentView(bank.getCurrency(), bank.resolvePayment(payerText, paymentText)));
  }

  /** Connects anew each time, so that a long-running console adopts renewed certificates. */
  private <R> R runSession(SessionReader<R> reader) throws IOException {
    GatewayClients gateways = GatewayClients.load(configFile);
    try (ApiClient client = gateways.createBankClient().withRetryTimeout(RETRY_TIMEOUT)) {
      return reader.readData(
          new BankSession(gateways, client, client.execute(BankCalls.getPolicy())));
    }
  }
}
