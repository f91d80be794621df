package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.common.DebitCall;
import org.offpay.cli.common.OutputOption;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that apply an operation to a wallet once per external reference. */
final class TransactionCommands {
  private TransactionCommands() {}

  @Command(name = "deposit", description = "Add money to a wallet.")
  static final class Deposit extends AmountCommand {

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(
          BankCalls.depositFunds(createRequest(wallet, bank.requireConfirmedCurrency())));
    }
  }

  @Command(name = "withdraw", description = "Remove money from a wallet's balance.")
  static final class Withdraw extends AmountCommand {

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      TransactionRequest request = createRequest(wallet, bank.requireConfirmedCurrency());
      return DebitCall.executeDebit(
          bank.formatAmount(request.amount()),
          () -> bank.execute(BankCalls.withdrawFunds(request)));
    }
  }

  @Command(name = "transaction", description = "Look up a deposit or withdrawal by its reference.")
  static final class Find extends TransactionCommand {
    @Parameters(index = "1", paramLabel = "REFERENCE", description = "The transaction's reference.")
    private String reference;

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(BankCalls.findTransaction(wallet, reference));
    }
  }

  @Command(
      name = "freeze",
      description = "Stop a wallet's new allowances, withdrawals and refunds.")
  static final class Freeze extends StatusCommand {
    Freeze() {
      super(AccountStatus.FROZEN);
    }
  }

  @Command(name = "activate", description = "Lift a freeze, or the block that follows fraud.")
  static final class Activate extends StatusCommand {
    Activate() {
      super(AccountStatus.ACTIVE);
    }
  }

  abstract static class TransactionCommand extends BankApiCommand {
    @Parameters(index = "0", paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String walletText;

    @Mixin private OutputOption output;

    abstract Transaction callBank(BankSession bank, WalletId wallet) throws IOException;

    @Override
    protected final void runCommand(BankSession bank) throws IOException {
      Transaction transaction = callBank(bank, bank.resolveWallet(walletText).wallet());
      output.printResult(
          transaction,
          "Wallet %s: %s%s %s at %s"
              .formatted(
                  transaction.wallet(),
                  ApiJson.formatEnum(transaction.type()),
                  transaction.amount() == 0 ? "" : " of " + bank.formatAmount(transaction.amount()),
                  transaction.repeated() ? "was already applied" : "applied",
                  Instant.ofEpochMilli(transaction.timeMillis())));
    }
  }

  abstract static class AmountCommand extends TransactionCommand {
    @Parameters(index = "1", paramLabel = "AMOUNT", description = "In major units, such as 12.50.")
    private String amount;

    @Option(
        names = "--reference",
        required = true,
        paramLabel = "REFERENCE",
        description =
            "Identifies the transaction, so a repeat gets the first answer, even a refusal.")
    private String reference;

    TransactionRequest createRequest(WalletId wallet, Currency currency) {
      return TransactionRequest.of(wallet, currency.parseAmount(amount), reference);
    }
  }

  abstract static class StatusCommand extends TransactionCommand {
    private final AccountStatus status;

    @Option(
        names = "--applied-at",
        paramLabel = "TIME",
        description = "Repeat a change that a restore lost. TIME is the one that it printed.")
    private @Nullable OffsetDateTime appliedAt;

    StatusCommand(AccountStatus status) {
      this.status = status;
    }

    @Override
    final Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      long appliedAtMillis = appliedAt == null ? 0 : appliedAt.toInstant().toEpochMilli();
      return bank.execute(
          BankCalls.changeStatus(
              wallet, new StatusChange(status, "status-" + UUID.randomUUID(), appliedAtMillis)));
    }
  }
}
