package org.offpay.cli.bank;

import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.ClosureRequest;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.WalletClosure;
import org.offpay.api.bank.WalletSettings;
import org.offpay.cli.common.OutputOption;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that amend, close and erase a wallet. */
final class AccountCommands {
  private AccountCommands() {}

  @Command(name = "rename", description = "Change the name that payers see.")
  static final class Rename extends TransactionCommands.OrderedCommand {
    @Parameters(
        index = "1",
        paramLabel = "NAME",
        description = "Phones adopt it when they synchronize.")
    private String displayName;

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(
          BankCalls.amendWallet(
              new AmendmentRequest(
                  wallet, null, createReference(), displayName, null, getAppliedAtMillis())));
    }
  }

  @Command(name = "set-profile", description = "Give a wallet one of the policy's limit profiles.")
  static final class SetProfile extends TransactionCommands.OrderedCommand {
    @Parameters(
        index = "1",
        paramLabel = "PROFILE",
        description = "A name that 'policy' shows, or default.")
    private String profile;

    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(
          BankCalls.amendWallet(
              new AmendmentRequest(
                  wallet,
                  null,
                  createReference(),
                  null,
                  profile.toLowerCase(Locale.ROOT),
                  getAppliedAtMillis())));
    }
  }

  @Command(
      name = "block-sales",
      description =
          "Stop a wallet's phones from selling, once they synchronize. Accepted sales settle.")
  static final class BlockSales extends TransactionCommands.OrderedCommand {
    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(
          BankCalls.changeSalesBlock(
              wallet, new SalesBlockChange(true, createReference(), getAppliedAtMillis())));
    }
  }

  @Command(name = "allow-sales", description = "Lift a block on sales.")
  static final class AllowSales extends TransactionCommands.OrderedCommand {
    @Override
    Transaction callBank(BankSession bank, WalletId wallet) throws IOException {
      return bank.execute(
          BankCalls.changeSalesBlock(
              wallet, new SalesBlockChange(false, createReference(), getAppliedAtMillis())));
    }
  }

  @Command(
      name = "close",
      description =
          "Close a wallet for good, and withdraw its balance once it has no escrow. Repeat it until it succeeds.")
  static final class Close extends BankApiCommand {
    @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String walletText;

    @Option(
        names = "--reference",
        required = true,
        paramLabel = "REFERENCE",
        description = "That of the final withdrawal.")
    private String reference;

    @Option(
        names = "--amount",
        paramLabel = "AMOUNT",
        description = "After a restore: the former sweep's amount, or what the bank still owes.")
    private @Nullable String amountText;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      ClosureRequest request =
          new ClosureRequest(
              reference,
              amountText == null ? null : bank.requireConfirmedCurrency().parseAmount(amountText));
      WalletClosure closure =
          bank.execute(BankCalls.closeWallet(bank.resolveWallet(walletText).wallet(), request));
      Transaction sweep = closure.sweep();
      output.printResult(
          closure,
          "Wallet %s is closed. %s."
              .formatted(
                  closure.wallet(),
                  sweep == null
                      ? "Nothing is swept"
                      : "%s %s swept at %s"
                          .formatted(
                              bank.formatAmount(sweep.amount()),
                              sweep.repeated() ? "was already" : "is",
                              Instant.ofEpochMilli(sweep.timeMillis()))));
      if (closure.escrow() > 0) {
        throw new IllegalStateException(
            "%s is still in escrow: repeat this once the phone has unloaded it, or after the last upload deadline in 'offpay bank show' and the expiry margin"
                .formatted(bank.formatAmount(closure.escrow())));
      }
      if (closure.balance() > 0) {
        throw new IllegalStateException(
            "%s remains: repeat this with %s reference"
                .formatted(
                    bank.formatAmount(closure.balance()), sweep == null ? "the same" : "a new"));
      }
    }
  }

  @Command(
      name = "erase",
      description =
          "Erase a closed wallet's name, reference, devices and free text. It cannot be undone.")
  static final class Erase extends BankApiCommand {
    @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String walletText;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      WalletSettings settings =
          bank.execute(BankCalls.eraseWallet(bank.resolveWallet(walletText).wallet()));
      output.printResult(
          settings,
          "Wallet %s: %s.%nThe nodes' disks and backups keep older copies for longer; see docs/integration/privacy.md."
              .formatted(settings.wallet(), describeLifecycle(settings)));
    }
  }

  static String describeLifecycle(WalletSettings settings) {
    if (settings.erasedAtMillis() != null) {
      return "erased at %s; the feed %s its earlier events"
          .formatted(
              Instant.ofEpochMilli(settings.erasedAtMillis()),
              Boolean.TRUE.equals(settings.erasedEventsRetained()) ? "still has" : "no longer has");
    }
    return settings.closedAtMillis() == null
        ? "open"
        : "closed at " + Instant.ofEpochMilli(settings.closedAtMillis());
  }
}
