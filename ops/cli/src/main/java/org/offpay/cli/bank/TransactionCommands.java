package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.PaymentSearch;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.ChargebackRequest;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.TransferRequest;
import org.offpay.cli.common.DebitCall;
import org.offpay.cli.common.OutputOption;
import org.offpay.client.BankCalls;
import org.offpay.protocol.Payment;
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

  @Command(name = "transfer", description = "Move money from WALLET's balance to RECIPIENT's.")
  static final class Transfer extends TransactionCommand {
    @Parameters(index = "1", paramLabel = "RECIPIENT", description = BankSession.WALLET_DESCRIPTION)
    private String recipientText;

    @Parameters(index = "2", paramLabel = "AMOUNT", description = "In major units, such as 12.50.")
    private String amount;

    @Mixin private InstructionOptions options;

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      TransferRequest request =
          TransferRequest.of(
                  wallet,
                  bank.resolveWallet(recipientText).wallet(),
                  bank.requireConfirmedCurrency().parseAmount(amount),
                  options.reference.value)
              .withNarrative(options.narrative);
      return DebitCall.executeDebit(
          bank.formatAmount(request.amount()),
          () -> bank.execute(BankCalls.transferFunds(request)));
    }
  }

  @Command(
      name = "chargeback",
      description =
          "Return a payment of which WALLET is the payer or the payee. It counts as a refund.")
  static final class Chargeback extends TransactionCommand {
    @Parameters(
        index = "1",
        paramLabel = "PAYMENT",
        description = PaymentCommand.PAYMENT_DESCRIPTION)
    private String paymentText;

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "AMOUNT",
        description = "In major units, such as 12.50 (default: the whole payment).")
    private @Nullable String amountText;

    @Mixin private InstructionOptions options;

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      Payment payment =
          new PaymentSearch(bank, PaymentCommand.SEARCH_TIMEOUT)
              .findPaidPayment(wallet, paymentText);
      long amount =
          amountText == null
              ? payment.amount()
              : bank.requireConfirmedCurrency().parseAmount(amountText);
      ChargebackRequest request =
          ChargebackRequest.of(payment, amount, options.reference.value)
              .withNarrative(options.narrative);
      try {
        return DebitCall.executeDebit(
            bank.formatAmount(amount), () -> bank.execute(BankCalls.chargeBack(request)));
      } catch (ApiException refusal) {
        if (!refusal.hasCode(ErrorCode.LIMIT_EXCEEDED)) {
          throw refusal;
        }
        throw new ApiException(
            ErrorCode.LIMIT_EXCEEDED,
            "%s exceeds what the payment's refunds and chargebacks have left of its %s"
                .formatted(bank.formatAmount(amount), bank.formatAmount(payment.amount())));
      }
    }
  }

  static final class ReferenceOption {
    @Option(
        names = "--reference",
        required = true,
        paramLabel = "REFERENCE",
        description =
            "Identifies the transaction, so a repeat gets the first answer, even a refusal.")
    private String value;
  }

  static final class InstructionOptions {
    @Mixin private ReferenceOption reference;

    @Option(
        names = "--narrative",
        paramLabel = "TEXT",
        description = "For both wallets' statements.")
    private @Nullable String narrative;
  }

  @Command(
      name = "transaction",
      description = "Look up a deposit, withdrawal, transfer or chargeback by its reference.")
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
      description = "Stop a wallet's new allowances, withdrawals, transfers and refunds.")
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

    @Mixin private ReferenceOption reference;

    TransactionRequest createRequest(WalletId wallet, Currency currency) {
      return TransactionRequest.of(wallet, currency.parseAmount(amount), reference.value);
    }
  }

  /** A change of which the latest wins. It is new on every run, unless it states its time. */
  abstract static class OrderedCommand extends TransactionCommand {
    @Option(
        names = "--applied-at",
        paramLabel = "TIME",
        description = "Repeat a change that a restore lost. TIME is the one that it printed.")
    private @Nullable OffsetDateTime appliedAt;

    final long getAppliedAtMillis() {
      return appliedAt == null ? 0 : appliedAt.toInstant().toEpochMilli();
    }

    static String createReference() {
      return "amendment-" + UUID.randomUUID();
    }
  }

  abstract static class StatusCommand extends OrderedCommand {
    private final AccountStatus status;

    StatusCommand(AccountStatus status) {
      this.status = status;
    }

    @Override
    final Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(
          BankCalls.changeStatus(
              wallet,
              new StatusChange(status, "status-" + UUID.randomUUID(), getAppliedAtMillis())));
    }
  }
}
