package org.offpay.cli.bank;

import picocli.CommandLine.Command;

/** Groups the commands of the bank API. */
@Command(
    name = "bank",
    description = "Register, fund, reconcile and support wallets.",
    subcommands = {
      WalletCommands.Register.class,
      WalletCommands.CreateCode.class,
      WalletCommands.Show.class,
      AccountHistoryCommand.class,
      DeviceCommand.class,
      TransactionCommands.Deposit.class,
      TransactionCommands.Withdraw.class,
      TransactionCommands.Transfer.class,
      TransactionCommands.Chargeback.class,
      TransactionCommands.Find.class,
      ApprovalsCommand.class,
      ImportWalletsCommand.class,
      ImportDepositsCommand.class,
      ImportPayoutsCommand.class,
      ImportProfilesCommand.class,
      EnrolmentCodesCommand.class,
      StatementCommand.class,
      TotalsCommand.class,
      CamtCommand.class,
      DayCommand.class,
      PaymentCommand.class,
      FeedCommand.class,
      ExportCommand.class,
      PolicyCommand.class,
      FraudCommand.class,
      ClaimsCommand.class,
      TransactionCommands.Freeze.class,
      TransactionCommands.Activate.class,
      AccountCommands.BlockSales.class,
      AccountCommands.AllowSales.class,
      WalletCommands.ReplaceKey.class,
      AccountCommands.Rename.class,
      AccountCommands.SetProfile.class,
      AccountCommands.Close.class,
      AccountCommands.Erase.class,
    })
public final class BankCommand {}
